package io.gridcast.replica;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * What one incarnation reports about one group of its shard. {@link ReplicaCounter} defines the
 * values.
 */
public record GroupCounters(
    int group,
    long appliedMessages,
    long lateRequests,
    long latencyP50Micros,
    long latencyP99Micros,
    long stateBytes)
    implements Encodable {
  public static GroupCounters readFrom(Decoder decoder) {
    return new GroupCounters(
        decoder.getBoundedInt("group", Integer.MAX_VALUE),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(group).putLong(appliedMessages).putLong(lateRequests);
    encoder.putLong(latencyP50Micros).putLong(latencyP99Micros).putLong(stateBytes);
  }
}
