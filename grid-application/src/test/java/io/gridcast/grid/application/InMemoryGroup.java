package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the grid application on a sorted map, with the rollback and the outboxes of a replica. */
public final class InMemoryGroup implements Transaction {
  StateMachine application = new GridStateMachine();
  private final NavigableMap<byte[], byte[]> state = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], DueTimer> timers = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<ClientId, List<GridEvent>> outboxes = new HashMap<>();
  private final List<GridEvent> alarms = new ArrayList<>();
  private final List<GridUpdate<?>> groupStream = new ArrayList<>();
  private final Deque<Runnable> undoLog = new ArrayDeque<>();
  private long timestampMicros = 1_800_000_000_000_000L;
  private byte[] streamPayload;
  private ClientId currentSender;
  boolean keepsEffectsOnRejection;
  final Map<ClientId, Long> usedBytes = new HashMap<>();
  final Set<ClientId> revokedClients = new HashSet<>();

  /** Null while the group has no roster. */
  @Nullable Set<ClientId> provisionedClients;

  final Map<ClientId, Long> credentialGenerations = new HashMap<>();
  boolean refusesGrowth;
  public long epochMicros;
  long restoreMicros;
  long rollbackMicros;
  int outboxCapacity = Integer.MAX_VALUE;
  int getCount;
  int putCount;
  public int essentialCount;
  int urgentCount;

  public synchronized <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    try {
      streamPayload = update.encode();
      R receipt = update.decodeResult(applyPayload(sender, update.encode()));
      groupStream.add(
          Arrays.equals(streamPayload, update.encode())
              ? update
              : GridUpdate.decode(streamPayload));
      return receipt;
    } catch (RejectedMessageException e) {
      R receipt = update.decodeRejection(e.getMessage(), timestampMicros);
      if (receipt == null) {
        throw e;
      }
      return receipt;
    }
  }

  /** Returns the command that has {@code commandNumber}, to claim or complete it. */
  public GridEvent.CommandIssued getCommand(ClientId substation, long commandNumber) {
    return answerQuery(substation, new GridQuery.ReadCommand(substation.index(), commandNumber))
        .orElseThrow()
        .issued();
  }

  /** Returns the updates that were not rejected. */
  public synchronized List<GridUpdate<?>> getGroupStream() {
    return List.copyOf(groupStream);
  }

  public synchronized <R> R answerQuery(ClientId sender, GridQuery<R> query) {
    return query.decodeResult(answerPayload(sender, query.encode()));
  }

  public synchronized long advanceTime(long deltaMicros) {
    timestampMicros += deltaMicros;
    return timestampMicros;
  }

  public synchronized List<GridEvent> getOutbox(ClientId client) {
    return List.copyOf(outboxes.getOrDefault(client, List.of()));
  }

  public synchronized List<GridEvent> getAlarms() {
    return List.copyOf(alarms);
  }

  byte[] applyPayload(ClientId sender, byte[] payload) {
    currentSender = sender;
    long initialUsedBytes = usedBytes.getOrDefault(sender, 0L);
    try {
      byte[] result =
          application.applyUpdate(
              new Message(sender, 1, timestampMicros, epochMicros, payload), this);
      assertThat(result.length).isLessThanOrEqualTo(StateMachine.MAX_UPDATE_RESULT_BYTES);
      if (refusesGrowth && usedBytes.getOrDefault(sender, 0L) > initialUsedBytes) {
        throw new RejectedMessageException("state quota exceeded: " + sender);
      }
      return result;
    } catch (RuntimeException e) {
      if (!keepsEffectsOnRejection || !(e instanceof RejectedMessageException)) {
        undoLog.forEach(Runnable::run);
      }
      throw e;
    } finally {
      keepsEffectsOnRejection = false;
      undoLog.clear();
    }
  }

  byte[] answerPayload(ClientId sender, byte[] payload) {
    byte[] result =
        application.answerQuery(
            new Message(sender, 1, timestampMicros, epochMicros, payload), this);
    assertThat(result.length).isLessThanOrEqualTo(StateMachine.MAX_QUERY_RESULT_BYTES);
    return result;
  }

  public synchronized boolean hasTimerDueBy(long timeMicros) {
    return timers.values().stream().anyMatch(timer -> timer.dueMicros() <= timeMicros);
  }

  /** Removes the due timers, as a replica does when their calls are rejected. */
  synchronized void rejectDueTimers() {
    timers.values().removeIf(timer -> timer.dueMicros() <= timestampMicros);
  }

  /** Fires the timers that are due now, but not those that their calls set. Returns their count. */
  public synchronized int fireDueTimers() {
    List<DueTimer> dueTimers =
        timers.values().stream().filter(timer -> timer.dueMicros() <= timestampMicros).toList();
    for (DueTimer timer : dueTimers) {
      timers.remove(timer.key());
      currentSender = timer.owner();
      application.applyTimer(
          new DueTimer(
              timer.key(), timer.dueMicros(), timer.owner(), 1, timestampMicros, epochMicros),
          this);
      undoLog.clear();
    }
    return dueTimers.size();
  }

  @Override
  public void cancelTimer(byte[] key) {
    DueTimer previous = timers.remove(key);
    undoLog.push(() -> timers.compute(key, (unusedKey, unusedTimer) -> previous));
  }

  @Override
  public void setTimer(byte[] key, long dueMicros) {
    DueTimer previous = timers.put(key, new DueTimer(key, dueMicros, currentSender, 0, 0, 0));
    undoLog.push(() -> timers.compute(key, (unusedKey, unusedTimer) -> previous));
  }

  int getKeyCount() {
    return state.size();
  }

  @Override
  public byte[] get(byte[] key) {
    getCount++;
    return state.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return state.subMap(fromKey, toKey).entrySet().stream().limit(maxCount).toList();
  }

  @Override
  public Enrollment getEnrollment(ClientId client) {
    if (revokedClients.contains(client)) {
      return Enrollment.REVOKED;
    }
    return provisionedClients == null || provisionedClients.contains(client)
        ? Enrollment.PROVISIONED
        : Enrollment.UNKNOWN;
  }

  @Override
  public long getCredentialGeneration(ClientId client) {
    return credentialGenerations.getOrDefault(client, 0L);
  }

  @Override
  public long getRollbackMicros() {
    return Math.max(restoreMicros, rollbackMicros);
  }

  @Override
  public long getRestoreMicros() {
    return restoreMicros;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    assertThat(key.length).isLessThanOrEqualTo(MAX_KEY_BYTES);
    assertThat(value.length).isLessThanOrEqualTo(MAX_VALUE_BYTES);
    putCount++;
    recordUndo(key, state.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    recordUndo(key, state.remove(key));
  }

  @Override
  public void markEssential() {
    essentialCount++;
  }

  @Override
  public void markUrgent() {
    urgentCount++;
  }

  @Override
  public void keepEffectsOnRejection() {
    keepsEffectsOnRejection = true;
  }

  @Override
  public void creditUsage(ClientId writer, int byteCount) {
    addUsage(writer, -byteCount);
    addUsage(currentSender, byteCount);
  }

  @Override
  public void setStreamPayload(byte[] payload) {
    streamPayload = payload;
  }

  @Override
  public void appendStreamUpdate(byte[] payload) {
    groupStream.add(GridUpdate.decode(payload));
    undoLog.push(() -> groupStream.remove(groupStream.size() - 1));
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    return appendEvent(
        outboxes.computeIfAbsent(recipient, unused -> new ArrayList<>()),
        topic,
        payload,
        outboxCapacity);
  }

  @Override
  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    assertThat(role).isEqualTo(Role.CONSOLE);
    appendEvent(alarms, topic, payload, Integer.MAX_VALUE);
  }

  private boolean appendEvent(List<GridEvent> stream, String topic, byte[] payload, int capacity) {
    assertThat(topic).isEqualTo(GridEvent.TOPIC);
    assertThat(payload.length).isLessThanOrEqualTo(MAX_EVENT_BYTES);
    if (stream.size() >= capacity) {
      return false;
    }
    undoLog.push(() -> stream.remove(stream.size() - 1));
    return stream.add(GridEvent.decode(payload));
  }

  private static long getRowBytes(byte[] key, byte[] value) {
    return value == null ? 0 : key.length + value.length;
  }

  long countStoredBytes() {
    return state.entrySet().stream()
        .mapToLong(row -> getRowBytes(row.getKey(), row.getValue()))
        .sum();
  }

  private void addUsage(ClientId client, long deltaBytes) {
    usedBytes.merge(client, deltaBytes, Long::sum);
    undoLog.push(() -> usedBytes.merge(client, -deltaBytes, Long::sum));
  }

  private void recordUndo(byte[] key, byte[] previous) {
    addUsage(currentSender, getRowBytes(key, state.get(key)) - getRowBytes(key, previous));
    undoLog.push(() -> state.compute(key, (unusedKey, unusedValue) -> previous));
  }
}
