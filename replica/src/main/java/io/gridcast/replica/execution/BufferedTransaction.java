package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Enrollment;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.OverwritingTransaction;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.snapshot.AdoptionState;
import io.gridcast.replica.execution.snapshot.Truncations;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.timer.TimerAccount;
import io.gridcast.replica.execution.timer.TimerChanges;
import io.gridcast.replica.execution.timer.TimerRows;
import io.gridcast.storage.EmptyRanges;
import io.gridcast.storage.RowStore;
import io.gridcast.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the effects of one call of the application, and enforces the call's limits. */
public final class BufferedTransaction implements OverwritingTransaction {
  static final int MAX_EFFECT_BYTES = 8 << 20;
  private static final int EFFECT_OVERHEAD_BYTES = 64;

  /** A scan reads this many rows at a time, so that its budget also bounds its memory. */
  private static final int ROWS_PER_SCAN = 128;

  /** The leaves of a state up to this size stay cached, so a seek costs nothing. */
  public static final int MAX_CACHED_STATE_BYTES = 4 << 20;

  /** See {@link Outbox#makeRoom}. */
  public interface OutboxSpace {
    boolean makeRoom(StreamKey outbox, int eventCount, long payloadBytes, Origin origin);
  }

  private final RowStore store;
  private final OutboxSpace outboxSpace;
  private final WorkMeter meter;
  private final StateQuota quota;
  private final Roster roster;
  private final Origin origin;
  private final Effects effects;
  private long effectBytes;
  private boolean keepsEffectsOnRejection;
  private boolean hasLoadedUsage;
  private @Nullable TimerAccount timerAccount;

  // A write needs the size of the value that it replaces, which the call has usually just read.
  private byte @Nullable [] lastReadKey;
  private byte @Nullable [] lastReadValue;

  /**
   * A local failure of the store, or a miss of its cache. It ends the call even if the application
   * catches it.
   */
  private @Nullable RuntimeException storeFailure;

  /**
   * The first limit that the call exceeded. It is the outcome even if the application catches it.
   */
  private @Nullable RejectedMessageException rejection;

  /** Where scans have found only this call's deletions. */
  private @Nullable EmptyRanges deletedRanges;

  BufferedTransaction(
      RowStore store,
      OutboxSpace outboxSpace,
      Roster roster,
      WorkMeter meter,
      StateQuota quota,
      Origin origin,
      Effects effects) {
    this.effects = effects;
    this.store = store;
    this.outboxSpace = outboxSpace;
    this.meter = meter;
    this.quota = quota;
    this.roster = roster;
    this.origin = origin;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = readValue(getStoreKey(key));
    return value == null ? null : value.clone();
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    byte[] from = getStoreKey(fromKey);
    byte[] to = getStoreKey(toKey);
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    while (entries.size() < maxCount && Arrays.compareUnsigned(from, to) < 0) {
      byte[] deletedEnd = deletedRanges == null ? null : deletedRanges.findEnd(from);
      from =
          deletedEnd != null
              ? deletedEnd
              : scanRows(from, to, Math.min(maxCount - entries.size(), ROWS_PER_SCAN), entries);
    }
    return entries;
  }

