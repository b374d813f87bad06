package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.replica.execution.session.ClientRecord;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.replica.execution.timer.TimerRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Checks the replica's own rows in a backup. A replica takes a malformed or inconsistent row for
 * local damage and exits, so no such row may be adopted. The application's rows can only fail its
 * calls.
 */
public final class SnapshotValidator {
  /** The rows of a snapshot. */
  public interface Rows {
    /** Passes each row with {@code fromKey <= key < toKey} to {@code action}, in key order. */
    void forEachRow(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> action);
  }

  /** Leaves room for increments and offsets. */
  private static final long MAX_COUNTER = Long.MAX_VALUE / 4;

  private final Rows rows;

  /** Holds all rows but the replies, the events and the application's, which can be large. */
  private final MemoryStateStore store = new MemoryStateStore();

  private SnapshotValidator(Rows rows) {
    this.rows = rows;
  }

  /** Throws {@link MalformedDataException} unless a replica can run on {@code rows}. */
  public static void checkRows(int group, Rows rows) {
    try {
      new SnapshotValidator(rows).checkSections(group);
    } catch (RuntimeException e) { // The replica's own readers report damage in several ways.
      throw new MalformedDataException("group=" + group + " has an invalid row: " + e.getMessage());
    }
  }

  private void checkSections(int group) {
    for (int section = 0; section <= StateKeys.TIMER; section++) {
      if (section != StateKeys.REPLY
          && section != StateKeys.EVENT
          && section != StateKeys.APPLICATION) {
        readSection(section, store::put);
      }
    }
    AdoptedRows.deleteQueue(store);
    // This decodes the metadata, the origin, the ownership, the adoption row and the timers.
    Executor executor = new Executor(store, null, group);
    executor.resumeFrom(0, 0, GroupLimits.DEFAULT);
    checkCounter("viewNumber", executor.getAdoptionState().getViewNumber());
    byte[] firstEpoch = store.get(StateKeys.FIRST_EPOCH);
    if (firstEpoch != null) {
      checkCounter("firstEpochMicros", Decoder.decode(firstEpoch, Decoder::getLong));
    }
    for (long timeMicros : Truncations.decodeRow(store.get(StateKeys.TRUNCATIONS)).timesMicros()) {
      checkCounter("truncationMicros", timeMicros);
    }
    checkCounter(
        "foundingMicros", AdoptionState.decodeFoundingMicros(store.get(StateKeys.FOUNDING)));
    checkClients();
    checkUsages();
    checkTimers();
    checkStreams(executor.getStreams());
  }

  private void checkClients() {
    Roster roster = new Roster(store);
    for (RosterEntry entry : AdoptedRows.listRoster(store)) {
      checkCondition(
          entry.generation() >= 0 && roster.getGeneration(entry.client()) >= 0,
          "a generation is negative");
    }
    Map<byte[], Integer> replyLengths = new TreeMap<>(Arrays::compareUnsigned);
    readSection(
        StateKeys.REPLY,
        (key, value) -> {
          checkCondition(
              Decoder.decode(value, ReplicaFrame::readFrom) instanceof ReplicaFrame.Reply,
              "a stored reply is another frame");
          replyLengths.put(key, value.length);
        });
    readSection(
        StateKeys.CLIENT,
        (key, value) -> {
          ClientId client = AdoptedRows.decodeClient(key);
          for (ClientRecord.Session session :
              Decoder.decode(value, ClientRecord::readFrom).sessions) {
            checkCounter("nextSequence", session.nextSequence);
            for (int index = 0; index < Limits.SESSION_WINDOW; index++) {
              Integer length = replyLengths.remove(StateKeys.getReplyKey(client, session, index));
              checkCondition(
                  session.replyLengths[index] == 0
                      || (length != null && session.replyLengths[index] == length),
                  "a session's replyLength differs from its reply's");
            }
          }
        });
  }

  private void checkUsages() {
    StateQuota quota = new StateQuota(store, () -> GroupLimits.DEFAULT);
    for (int section : List.of(StateKeys.GROUP_USAGE, StateKeys.USAGE)) {
      readSection(
          section, (key, value) -> checkCounter("usedBytes", quota.readUsage(key).usedBytes()));
    }
  }

  private void checkTimers() {
    byte[] firstTimerKey = TimerRows.getTimerKey(new byte[0]);
    readSection(
        StateKeys.TIMER,
        (key, value) -> {
          if (Arrays.compareUnsigned(key, firstTimerKey) < 0) {
            checkCounter("timerCounter", new Decoder(value).getLong());
          } else {
            checkCondition(
                Arrays.equals(key, TimerRows.getTimerKey(PendingTimer.decode(value).key())),
                "a timer is stored under another key");
          }
        });
  }

  private void checkStreams(Streams streams) {
    Map<StreamKey, StreamValidator> validators = new HashMap<>();
    Function<byte[], StreamValidator> validatorByKey =
        key ->
            validators.computeIfAbsent(
                StreamKey.readFrom(new Decoder(Arrays.copyOfRange(key, 1, key.length))),
                stream -> new StreamValidator(streams.getStreamForUpdate(stream)));
    readSection(StateKeys.EVENT, (key, value) -> validatorByKey.apply(key).checkPage(key, value));
    // A stream without a header has an empty extent, so each of its pages has been refused.
    readSection(StateKeys.STREAM, (key, value) -> validatorByKey.apply(key).checkHeader());
  }

  private void readSection(int section, BiConsumer<byte[], byte[]> action) {
    byte[] firstKey = {(byte) section};
    rows.forEachRow(firstKey, StateKeys.getSectionEnd(firstKey), action);
  }

  static void checkCounter(String name, long value) {
    if (value < 0 || value > MAX_COUNTER) {
      throw new MalformedDataException(name + "=" + value + " is outside 0.." + MAX_COUNTER);
    }
  }

  static void checkCondition(boolean condition, String failure) {
    if (!condition) {
      throw new MalformedDataException(failure);
    }
  }
}
