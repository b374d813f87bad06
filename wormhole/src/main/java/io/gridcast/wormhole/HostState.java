package io.gridcast.wormhole;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * What a wormhole knows of the host that runs its replicas. Each connection of the host's agent
 * counts as a boot of that host.
 *
 * @param endedConnectionCount the connections that have ended in this boot of the wormhole
 * @param silenceNanos the time since a connected agent or a replica last sent anything
 */
public record HostState(Status status, int endedConnectionCount, long silenceNanos)
    implements Encodable {
  public static final HostState INITIAL = new HostState(Status.UP, 0, 0);

  /** Whether the host's slots can have replicas. */
  public enum Status {
    /** It is connected, or was within the host timeout. */
    UP,
    DOWN,
    FENCED
  }

  public static HostState readFrom(Decoder in) {
    return new HostState(
        in.getEnum(Status.values()),
        in.getBoundedInt("endedConnectionCount", Integer.MAX_VALUE),
        in.getCounter());
  }

  /** Returns the id of a connection. It is odd like {@code bootId}, and so never 0. */
  public static long getConnectionId(long bootId, int endedConnectionCount) {
    return bootId + 2L * endedConnectionCount;
  }

  /** Returns whether the connection is one of the wormhole's boot {@code bootId}. */
  public static boolean isOfBoot(long connectionId, long bootId) {
    return connectionId != 0 && (connectionId - bootId) >>> Integer.SIZE == 0;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(status).putInt(endedConnectionCount).putLong(silenceNanos);
  }
}
