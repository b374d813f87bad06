package io.gridcast.replica.process.worker;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.wormhole.api.WormholeCall;

/** What a worker's pipes carry: a type, the length of the body, and the body. */
record WorkerFrame(Type type, byte[] body) {
  static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final Type[] TYPES = Type.values();

  enum Type {
    /** A message of the {@code WorkerSession}. */
    MESSAGE(Worker.MAX_MESSAGE_BYTES),
    /** The location of an aborted call, which must fit in a {@code FailureReport}. */
    ABORT(WormholeCall.FailureReport.MAX_LOCATION_BYTES);

    final int maxBodyBytes;

    Type(int maxBodyBytes) {
      this.maxBodyBytes = maxBodyBytes;
    }
  }

  /** Checks an untrusted header, and returns a frame whose body the caller fills. */
  static WorkerFrame allocateFrame(byte[] header) {
    Decoder decoder = new Decoder(header);
    Type type = decoder.getEnum(TYPES);
    return new WorkerFrame(type, new byte[decoder.getBoundedInt("bodyBytes", type.maxBodyBytes)]);
  }

  byte[] encodeFrame() {
    return new Encoder(HEADER_BYTES + body.length).putEnum(type).putBytes(body).toBytes();
  }
}
