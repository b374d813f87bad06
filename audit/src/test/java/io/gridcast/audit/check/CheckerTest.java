package io.gridcast.audit.check;

import static io.gridcast.audit.history.Call.Kind.ALARM;
import static io.gridcast.audit.history.Call.Kind.COMMAND;
import static io.gridcast.audit.history.Call.Kind.MULTICAST;
import static io.gridcast.audit.history.Call.Kind.POINT_READ;
import static io.gridcast.audit.history.Call.Kind.TELEMETRY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.Delivery;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.protocol.StreamId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test corrupts a correct history in one way. Call n has index n - 1 and logIndex n. */
class CheckerTest {
  private static final String SUBSTATION = "substation-0";
  private static final String CONSOLE = "console-0";
  private static final long SECOND_MICROS = 1_000_000;

  private final List<Call> calls = new ArrayList<>();
  private final List<Completion> completions = new ArrayList<>();
  private final List<Delivery> groupStream = new ArrayList<>();
  private final List<Delivery> otherGroupStream = new ArrayList<>();
  private final List<Delivery> alarms = new ArrayList<>();
  private final List<Delivery> outbox = new ArrayList<>();
  private final List<Delivery> otherOutbox = new ArrayList<>();
  private boolean deadlinePromised = true;
  private boolean alarmsReplayed;

  @BeforeEach
  void createCorrectHistory() {
    addCall(SUBSTATION, TELEMETRY, 1, 0);
    addCall(SUBSTATION, ALARM, 2, 1);
    addCall(CONSOLE, POINT_READ, 2, 2);
    addCall(CONSOLE, COMMAND, 1, 0);
    addCall(CONSOLE, COMMAND, 2, 0);
    addCall(SUBSTATION, MULTICAST, 0, 0);
    addCall(SUBSTATION, MULTICAST, 0, 0);
    addView(1, List.of(11L, 21L));
    addView(2, List.of(0L, 21L));
    addView(3, List.of(12L, 21L));
    otherGroupStream.addAll(groupStream);
  }

  @Test
  void acceptsCorrectHistoryAfterSavingIt(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.json.gz");
    createHistory().write(file);
    assertThat(History.read(file)).isEqualTo(createHistory());
    assertViolations();
  }

  @Test
  void rejectsEmptyHistory() {
    calls.clear();
    completions.clear();
    assertViolations(Promise.AVAILABILITY);
  }

  @Test
  void detectsAcknowledgedWriteThatNoSubscriberGot() {
    groupStream.subList(5, groupStream.size()).clear();
    otherGroupStream.subList(5, otherGroupStream.size()).clear();
    assertViolations(Promise.NO_LOSS);
  }

  @Test
  void detectsWriteMissingFromReadBack() {
    setFields(completions, 2, Map.of("version", 1, "value", 1));
    assertViolations(Promise.NO_LOSS);
  }

  @Test
  void detectsUndeliveredCommand() {
    outbox.remove(1);
    assertViolations(Promise.NO_LOSS);
  }

  @Test
  void acceptsGapOnlyOverExpiredCommand() {
    setFields(outbox, 1, Map.of("type", "GAP", "number", 3));
    assertViolations(Promise.NO_LOSS);
    setFields(outbox, 1, Map.of("receiveMicros", 7 * SECOND_MICROS));
    assertViolations();
  }

  @Test
  void acceptsGapInReplayOnlyAfterRetention() {
    alarmsReplayed = true;
    setFields(
        alarms,
        0,
        Map.of("type", "GAP", "number", 2, "receiveMicros", DeliveryChecker.RETENTION_MICROS));
    assertViolations(Promise.NO_LOSS);
    setFields(
        alarms, 0, Map.of("receiveMicros", DeliveryChecker.RETENTION_MICROS + 2 * SECOND_MICROS));
    assertViolations();
  }

  @Test
  void acceptsGapInReplayOnlyIfLaterWritesFillTheStream() {
    alarmsReplayed = true;
    setFields(calls, 0, Map.of("payloadLength", 64 << 20));
    int lastIndex = alarms.size() - 1;
    int callIndex = (int) alarms.get(lastIndex).logIndex() - 1;
    setFields(alarms, lastIndex, Map.of("type", "GAP", "number", lastIndex + 2));
    assertViolations(Promise.NO_LOSS);
    setFields(calls, callIndex, Map.of("payloadLength", 64 << 20));
    assertViolations();
  }

