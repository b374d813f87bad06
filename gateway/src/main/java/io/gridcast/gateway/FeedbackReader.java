package io.gridcast.gateway;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads from the group whether a point is in the position that the last written command orders. */
final class FeedbackReader {
  private static final long NO_HEARTBEAT = Long.MAX_VALUE;
  private static final long MIN_READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final GatewayContext context;
  private final ConnectionLog records;
  private final Heartbeats heartbeats;
  private long writeNanos;

  /** The first heartbeat whose test frame followed the write. */
  private long heartbeatIndex = NO_HEARTBEAT;

  private @Nullable GroupCall<Optional<PointState>> read;
  private long committedCountAtRead;
  private long readAtNanos = Long.MIN_VALUE;

  FeedbackReader(GatewayContext context, ConnectionLog records, Heartbeats heartbeats) {
    this.context = context;
    this.records = records;
    this.heartbeats = heartbeats;
  }

  void recordWrite() {
    writeNanos = context.getNanos();
    heartbeatIndex = NO_HEARTBEAT;
    read = null;
  }

  /**
   * Returns whether {@code point} has read good in the position of {@code command} since the write.
   */
  boolean pollPosition(PointId point, Command command) {
    if (heartbeats.getLastSendNanos() <= writeNanos) {
      heartbeats.expediteHeartbeat();
      return false;
    }
    heartbeatIndex = Math.min(heartbeatIndex, heartbeats.getLastIndex());
    if (read != null && read.pollOutcome() != GroupCall.Outcome.PENDING) {
      if (read.pollOutcome() == GroupCall.Outcome.COMMITTED
          && read.getValue().filter(state -> hasPosition(state, command)).isPresent()) {
        return true;
      }
      read = null;
    }
    // Only a further commit can change the answer.
    if (read == null
        && records.getCommittedCount() > Math.max(heartbeatIndex, committedCountAtRead)
        && context.getNanos() >= readAtNanos) {
      committedCountAtRead = records.getCommittedCount();
      readAtNanos = context.getNanos() + MIN_READ_INTERVAL_NANOS;
      read =
          context
              .group()
              .submitQuery(
                  substation ->
                      new GridQuery.ReadFeedback(
                          substation, point, records.getLeaseId(), heartbeatIndex));
    }
    return false;
  }

  private boolean hasPosition(PointState state, Command command) {
    if (command.state() != null) {
      return state.type().findSwitchState(state.value()) == command.state();
    }
    CommandBinding binding = command.binding();
    if (binding == null) {
      return state.type().isMeasurement()
          && (float) state.value() == context.settings().encoder().roundSetPoint(command.value());
    }
    double expected = Objects.requireNonNullElse(binding.feedbackRawValue(), binding.rawValue());
    return (state.type().isMeasurement() || state.type() == PointType.STEP_POSITION)
        && (float) state.value() == (float) expected;
  }
}
