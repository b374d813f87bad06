package io.gridcast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One group in the test's thread, on the code with which a replica applies messages. Its limits on
 * state, work, events and timers are the real ones. Every client is provisioned, and time passes
 * only in {@link #advanceTime}. It checks neither determinism nor the call budget.
 *
 * <p>Each method fires the timers that are due before it returns, and so delivers an extension's
 * events. An exception other than a message's rejection becomes an {@link AssertionError}.
 */
public final class TestGroup {
  private static final int MAX_TIMER_RECORDS_AT_ONE_TIME = 10_000;

  private final FailureRecorder application;
  private final LocalLog log;
  private final Map<Subscription, Long> nextSequences = new HashMap<>();
  private long timeMicros = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli() * 1000;

  private record Subscription(ClientId client, StreamId stream) {}

  public TestGroup(StateMachine application) {
    this.application = new FailureRecorder(application);
    log = new LocalLog(this.application);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      rebuildSlot(slot);
    }
  }

  /** Runs the grid application with {@code extension}, and the manifest on its class path. */
  public static TestGroup createWithExtension(GridExtension extension) {
    ExtensionManifest manifest = ExtensionManifest.load(extension.getClass().getClassLoader());
    return new TestGroup(new ExtendedGridStateMachine(manifest, extension));
  }

  /** Throws {@link RejectedMessageException} for a rejection, as the other submissions do. */
  public byte[] submitUpdate(ClientId sender, byte[] payload) {
    return submitOperation(sender, new Operation(Operation.Kind.UPDATE, payload));
  }

  public <R> R submitUpdate(ClientId sender, GridUpdate<R> update) {
    try {
      return update.decodeResult(submitUpdate(sender, update.encode()));
    } catch (RejectedMessageException e) {
      R result = update.decodeRejection(String.valueOf(e.getMessage()), timeMicros);
      if (result == null) {
        throw e;
      }
      return result;
    }
  }

  public byte[] submitQuery(ClientId sender, byte[] payload) {
    return submitOperation(sender, new Operation(Operation.Kind.QUERY, payload));
  }

  public <R> R submitQuery(ClientId sender, GridQuery<R> query) {
    return query.decodeResult(submitQuery(sender, query.encode()));
  }

  /** Returns the events that {@code client} has not taken yet, and acknowledges an outbox's. */
  public List<Event> takeEvents(ClientId client, StreamId stream) {
    Subscription subscription = new Subscription(client, stream);
    List<Event> events =
        log.readEvents(
            StreamKey.resolve(stream, client), nextSequences.getOrDefault(subscription, 1L));
    if (!events.isEmpty()) {
      long lastSequence = events.get(events.size() - 1).sequence();
      nextSequences.put(subscription, lastSequence + 1);
      if (stream == StreamId.OUTBOX) {
        byte[] payload = Acknowledgement.createCumulative(lastSequence).encode();
        submitOperation(client, new Operation(Operation.Kind.ACKNOWLEDGE, payload));
      }
    }
    return events;
  }

  /** Fires each timer at its due time. */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration=" + duration + " is negative");
    }
    fireTimers(timeMicros + duration.toNanos() / 1000);
  }

  /** Delivers a view in which {@code slot} has a new member. */
  public void rebuildSlot(int slot) {
    log.commitView(slot, timeMicros);
    fireTimers(timeMicros);
  }

  public long getTimeMicros() {
    return timeMicros;
  }

  private byte[] submitOperation(ClientId sender, Operation operation) {
    Outcome outcome = log.commitOperation(sender, operation, timeMicros);
    Throwable failure = application.takeFailure();
    if (!outcome.succeeded()) {
      if (failure != null && !(failure instanceof RejectedMessageException)) {
        throw new AssertionError("the application threw " + failure, failure);
      }
      throw new RejectedMessageException(new String(outcome.value(), UTF_8));
    }
    fireTimers(timeMicros);
    return outcome.value();
  }

  private void fireTimers(long endMicros) {
    int recordCount = 0;
    for (long dueMicros; (dueMicros = log.getTimerDueMicros()) <= endMicros; ) {
      recordCount = dueMicros > timeMicros ? 0 : recordCount + 1;
      if (recordCount > MAX_TIMER_RECORDS_AT_ONE_TIME) {
        throw new AssertionError("a timer repeats without end at timeMicros=" + timeMicros);
      }
      timeMicros = Math.max(timeMicros, dueMicros);
      log.commitTimerRecord(timeMicros);
    }
    timeMicros = endMicros;
    Throwable failure = application.takeFailure();
    if (failure != null) {
      throw new AssertionError("the call of a timer, an event or a view threw " + failure, failure);
    }
  }
}