  /** 70 alarms of 1 MiB follow the first, so a full stream keeps the newest 55 or more. */
  @Test
  void acceptsGapInReplayOnlyIfTheStreamStaysFull() {
    alarmsReplayed = true;
    groupStream.removeIf(delivery -> delivery.type() == Delivery.Type.VIEW);
    for (int version = 3; version <= 72; version++) {
      addCall(SUBSTATION, ALARM, version - 1, 0);
      setFields(calls, calls.size() - 1, Map.of("payloadLength", 1 << 20));
    }
    otherGroupStream.clear();
    otherGroupStream.addAll(groupStream);

    keepNewestAlarms(55);
    assertThat(listViolations()).doesNotContain(Promise.NO_LOSS);
    keepNewestAlarms(40);
    assertThat(listViolations()).contains(Promise.NO_LOSS);
  }

  /** A phase with an outage promises no deadline, even once the group answers others again. */
  @Test
  void detectsClientThatStallsWhileItsGroupServesOthers() {
    deadlinePromised = false;
    setFields(completions, 0, Map.of("returnMicros", 9 * SECOND_MICROS));
    assertViolations(Promise.AVAILABILITY);
    setFields(completions, 0, Map.of("returnMicros", 5 * SECOND_MICROS));
    assertViolations();
  }

  @Test
  void detectsWriteAppliedTwice() {
    groupStream.add(groupStream.get(5));
    setFields(
        groupStream,
        9,
        Map.of("sequence", 10, "logIndex", 20, "timestampMicros", 8 * SECOND_MICROS));
    assertThat(listViolations()).contains(Promise.NO_DUPLICATE);
  }

  @Test
  void detectsAlarmDeliveredTwice() {
    alarms.add(alarms.get(0));
    setFields(alarms, 1, Map.of("sequence", 2));
    assertViolations(Promise.NO_DUPLICATE);
  }

  @Test
  void detectsSubscribersWithDifferentViews() {
    setFields(otherGroupStream, 8, Map.of("slotKeys", List.of(13L, 21L)));
    assertViolations(Promise.ONE_ORDER);
  }

  @Test
  void detectsSubscribersWithDifferentOrders() {
    Collections.swap(otherGroupStream, 4, 5);
    setFields(otherGroupStream, 4, Map.of("sequence", 5));
    setFields(otherGroupStream, 5, Map.of("sequence", 6));
    assertViolations(Promise.ONE_ORDER);
  }

  @Test
  void detectsSkippedSequenceNumber() {
    otherGroupStream.remove(7);
    assertViolations(Promise.ONE_ORDER);
  }

  @Test
  void detectsSkippedViewNumber() {
    setGroupFields(8, Map.of("number", 4));
    assertViolations(Promise.VIEW_SUCCESSION);
  }

  @Test
  void acceptsReturningKeysOnlyAtTheArrivalInTheirShard() {
    addView(4, List.of(12L, 21L, 31L, 41L));
    addView(5, List.of(51L, 61L, 71L, 81L));
    addView(6, List.of(12L, 21L, 31L, 42L));
    assertThat(listViolations()).contains(Promise.VIEW_SUCCESSION);
    assertThat(Checker.checkHistory(createHistory(), true).listViolatedPromises()).isEmpty();

    // The key that was replaced during the absence, and one of the other shard.
    for (long key : List.of(41L, 81L)) {
      addView(7, List.of(12L, 21L, 31L, key));
      assertThat(Checker.checkHistory(createHistory(), true).listViolatedPromises())
          .containsExactly(Promise.VIEW_SUCCESSION);
      groupStream.remove(groupStream.size() - 1);
    }
  }

  @Test
  void detectsKeyThatLeftItsShardBeforeTheMove() {
    addView(4, List.of(51L, 61L, 71L, 81L));
    addView(5, List.of(11L, 21L, 31L, 41L));
    assertThat(Checker.checkHistory(createHistory(), true).listViolatedPromises())
        .containsExactly(Promise.VIEW_SUCCESSION);
  }

  @Test
  void detectsReturnOfRetiredKey() {
    setGroupFields(8, Map.of("slotKeys", List.of(11L, 21L)));
    assertViolations(Promise.VIEW_SUCCESSION);
  }