  @Override
  public Enrollment getEnrollment(ClientId client) {
    Objects.requireNonNull(client.role()); // The application's fault, and not the store's.
    meter.chargeRead(0);
    checkLimits();
    try {
      return roster.getEnrollment(client);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  @Override
  public long getCredentialGeneration(ClientId client) {
    Objects.requireNonNull(client.role());
    meter.chargeRead(0);
    checkLimits();
    try {
      return roster.getGeneration(client);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  @Override
  public long getRestoreMicros() {
    meter.chargeRead(0);
    checkLimits();
    try {
      byte[] row = store.get(StateKeys.ORIGIN);
      long restoreMicros =
          row == null ? 0 : Decoder.decode(row, GroupOrigin::readFrom).getRestoreMicros();
      long foundingMicros = AdoptionState.decodeFoundingMicros(store.get(StateKeys.FOUNDING));
      return Math.max(
          Math.max(restoreMicros, foundingMicros),
          Truncations.decodeRow(store.get(StateKeys.TRUNCATIONS))
              .getLastMicros(origin.epochMicros()));
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  @Override
  public long getRollbackMicros() {
    long restoreMicros = getRestoreMicros();
    try {
      // The call's own epoch counts, so that a replay behind a later one repeats its result.
      byte[] firstEpoch = store.get(StateKeys.FIRST_EPOCH);
      return firstEpoch != null && origin.epochMicros() > new Decoder(firstEpoch).getLong()
          ? Math.max(restoreMicros, origin.epochMicros())
          : restoreMicros;
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checkLength("valueLength", value.length, MAX_VALUE_BYTES);
    writeValue(key, value.clone());
  }

  @Override
  public void overwrite(byte[] key, byte[] value, int previousLength) {
    checkLength("valueLength", value.length, MAX_VALUE_BYTES);
    byte[] storeKey = getStoreKey(key);
    countEffect(key.length + value.length);
    if (!effects.writes.containsKey(storeKey) && !Arrays.equals(storeKey, lastReadKey)) {
      chargeSeek(storeKey);
      lastReadKey = null; // As after a read, which the write then hides.
    }
    meter.chargeRead(Math.max(0, previousLength));
    checkLimits();
    recordWrite(storeKey, value.clone(), previousLength);
  }

  @Override
  public void delete(byte[] key) {
    writeValue(key, Effects.DELETED);
  }

  @Override
  public void setTimer(byte[] key, long dueMicros) {
    if (dueMicros < 0) {
      throw new IllegalArgumentException("dueMicros=" + dueMicros + " is negative");
    }
    changeTimer(key, dueMicros);
  }

  @Override
  public void cancelTimer(byte[] key) {
    changeTimer(key, TimerChanges.CANCELLED);
  }

  @Override
  public void markEssential() {
    effects.isEssential = true;
  }

  @Override
  public void markUrgent() {
    effects.isUrgent = true;
  }

  @Override
  public void keepEffectsOnRejection() {
    keepsEffectsOnRejection = true;
  }

  @Override
  public void creditUsage(ClientId writer, int byteCount) {
    Objects.requireNonNull(writer.role()); // The application's fault, and not the store's.
    if (byteCount < 0) {
      throw new IllegalArgumentException("byteCount=" + byteCount + " is negative");
    }
    if (!writer.equals(origin.sender())) {
      countEffect(0);
      effects.addCredit(writer, byteCount);
    }
  }

  @Override
  public void setStreamPayload(byte[] payload) {
    checkLength("streamPayloadLength", payload.length, StateMachine.MAX_PAYLOAD_BYTES);
    countEffect(payload.length);
    effects.streamPayload = payload.clone();
  }

  @Override
  public void appendStreamUpdate(byte[] payload) {
    checkLength("streamPayloadLength", payload.length, StateMachine.MAX_PAYLOAD_BYTES);
    emitEvent(StreamKey.GROUP, DEFAULT_TOPIC, payload, NO_EXPIRY);
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    checkLength("eventLength", payload.length, MAX_EVENT_BYTES);
    try {
      requireKnownClient(recipient);
    } catch (RejectedMessageException e) {
      throw recordRejection(e);
    }
    StreamKey outbox = StreamKey.resolve(StreamId.OUTBOX, recipient);
    int eventCount = 1;
    long payloadBytes = payload.length;
    for (Effects.Emission earlier : effects.emissions) {
      if (earlier.stream().equals(outbox)) {
        eventCount++;
        payloadBytes += earlier.payload().length;
      }
    }
    meter.chargeRead((long) effects.emissions.size() * Long.BYTES); // Also if the outbox is full.
    checkLimits();
    try {
      if (!outboxSpace.makeRoom(outbox, eventCount, payloadBytes, origin)) {
        return false;
      }
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
    emitEvent(outbox, topic, payload, expiryMicros);
    return true;
  }

  @Override
  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    checkLength("eventLength", payload.length, MAX_EVENT_BYTES);
    meter.chargeBroadcast(payload.length);
    emitEvent(
        StreamKey.resolve(StreamId.ROLE, new ClientId(Objects.requireNonNull(role), 0)),
        topic,
        payload,
        expiryMicros);
  }

  @Nullable RejectedMessageException getRejection() {
    return rejection;
  }

  boolean keepsEffectsOnRejection() {
    return keepsEffectsOnRejection;
  }

  void throwStoreFailure() {
    if (storeFailure != null) {
      throw storeFailure;
    }
  }

  void checkLength(String name, long length, int maxLength) {
    if (length > maxLength) {
      throw rejectCall(name + "=" + length + " exceeds " + maxLength);
    }
  }

  /** Precedes each access to the store, so that a call which catches its rejection makes none. */
  private byte[] getStoreKey(byte[] key) {
    checkLength("keyLength", key.length, MAX_KEY_BYTES);
    checkLimits();
    return StateKeys.getApplicationKey(key);
  }

  private byte @Nullable [] readValue(byte[] storeKey) {
    byte[] value = effects.writes.get(storeKey);
    if (value == null) {
      if (!Arrays.equals(storeKey, lastReadKey)) {
        chargeSeek(storeKey);
        try {
          lastReadValue = store.get(storeKey);
        } catch (RuntimeException e) {
          throw recordStoreFailure(e);
        }
        lastReadKey = storeKey;
      }
      value = lastReadValue;
    }
    meter.chargeRead(value == null ? 0 : value.length);
    checkLimits();
    return value == Effects.DELETED ? null : value;
  }

  private void writeValue(byte[] key, byte[] value) {
    byte[] storeKey = getStoreKey(key);
    countEffect(key.length + value.length);
    byte[] previous = readValue(storeKey);
    recordWrite(storeKey, value, previous == null ? NO_ROW : previous.length);
  }

  private void recordWrite(byte[] storeKey, byte[] value, int previousLength) {
    effects.growthBytes +=
        StateQuota.getRowBytes(storeKey, value == Effects.DELETED ? null : value)
            - (previousLength == NO_ROW ? 0 : StateQuota.getRowBytes(storeKey, previousLength));
    if (effects.growthBytes != 0 && !hasLoadedUsage) {
      loadUsage();
    }
    effects.writes.put(storeKey, value);
    if (deletedRanges != null && value != Effects.DELETED) {
      deletedRanges.excludeKey(storeKey);
    }
  }

  /** Applying the effects reads these rows, and cannot be repeated after a miss. */
  private void loadUsage() {
    try {
      quota.getTotalUsage();
      quota.getClientUsage(origin.sender());
      hasLoadedUsage = true;
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  private void changeTimer(byte[] key, long dueMicros) {
    checkLength("timerKeyLength", key.length, DueTimer.MAX_KEY_BYTES);
    chargeSeek(TimerRows.getTimerKey(key));
    countEffect(key.length);
    String refusal;
    try {
      if (timerAccount == null) {
        timerAccount = new TimerAccount(store, origin.sender(), effects);
      }
      refusal = timerAccount.changeTimer(key.clone(), dueMicros);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
    if (refusal != null) {
      throw rejectCall(refusal);
    }
  }

  /** Adds up to {@code rowCount} rows to {@code entries}, and returns the key at which to go on. */
  private byte[] scanRows(
      byte[] from, byte[] to, int rowCount, List<Map.Entry<byte[], byte[]>> entries) {
    chargeSeek(from);
    List<Map.Entry<byte[], byte[]>> stored = scanStore(from, to, rowCount);
    byte[] end =
        stored.size() < rowCount ? to : StateStore.getNextKey(stored.get(rowCount - 1).getKey());
    int firstIndex = entries.size();
    int examinedCount = 0;
    long byteCount = 0;
    for (Map.Entry<byte[], byte[]> row :
        overlayWrites(stored, effects.writes.subMap(from, end), rowCount)) {
      byte[] key = row.getKey();
      byteCount += key.length + row.getValue().length;
      if (row.getValue() != Effects.DELETED) {
        entries.add(Map.entry(Arrays.copyOfRange(key, 1, key.length), row.getValue().clone()));
      }
      if (++examinedCount == rowCount) {
        end = StateStore.getNextKey(key);
        break;
      }
    }
    if (examinedCount > 0 && entries.size() == firstIndex) {
      deletedRanges = deletedRanges == null ? new EmptyRanges() : deletedRanges;
      deletedRanges.addRange(from, end);
    }
    meter.chargeScan(examinedCount, byteCount);
    checkLimits();
    return end;
  }

  private void chargeSeek(byte[] storeKey) {
    try {
      if (meter.recordAccess(storeKey) && quota.getUsedBytes() > MAX_CACHED_STATE_BYTES) {
        meter.chargeSeek();
      }
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  private List<Map.Entry<byte[], byte[]>> scanStore(byte[] from, byte[] to, int rowCount) {
    try {
      return store.scan(from, to, rowCount);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  /** Only the first {@code rowCount} rows of the result are valid. */
  private static Collection<Map.Entry<byte[], byte[]>> overlayWrites(
      List<Map.Entry<byte[], byte[]>> stored, Map<byte[], byte[]> ownWrites, int rowCount) {
    if (ownWrites.isEmpty()) {
      return stored;
    }
    TreeMap<byte[], byte[]> merged = new TreeMap<>(Arrays::compareUnsigned);
    stored.forEach(row -> merged.put(row.getKey(), row.getValue()));
    Iterator<Map.Entry<byte[], byte[]>> ownRows = ownWrites.entrySet().iterator();
    for (int index = 0; index < rowCount && ownRows.hasNext(); index++) {
      Map.Entry<byte[], byte[]> row = ownRows.next();
      merged.put(row.getKey(), row.getValue());
    }
    return merged.entrySet();
  }

  private void emitEvent(StreamKey stream, String topic, byte[] payload, long expiryMicros) {
    checkLength("topicLength", topic.length(), MAX_TOPIC_LENGTH);
    for (int index = 0; index < topic.length(); index++) {
      if (topic.charAt(index) < ' ' || topic.charAt(index) > '~') {
        throw rejectCall("topic is not printable ASCII at index=" + index);
      }
    }
    countEffect(payload.length);
    effects.emissions.add(new Effects.Emission(stream, topic, payload.clone(), expiryMicros));
  }

  private void countEffect(int byteCount) {
    effectBytes += EFFECT_OVERHEAD_BYTES + byteCount;
    checkLength("effectBytes", effectBytes, MAX_EFFECT_BYTES);
    meter.chargeWrite(byteCount);
    checkLimits();
  }

  private void checkLimits() {
    throwStoreFailure();
    if (rejection != null) {
      throw rejection;
    }
    if (meter.getUsedNanos() > meter.getLimitNanos()) {
      throw rejectCall(
          meter.getLimitNanos() < WorkMeter.MAX_CALL_NANOS
              ? "not applied: earlier calls have used up the log entry's work budget; send it again later"
              : "the call's state access exceeds its budget of workNanos=" + meter.getLimitNanos());
    }
  }

  private RejectedMessageException rejectCall(String reason) {
    return recordRejection(new RejectedMessageException(reason));
  }

  private RejectedMessageException recordRejection(RejectedMessageException exception) {
    rejection = rejection == null ? exception : rejection;
    return rejection;
  }

  private RuntimeException recordStoreFailure(RuntimeException failure) {
    storeFailure = failure;
    return failure;
  }
}
