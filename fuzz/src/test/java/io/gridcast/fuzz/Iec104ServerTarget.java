package io.gridcast.fuzz;

import io.gridcast.gateway.server.MasterConnection;
import io.gridcast.gateway.server.ServerCore;
import io.gridcast.gateway.server.SimulatedFleet;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The bytes that a master sends to the server after STARTDT. Its commands reach the application.
 */
final class Iec104ServerTarget {
  private static final String STARTDT_ACT = "680407000000";

  /** Time passes between two reads. */
  private static final int READ_BYTES = 24;

  /** Each type has its id as its address. */
  private static final List<PointDefinition> DEFINITIONS =
      Arrays.stream(IecType.values())
          .map(type -> new PointDefinition(type.getTypeId(), type.name(), type))
          .toList();

  private Iec104ServerTarget() {}

  static FuzzTarget createTarget() {
    List<byte[]> seeds =
        Stream.of(
                "680e0000000064010600ffff00000014680401000400",
                "680e0000000065010600010000000005",
                "680d000000006601050001000d0000",
                "680e000000002e01060001002e000081680e020000002e01080001002e000081",
                "6812000000003201060001003200000000c03f00",
                "6815000000003a01060001003a000001000000080f011b",
                "6816000000006b01060001000000000000000000080f011b",
                "680443000000680413000000" + STARTDT_ACT)
            .map(HexFormat.of()::parseHex)
            .toList();
    return FuzzTarget.create("iec104-server", seeds, Iec104ServerTarget::receiveFrames)
        .withAllocationMib(64);
  }

  private static void receiveFrames(byte[] input) {
    SimulatedFleet fleet = new SimulatedFleet();
    fleet.importList(1, DEFINITIONS);
    ServerCore core = fleet.startServer(0, SimulatedFleet.createSettings(true, Map.of())).getCore();
    MasterConnection other = startConnection(core);
    MasterConnection connection = startConnection(core);
    ByteBuffer buffer = ByteBuffer.wrap(input).limit(0);
    while (buffer.limit() < input.length && !connection.isClosed()) {
      connection.receiveBytes(buffer.limit(Math.min(input.length, buffer.limit() + READ_BYTES)));
      fleet.advanceTime(5);
      connection.fillOutput();
      connection.getOutput().clear();
    }
    connection.close("end of input");
    fleet.advanceTime(ServerCore.TICK_MILLIS);
    if (other.isClosed()) {
      throw new AssertionError("the input has closed another connection");
    }
  }

  private static MasterConnection startConnection(ServerCore core) {
    MasterConnection connection = Objects.requireNonNull(core.acceptConnection("master"));
    connection.receiveBytes(ByteBuffer.wrap(HexFormat.of().parseHex(STARTDT_ACT)));
    return connection;
  }
}