  @Test
  void detectsReorderingWithinOneBatch() {
    deadlinePromised = false;
    Map<String, Object> position = Map.of("logIndex", 7, "timestampMicros", 7 * SECOND_MICROS);
    setFields(completions, 5, position);
    setFields(completions, 5, Map.of("returnMicros", 8 * SECOND_MICROS));
    setGroupFields(4, position);
    assertViolations();
    setGroupFields(4, Map.of("digest", 7));
    setGroupFields(5, Map.of("digest", 6));
    assertViolations(Promise.SESSION_ORDER);
  }

  @Test
  void detectsReadOrderedBeforeCompletedWrite() {
    setFields(completions, 2, Map.of("logIndex", 1, "version", 1, "value", 1));
    assertThat(listViolations()).contains(Promise.REAL_TIME_ORDER);
  }

  @Test
  void detectsWrongReadValue() {
    setFields(completions, 2, Map.of("value", 99));
    assertViolations(Promise.RIGHT_ANSWER);
  }

  @Test
  void detectsWrongReceipt() {
    setFields(completions, 1, Map.of("version", 3));
    assertViolations(Promise.RIGHT_ANSWER);
  }

  @Test
  void detectsWrongCommandNumber() {
    setFields(completions, 4, Map.of("version", 3));
    assertViolations(Promise.RIGHT_ANSWER);
  }

  @Test
  void acceptsAppliedWriteAfterUnknownOutcomeButNotAfterRefusal() {
    deadlinePromised = false;
    setFields(completions, 0, Map.of("outcome", "UNKNOWN"));
    assertViolations();
    setFields(completions, 0, Map.of("outcome", "NOT_APPLIED"));
    assertViolations(Promise.RIGHT_ANSWER);
  }

  @Test
  void acceptsRejectionOfCommandOnlyWhileOutboxIsFull() {
    deadlinePromised = false;
    groupStream.subList(6, groupStream.size()).clear();
    for (int number = 3; number <= OrderChecker.OUTBOX_CAPACITY; number++) {
      addCall(CONSOLE, COMMAND, number, 0);
    }
    otherGroupStream.clear();
    otherGroupStream.addAll(groupStream);
    int lastIndex = calls.size();
    addCall(CONSOLE, COMMAND, 0, 0);
    groupStream.remove(groupStream.size() - 1);
    outbox.remove(outbox.size() - 1);
    setFields(
        completions, lastIndex, Map.of("outcome", "NOT_APPLIED", "error", "RejectedException"));
    setFields(calls, 4, Map.of("expiryMicros", 1000 * SECOND_MICROS));
    assertViolations(Promise.RIGHT_ANSWER);
    setFields(calls, 3, Map.of("expiryMicros", 1000 * SECOND_MICROS));
    assertViolations(Promise.RIGHT_ANSWER); // Only the first 2 commands have not expired.
    for (int index = 7; index < lastIndex; index++) {
      setFields(calls, index, Map.of("expiryMicros", 1000 * SECOND_MICROS));
    }
    assertViolations();
    setFields(calls, 4, Map.of("expiryMicros", 6 * SECOND_MICROS));
    assertViolations(Promise.RIGHT_ANSWER); // The second command has expired, so 255 remain.
  }

  @Test
  void detectsEventWithoutCall() {
    setGroupFields(8, Map.of("type", "EVENT", "digest", 99));
    assertViolations(Promise.NO_FORGERY);
  }

  @Test
  void detectsEventWithWrongSender() {
    setGroupFields(5, Map.of("sender", CONSOLE));
    assertViolations(Promise.NO_FORGERY);
  }

  @Test
  void detectsCommandDeliveredToWrongSubstation() {
    otherOutbox.add(outbox.get(0));
    assertViolations(Promise.NO_FORGERY);
  }

  @Test
  void detectsWriteAppliedAfterExpiry() {
    setFields(calls, 0, Map.of("expiryMicros", SECOND_MICROS / 2));
    assertViolations(Promise.EXPIRY);
  }

