package io.gridcast.bench.result;

import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.View;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The views in a subscriber's group stream, from its last gap on. Times are agreed timestamps.
 *
 * @param firstMicros the timestamp of the first event, or 0 if there was none
 * @param lastMicros the same for the last event
 */
public record StreamViews(long firstMicros, long lastMicros, Map<Long, ReceivedView> byNumber) {
  public static final StreamViews NONE = new StreamViews(0, 0, Map.of());

  /** A view's {@link #computeChecksum checksum}, and the timestamps of the adjacent events. */
  public record ReceivedView(int checksum, long previousMicros, long nextMicros) {}

  /**
   * Covers the state and incarnation of each slot and successor. The audit log has no keys to
   * compare.
   */
  public static int computeChecksum(View view) {
    Encoder encoder = new Encoder(64);
    Stream.concat(view.slots().stream(), view.successors().stream())
        .forEach(member -> encoder.putEnum(member.state()).putLong(member.incarnation()));
    return Arrays.hashCode(encoder.toBytes());
  }
}
