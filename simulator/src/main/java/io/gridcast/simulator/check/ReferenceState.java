package io.gridcast.simulator.check;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The application's state in a sorted map: what every replica's store must behave like. */
final class ReferenceState implements Transaction {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], Long> dueMicrosByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Object, List<EmittedEvent>> streams = new LinkedHashMap<>();
  private final Deque<Runnable> undoActions = new ArrayDeque<>();
  private final Deque<Boolean> outboxResults = new ArrayDeque<>();

  record EmittedEvent(byte[] payload, long expiryMicros) {}

  /**
   * Runs one call of the state machine, and discards its effects if it throws.
   *
   * @param sendResults what {@code sendEvent} returned on the replica; outbox sizes are not
   *     modelled
   * @return the call's result, or null if it threw
   */
  byte @Nullable [] runCall(Function<Transaction, byte[]> call, List<Boolean> sendResults) {
    undoActions.clear();
    outboxResults.clear();
    outboxResults.addAll(sendResults);
    try {
      return call.apply(this);
    } catch (RuntimeException refusal) {
      undoActions.forEach(Runnable::run);
      undoActions.clear();
      return null;
    }
  }

  /** Returns what undoes the last call that returned, and the events that were added since. */
  Runnable captureUndo() {
    List<Runnable> actions = List.copyOf(undoActions);
    return () -> actions.forEach(Runnable::run);
  }

  /** Returns the events for a {@link ClientId} or a {@link Role}. Index 0 has sequence number 1. */
  List<EmittedEvent> getStream(Object recipient) {
    return streams.computeIfAbsent(recipient, unused -> new ArrayList<>());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return entries.subMap(fromKey, toKey).entrySet().stream().limit(maxCount).toList();
  }

  /** Simulated hosts have no roster. */
  @Override
  public Enrollment getEnrollment(ClientId client) {
    return Enrollment.PROVISIONED;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    recordUndo(key, entries.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    recordUndo(key, entries.remove(key));
  }

  @Override
  public void setTimer(byte[] key, long dueMicros) {
    recordTimerUndo(key, dueMicrosByKey.put(key, dueMicros));
  }

  @Override
  public void cancelTimer(byte[] key) {
    recordTimerUndo(key, dueMicrosByKey.remove(key));
  }

  boolean isTimerPending(DueTimer timer) {
    return Objects.equals(dueMicrosByKey.get(timer.key()), timer.dueMicros());
  }

  boolean hasPendingTimer() {
    return !dueMicrosByKey.isEmpty();
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    boolean isAccepted = Objects.requireNonNullElse(outboxResults.poll(), true);
    if (isAccepted) {
      appendEvent(recipient, new EmittedEvent(payload, expiryMicros));
    }
    return isAccepted;
  }

  @Override
  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    appendEvent(role, new EmittedEvent(payload, expiryMicros));
  }

  void appendEvent(Object recipient, EmittedEvent event) {
    List<EmittedEvent> stream = getStream(recipient);
    stream.add(event);
    undoActions.push(() -> stream.remove(stream.size() - 1));
  }

  private void recordUndo(byte[] key, byte @Nullable [] previous) {
    undoActions.push(() -> entries.compute(key, (unused, current) -> previous));
  }

  private void recordTimerUndo(byte[] key, @Nullable Long previousMicros) {
    undoActions.push(() -> dueMicrosByKey.compute(key, (unused, current) -> previousMicros));
  }
}
