package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A master on the gateway's link layer and decoder, which describes what it receives as text. */
final class SimulatedMaster {
  final MasterConnection connection;
  final List<PointUpdate> values = new ArrayList<>();
  int frameCount;
  private final LinkLayer link;
  private final List<String> lines = new ArrayList<>();

  SimulatedMaster(SimulatedFleet.Server server) throws IOException {
    connection = server.core.acceptConnection("master");
    link =
        new LinkLayer(
            LinkParameters.DEFAULT,
            (frame, deadlineNanos) -> {
              connection.receiveBytes(frame);
              return true;
            });
    link.startDataTransfer(0, Long.MAX_VALUE);
    receiveFrames();
  }

  void sendRequest(Asdu request) throws IOException {
    link.sendAsdu(request, 0);
  }

  void sendBytes(String hex) {
    connection.receiveBytes(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }

  /** Returns the unread bytes as hexadecimal digits, and discards them. */
  String takeBytes() {
    connection.fillOutput();
    ByteBuffer output = connection.getOutput();
    byte[] bytes = new byte[output.position()];
    output.flip().get(bytes).clear();
    return HexFormat.of().formatHex(bytes);
  }

  /** Receives and acknowledges one window, and returns whether it had a frame. */
  boolean receiveWindow() throws IOException {
    ByteBuffer input = ByteBuffer.wrap(HexFormat.of().parseHex(takeBytes()));
    boolean hasFrame = input.hasRemaining();
    for (Asdu asdu; (asdu = link.receiveAsdu(input, 0)) != null; frameCount++) {
      link.releaseFrame();
      describeAsdu(asdu);
    }
    link.sendAcknowledgement(0);
    return hasFrame;
  }

  void receiveFrames() throws IOException {
    boolean hasFrame = true;
    while (hasFrame) {
      hasFrame = receiveWindow();
    }
  }

  /** Returns a line for each value or response since the last call. */
  List<String> takeLines() throws IOException {
    receiveFrames();
    List<String> taken = List.copyOf(lines);
    lines.clear();
    return taken;
  }

  private void describeAsdu(Asdu asdu) throws IOException {
    String header =
        "%d type=%d cause=%d".formatted(asdu.commonAddress(), asdu.typeId(), asdu.getCause());
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (type == null || asdu.describeRefusal() != null) {
      lines.add(header + (asdu.describeRefusal() == null ? "" : " negative"));
      return;
    }
    for (PointUpdate value : type.decodeObjects(asdu, ZoneOffset.UTC, Instant.EPOCH)) {
      values.add(value);
      lines.add(
          header + " " + value.point() + "=" + value.value() + formatQuality(value.quality()));
    }
  }

  private static String formatQuality(Quality quality) {
    return quality.getFlags().stream()
        .map(flag -> " " + flag.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining());
  }
}
