package io.gridcast.replica;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.wormhole.api.WormholeCall;
import java.nio.charset.StandardCharsets;

/**
 * What one incarnation reports about one group of its shard. {@link ReplicaCounter} defines the
 * values.
 *
 * @param failure the location of the group's last rejected call in the last 5 minutes, or empty
 * @param isPaused whether the placement has routed the group here for seconds without its serving
 */
public record GroupCounters(
    int group,
    long appliedMessages,
    long lateRequests,
    long latencyP50Micros,
    long latencyP99Micros,
    long stateBytes,
    String failure,
    Ownership.State ownership,
    boolean isPaused)
    implements Encodable {
  /** Those of a group that serves. */
  public GroupCounters(
      int group,
      long appliedMessages,
      long lateRequests,
      long latencyP50Micros,
      long latencyP99Micros,
      long stateBytes,
      String failure) {
    this(
        group,
        appliedMessages,
        lateRequests,
        latencyP50Micros,
        latencyP99Micros,
        stateBytes,
        failure,
        Ownership.State.SERVING,
        false);
  }

  public static GroupCounters readFrom(Decoder decoder) {
    return new GroupCounters(
        decoder.getBoundedInt("group", Integer.MAX_VALUE),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        new String(
            decoder.getBytes(WormholeCall.FailureReport.MAX_LOCATION_BYTES),
            StandardCharsets.US_ASCII),
        decoder.getEnum(Ownership.State.values()),
        decoder.getBoolean());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(group).putLong(appliedMessages).putLong(lateRequests);
    encoder.putLong(latencyP50Micros).putLong(latencyP99Micros).putLong(stateBytes);
    encoder.putBytes(failure.getBytes(StandardCharsets.US_ASCII));
    encoder.putEnum(ownership).putBoolean(isPaused);
  }
}
