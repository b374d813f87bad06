package io.gridcast.fuzz;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The bytes that an outstation sends after it confirms STARTDT. */
final class Iec104Target {
  private static final ZoneId ZONE = ZoneId.of("Europe/Prague");
  private static final Instant NOW = Instant.parse("2027-07-01T00:00:00Z");

  private Iec104Target() {}

  static FuzzTarget createTarget() {
    List<byte[]> seeds = new ArrayList<>();
    for (String frames :
        List.of(
            "680e0000000001010300010007000001",
            "6812000000000d01030001000700000000c03f00",
            "6815000000001e010300010007000001e8031e0a06011b",
            "680443000000680401000000",
            "680f000000000382140001000700000102")) {
      seeds.add(HexFormat.of().parseHex(frames));
    }
    return FuzzTarget.create("iec104", seeds, Iec104Target::receiveFrames)
        .withException(ProtocolException.class)
        .withAllocationMib(8);
  }

  private static void receiveFrames(byte[] input) throws IOException {
    LinkLayer link = new LinkLayer(LinkParameters.DEFAULT, (frame, deadlineNanos) -> true);
    link.startDataTransfer(0, Long.MAX_VALUE);
    link.receiveAsdu(ByteBuffer.wrap(HexFormat.of().parseHex("68040b000000")), 0);
    ByteBuffer buffer = ByteBuffer.wrap(input);
    for (Asdu asdu; (asdu = link.receiveAsdu(buffer, 0)) != null; ) {
      MonitorType type = MonitorType.findType(asdu.typeId());
      for (PointUpdate update :
          type == null ? List.<PointUpdate>of() : type.decodeObjects(asdu, ZONE, NOW)) {
        FuzzTarget.checkCanonical(update.encode(), GridUpdate.decode(update.encode()).encode());
      }
      link.releaseFrame();
      link.sendAcknowledgement(0);
      link.advanceTime(0);
    }
  }
}