  @Test
  void detectsExpiredCommandDeliveredAsLive() {
    deadlinePromised = false;
    setFields(outbox, 1, Map.of("receiveMicros", 9 * SECOND_MICROS));
    assertViolations(Promise.EXPIRY);
    setFields(outbox, 1, Map.of("type", "EXPIRED"));
    assertViolations();
  }

  @Test
  void detectsLateResultOnlyWhereDeadlineIsPromised() {
    setFields(completions, 0, Map.of("returnMicros", SECOND_MICROS + 200_001));
    assertViolations(Promise.DEADLINE);
    deadlinePromised = false;
    assertViolations();
  }

  @Test
  void detectsLateEvent() {
    setFields(outbox, 0, Map.of("receiveMicros", 4 * SECOND_MICROS + 200_001));
    assertViolations(Promise.DEADLINE);
  }

  @Test
  void detectsFailedReadBack() {
    deadlinePromised = false;
    setFields(completions, 2, Map.of("outcome", "UNKNOWN"));
    assertViolations(Promise.AVAILABILITY);
  }

  @Test
  void detectsCallThatNeverCompleted() {
    deadlinePromised = false;
    completions.remove(6);
    assertViolations(Promise.AVAILABILITY);
  }

  private void addCall(String client, Call.Kind kind, long version, long value) {
    long id = calls.size() + 1L;
    long timeMicros = id * SECOND_MICROS;
    calls.add(
        new Call(id, 0, client, kind, 0, 0, id, id, 100, timeMicros, timeMicros + SECOND_MICROS));
    completions.add(
        new Completion(
            id, Completion.Outcome.APPLIED, timeMicros + 1000, id, timeMicros, version, value, ""));
    if (!kind.isQuery()) {
      addEvent(groupStream, id, client, 0);
    }
    if (kind == ALARM || kind == COMMAND) {
      addEvent(kind == ALARM ? alarms : outbox, id, client, version);
    }
  }

  private static void addEvent(List<Delivery> stream, long id, String sender, long number) {
    long timeMicros = id * SECOND_MICROS;
    stream.add(
        new Delivery(
            Delivery.Type.EVENT,
            stream.size() + 1L,
            timeMicros + 1000,
            id,
            timeMicros,
            0,
            sender,
            id,
            number,
            List.of()));
  }

  private void addView(long number, List<Long> slotKeys) {
    long timeMicros = 8 * SECOND_MICROS;
    groupStream.add(
        new Delivery(
            Delivery.Type.VIEW,
            groupStream.size() + 1L,
            timeMicros,
            10 + number,
            timeMicros,
            0,
            "",
            0,
            number,
            slotKeys));
  }

  private void keepNewestAlarms(int alarmCount) {
    alarms.subList(1, alarms.size() - alarmCount).clear();
    setFields(alarms, 0, Map.of("type", "GAP", "number", alarms.get(1).sequence()));
  }

  private void setGroupFields(int index, Map<String, Object> fields) {
    setFields(groupStream, index, fields);
    setFields(otherGroupStream, index, fields);
  }

  @SuppressWarnings("unchecked") // The copy has the class of the original.
  private static <T> void setFields(List<T> records, int index, Map<String, Object> fields) {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode tree = mapper.valueToTree(records.get(index));
    fields.forEach(tree::putPOJO);
    records.set(index, (T) mapper.convertValue(tree, records.get(index).getClass()));
  }

  private History createHistory() {
    List<Subscriber> subscribers =
        List.of(
            new Subscriber(0, CONSOLE, StreamId.GROUP, false, 1, groupStream, ""),
            new Subscriber(0, "console-1", StreamId.GROUP, false, 1, otherGroupStream, ""),
            new Subscriber(0, CONSOLE, StreamId.ROLE, alarmsReplayed, 1, alarms, ""),
            new Subscriber(0, SUBSTATION, StreamId.OUTBOX, false, 1, outbox, ""),
            new Subscriber(0, "substation-1", StreamId.OUTBOX, false, 1, otherOutbox, ""));
    return new History(
        History.VERSION,
        calls,
        completions,
        subscribers,
        List.of(new Phase("load", 0, 100 * SECOND_MICROS, deadlinePromised)));
  }

  private List<Promise> listViolations() {
    return Checker.checkHistory(createHistory()).listViolatedPromises();
  }

  private void assertViolations(Promise... expected) {
    assertThat(listViolations()).containsExactly(expected);
  }
}
