package io.gridcast.protocol;

import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A client's first frame of another protocol version. In every version that frame starts with its
 * type and the version, and on a multiplexed link the header of its channel follows.
 *
 * @param answer a {@link ReplicaFrame.VersionNotice}, on the first frame's channel if it has one
 */
public record VersionMismatch(int clientVersion, byte[] answer) {
  private static final int HELLO_TYPE = 0;
  private static final int PLACEMENT_QUERY_TYPE = 15;
  private static final int PREFACE_TYPE = 0x7f;

  /** Returns null unless {@code firstFrame} is a client's, and names another version. */
  public static @Nullable VersionMismatch detectMismatch(byte[] firstFrame) {
    if (firstFrame.length < 4 || firstFrame[1] == Limits.PROTOCOL_VERSION) {
      return null;
    }
    Encoder answer = new Encoder(4);
    if (firstFrame[0] == PREFACE_TYPE) {
      answer.putByte(firstFrame[2] & 0xff).putByte(firstFrame[3] & 0xff);
    } else if (firstFrame[0] != HELLO_TYPE && firstFrame[0] != PLACEMENT_QUERY_TYPE) {
      return null;
    }
    answer.put(new ReplicaFrame.VersionNotice(Limits.PROTOCOL_VERSION));
    return new VersionMismatch(firstFrame[1] & 0xff, answer.toBytes());
  }

  /** Returns the message of either end. */
  public static String formatMismatch(int clientVersion, int cellVersion) {
    return "the client has protocolVersion=%s and the cell has protocolVersion=%s; upgrade the %s"
        .formatted(clientVersion, cellVersion, clientVersion < cellVersion ? "client" : "cell");
  }
}
