package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.process.GroupCountersFile;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Decodes and answers what an untrusted host sends to a {@link LinkServer}. */
record LinkRequests(
    PlacementExchange placements,
    AuditMirror auditMirror,
    Consumer<byte[]> onCounters,
    Supplier<LauncherReport> launcherReport,
    Supplier<byte[]> statusAnswer) {
  // The first byte of a request. That of an admin request, which starts with its length, is 0.
  static final int PLACEMENT_REQUEST = 1;
  static final int AUDIT_REQUEST = 2;
  static final int COUNTERS_REQUEST = 3;
  static final int REPORT_REQUEST = 4;

  static final int MAX_REQUEST_BYTES =
      Math.max(Placement.MAX_ENCODED_BYTES, GroupCountersFile.MAX_FILE_BYTES + 16);

  /** Takes the other side's encoded placement, and returns this side's. */
  interface PlacementExchange {
    byte[] exchangePlacement(byte[] offered) throws IOException;
  }

  static byte[] encodeRequest(int type, byte[] message) {
    return new Encoder(256).putByte(type).putBytes(message).toBytes();
  }

  /** Reads a length and that many bytes. */
  static byte[] readMessage(InputStream input, int maxBytes) throws IOException {
    DataInputStream data = new DataInputStream(input);
    byte[] message = new byte[Decoder.checkRange("messageLength", data.readInt(), maxBytes)];
    data.readFully(message);
    return message;
  }

  static byte[] encodeMessages(Object... values) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (Object value : values) {
      AdminCodec.writeMessage(new DataOutputStream(output), value);
    }
    return output.toByteArray();
  }

  byte[] answerRequest(InputStream connection) throws IOException {
    BufferedInputStream input = new BufferedInputStream(connection);
    input.mark(1);
    int type = input.read();
    if (type == PLACEMENT_REQUEST || type == AUDIT_REQUEST) {
      byte[] message = readMessage(input, MAX_REQUEST_BYTES);
      byte[] answer =
          type == AUDIT_REQUEST
              ? auditMirror.answerRequest(message)
              : placements.exchangePlacement(message);
      return new Encoder(256).putBytes(answer).toBytes();
    }
    if (type == COUNTERS_REQUEST) {
      onCounters.accept(readMessage(input, MAX_REQUEST_BYTES));
      return new Encoder(4).putBytes(new byte[0]).toBytes();
    }
    if (type == REPORT_REQUEST) {
      readMessage(input, 0);
      return new Encoder(256).putBytes(encodeMessages(launcherReport.get())).toBytes();
    }
    input.reset();
    AdminRequest request = AdminCodec.readRequest(new DataInputStream(input));
    return request.operation() == AdminRequest.Operation.GET_STATUS
        ? statusAnswer.get()
        : encodeMessages(
            "a host can only read the status; run this command on its wormhole's machine");
  }
}
