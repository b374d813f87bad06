package io.gridcast.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Delivery;
import io.gridcast.bench.history.EventContent;
import io.gridcast.bench.history.GroupHistory;
import io.gridcast.bench.history.HistorySpool;
import io.gridcast.bench.history.HistoryWriter;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.history.RecordDigest;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.MessageCounts;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.protocol.StreamId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each test damages a correct history in one way, and names every violation that must follow. */
class HistoryCheckerTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(0);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final ClientId OTHER_CONSOLE = ClientId.ofConsole(1);
  private static final int POINT = 7;
  private static final int RECORD_BYTES = 100;
  private static final long LIFETIME_MICROS = 10_000_000;

  private HistoryChecker checker =
      createChecker("fault = [{kind = \"hostile_client\", at_s = 1, count = 1}]");
  private final Map<Long, Call> calls = new TreeMap<>();
  private final List<Delivery> deliveries = new ArrayList<>();

  private Consumer<List<EventContent>> groupStreamChange = stream -> {};

  /** Call n is sent at n ms, answered 0.5 ms later, and has log index, timestamp and checksum n. */
  @BeforeEach
  void createCorrectHistory() {
    putCall(1, Invocation.Kind.TELEMETRY, POINT, new PointUpdate.Receipt(1, 0, 1).encode());
    putCall(2, Invocation.Kind.ALARM, POINT, new PointUpdate.Receipt(2, 1, 2).encode());
    putCall(3, Invocation.Kind.ALARM, POINT, new PointUpdate.Receipt(3, 2, 3).encode());
    putCall(
        4, Invocation.Kind.COMMAND, POINT, new Command.Receipt(1, 4 + LIFETIME_MICROS).encode());
    putCall(5, Invocation.Kind.COMMAND_RESULT, 1, CommandResult.Receipt.DELIVERED.encode());
    RecordInfo info = new RecordInfo(0, 1, RECORD_BYTES, 6);
    putCall(6, Invocation.Kind.RECORD_LOAD, 0, info.encode());
    putCall(7, Invocation.Kind.READ_RECORD, 0, new RecordDigest(info, 6).encode());
    putListedPoint(3, 3);
    for (ClientId console : List.of(CONSOLE, OTHER_CONSOLE)) {
      deliveries.add(createAlarm(console, 1, 2));
      deliveries.add(createAlarm(console, 2, 3));
    }
    deliveries.add(createCommand(Delivery.Status.ACCEPTED, 4800));
    deliveries.add(
        new Delivery(
            0,
            CONSOLE,
            StreamId.OUTBOX,
            Delivery.Status.ACCEPTED,
            1,
            2,
            6000,
            5,
            new EventContent(EventContent.Kind.COMMAND_RESULT, 0, 1, 5, 5)));
  }

  @Test
  void acceptsCorrectHistoryAndTimesEventsToTheirLastReceiver() {
    putGrant(20);
    GroupSummary summary = checkHistory();
    assertThat(summary.counts()).isEqualTo(new MessageCounts(4, 4, 0, 0, 0));
    assertThat(summary.commandLatency().computePercentiles().max()).isEqualTo(0.9);
    assertThat(summary.latency().computePercentiles().max()).isEqualTo(1.1);
    assertThat(summary.coverage()).isEqualTo(new Coverage(9, 6, 1, 1, 1, 6));
  }

  @Test
  void catchesWrongAnswer() {
    putCall(2, Invocation.Kind.ALARM, POINT, new PointUpdate.Receipt(2, 99, 2).encode());
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesMalformedAnswer() {
    putCall(1, Invocation.Kind.TELEMETRY, POINT, new byte[] {9});
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesRejectionOfValidMessage() {
    putFailure(9, Invocation.Kind.TELEMETRY, Call.Status.REJECTED, "no");
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesLostMessageByTheNextAnswer() {
    calls.remove(8L);
    putCall(9, Invocation.Kind.TELEMETRY, POINT, new PointUpdate.Receipt(3, 2, 9).encode());
    checkHistory(Kind.WRONG_ANSWER, Kind.LOST_MESSAGE);
  }

  @Test
  void catchesLostLastMessageByTheReadBack() {
    putListedPoint(2, 2);
    checkHistory(Kind.READ_BACK);
  }

  @Test
  void catchesDamagedRecordByTheReadBack() {
    putCall(
        7,
        Invocation.Kind.READ_RECORD,
        0,
        new RecordDigest(new RecordInfo(0, 1, RECORD_BYTES, 6), 0).encode());
    checkHistory(Kind.READ_BACK);
  }

  @Test
  void catchesDuplicatedMessage() {
    calls.remove(8L);
    putCall(9, Invocation.Kind.TELEMETRY, POINT, new PointUpdate.Receipt(5, 3, 9).encode());
    checkHistory(Kind.WRONG_ANSWER, Kind.DUPLICATED_MESSAGE);
  }

  @Test
  void catchesExpiredMessageThatWasApplied() {
    calls.remove(8L);
    putFailure(9, Invocation.Kind.TELEMETRY, Call.Status.EXPIRED, "expired");
    putCall(10, Invocation.Kind.TELEMETRY, POINT, new PointUpdate.Receipt(5, 9, 10).encode());
    checkHistory(Kind.WRONG_ANSWER, Kind.DUPLICATED_MESSAGE);
  }

  @Test
  void catchesReorderedMessagesOfOneClient() {
    calls.remove(8L);
    putCall(9, Invocation.Kind.TELEMETRY, 1, new PointUpdate.Receipt(1, 0, 9).encode());
    putCall(10, Invocation.Kind.TELEMETRY, 2, new PointUpdate.Receipt(1, 0, 10).encode());
    moveCall(9, 11, 12_000, new PointUpdate.Receipt(1, 0, 11).encode());
    checkHistory(Kind.REORDERED_MESSAGE, Kind.REORDERED_EVENT);
  }

  @Test
  void catchesOrderThatContradictsRealTime() {
    Call read = calls.get(7L);
    calls.put(
        7L,
        new Call(0, read.invocation(), read.status(), read.answeredMicros(), 6, 6, read.result()));
    checkHistory(Kind.REAL_TIME_ORDER);
  }

  @Test
  void reportsUnansweredMessageWithoutBlamingLaterAnswers() {
    putGrant(20);
    calls.remove(8L);
    putFailure(9, Invocation.Kind.TELEMETRY, Call.Status.UNKNOWN, "closed");
    putCall(10, Invocation.Kind.TELEMETRY, POINT, new PointUpdate.Receipt(5, 9, 10).encode());
    assertThat(checkHistory(Kind.UNANSWERED_MESSAGE).counts().late()).isEqualTo(1);
  }

  @Test
  void countsRefusedAndExpiredMessagesAsLate() {
    putGrant(20);
    putFailure(9, Invocation.Kind.TELEMETRY, Call.Status.REFUSED, "overloaded");
    putFailure(
        10, Invocation.Kind.COMMAND, Call.Status.REJECTED, "the outbox of substation-0 is full");
    putFailure(11, Invocation.Kind.TELEMETRY, Call.Status.EXPIRED, "expired");
    assertThat(checkHistory().counts()).isEqualTo(new MessageCounts(7, 4, 3, 1, 2));
    assertThat(checkHistory().lateCommandCount()).isOne();
  }

  @Test
  void catchesLostEvent() {
    putGrant(20);
    deliveries.remove(createAlarm(OTHER_CONSOLE, 2, 3));
    assertThat(checkHistory(Kind.LOST_EVENT).counts().late()).isEqualTo(1);
  }

  @Test
  void catchesDuplicatedEvent() {
    deliveries.add(createAlarm(CONSOLE, 3, 3));
    checkHistory(Kind.DUPLICATED_EVENT);
  }

  @Test
  void catchesReorderedEvents() {
    deliveries.set(0, createAlarm(CONSOLE, 1, 3));
    deliveries.set(1, createAlarm(CONSOLE, 2, 2));
    checkHistory(Kind.REORDERED_EVENT);
  }

  @Test
  void catchesForgedEvent() {
    deliveries.add(createAlarm(CONSOLE, 3, 4));
    checkHistory(Kind.FORGED_EVENT);
  }

  @Test
  void catchesAlarmOfSubstationThatNoFaultRuns() {
    EventContent content = new EventContent(EventContent.Kind.ALARM, 2, 1, 4, 4);
    deliveries.add(
        new Delivery(0, CONSOLE, StreamId.ROLE, Delivery.Status.ACCEPTED, 3, 4, 6000, 4, content));
    checkHistory(Kind.FORGED_EVENT);
  }

  @Test
  void excusesMissingCommandAfterItsExpiry() {
    deliveries.set(4, createCommand(Delivery.Status.GAP, 4000 + LIFETIME_MICROS));
    assertThat(checkHistory().counts()).isEqualTo(new MessageCounts(4, 3, 1, 1, 0));
  }

  @Test
  void catchesCommandDroppedBeforeItsExpiry() {
    deliveries.set(4, createCommand(Delivery.Status.GAP, 4800));
    checkHistory(Kind.LOST_EVENT);
  }

  static Stream<Arguments> listGroupStreamChanges() {
    return Stream.of(
        createChange("missing update", stream -> stream.remove(1), Kind.LOST_EVENT),
        createChange("no events", List::clear, Kind.LOST_EVENT),
        createChange(
            "gap within the retention",
            stream -> stream.set(1, EventContent.NONE),
            Kind.LOST_EVENT),
        createChange(
            "repeated update", stream -> stream.add(1, stream.get(1)), Kind.DUPLICATED_EVENT),
        createChange(
            "swapped senders", stream -> Collections.swap(stream, 2, 3), Kind.REORDERED_EVENT),
        createChange(
            "unsent update",
            stream -> stream.add(EventContent.createForUpdate(CONSOLE, 9, 9)),
            Kind.FORGED_EVENT),
        createChange(
            "update of an unknown substation",
            stream -> stream.add(EventContent.createForUpdate(ClientId.ofSubstation(2), 9, 9)),
            Kind.FORGED_EVENT),
        createChange(
            "skipped view",
            stream -> stream.addAll(List.of(createView(3, 9), createView(5, 10))),
            Kind.SPLIT_VIEW));
  }

  private static Arguments createChange(
      String name, Consumer<List<EventContent>> change, Kind expectedKind) {
    return Arguments.of(Named.of(name, change), expectedKind);
  }

  @ParameterizedTest
  @MethodSource("listGroupStreamChanges")
  void catchesChangedGroupStream(Consumer<List<EventContent>> change, Kind expectedKind) {
    groupStreamChange = change;
    checkHistory(expectedKind);
  }

  @Test
  void collectsViewsAndIgnoresTheUpdatesOfAdditionalSubstations() {
    groupStreamChange =
        stream ->
            stream.addAll(
                List.of(
                    createView(3, 9),
                    EventContent.createForUpdate(ClientId.ofSubstation(1), 10, 0)));
    assertThat(checkHistory().streamViews())
        .isEqualTo(new StreamViews(1, 10, Map.of(3L, new StreamViews.ReceivedView(77, 5, 10))));
  }

  @Test
  void excusesOnlyTheUpdatesInAGapBeyondTheRetention() {
    for (long id = 10; id < 60_000; id++) {
      putCall(id, Invocation.Kind.COMMAND_RESULT, id, CommandResult.Receipt.RECORDED.encode());
    }
    groupStreamChange =
        stream -> {
          stream.remove(200);
          stream.subList(1, 100).clear();
          stream.add(1, EventContent.NONE);
        };
    checkHistory(Kind.LOST_EVENT);
    assertThat(checker.listViolations().get(0).count()).isOne();
  }

  @Test
  void timesClaimFromTheCommandsScheduledTime() {
    putGrant(9);
    assertThat(checkHistory().claimLatency().computePercentiles().max()).isBetween(5.6, 5.61);
  }

  @Test
  void catchesGrantAfterTheExpiry() {
    putGrant(4 + LIFETIME_MICROS);
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesClaimRejectedBeforeTheExpiry() {
    putExpiredClaim(9);
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void timesExpiredClaimAsTheCommandsLifetime() {
    putExpiredClaim(11_000);
    assertThat(checkHistory().claimLatency().computePercentiles().max())
        .isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void judgesTheSameAfterSpoolingAndWritesOneLinePerEntry(@TempDir Path directory)
      throws IOException {
    HistorySpool spool = new HistorySpool(directory);
    calls.values().forEach(spool::append);
    deliveries.forEach(spool::append);
    spool.close();
    GroupHistory history = spool.readGroup(0, 0);
    assertThat(history.deliveries()).isEqualTo(deliveries);
    assertThat(history.calls()).usingRecursiveComparison().isEqualTo(List.copyOf(calls.values()));
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("history.jsonl"), 0)) {
      writer.writeGroup(history);
    }
    List<String> lines = Files.readAllLines(directory.resolve("history.jsonl"));
    assertThat(lines).hasSize(1 + calls.size() + deliveries.size());
    assertThat(Json.MAPPER.readTree(lines.get(4)).get("kind").asText()).isEqualTo("command");
  }

  @Test
  void countsCommandAsLateIfItsGrantIs() {
    putGrant(204);
    GroupSummary summary = checkHistory();
    assertThat(summary.commandLatency().computePercentiles().max()).isLessThan(1);
    assertThat(summary.lateCommandCount()).isOne();
    assertThat(summary.counts().late()).isOne();
  }

  @Test
  void acceptsEarlierDeadlineButNoLongerLifetime() {
    putCall(4, Invocation.Kind.COMMAND, POINT, new Command.Receipt(1, LIFETIME_MICROS).encode());
    checkHistory();
    putCall(
        4, Invocation.Kind.COMMAND, POINT, new Command.Receipt(1, 5 + LIFETIME_MICROS).encode());
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesCommandRejectedLongBeforeItsDeadline() {
    putFailure(
        9, Invocation.Kind.COMMAND, Call.Status.REJECTED, "command expired before its commit");
    checkHistory(Kind.WRONG_ANSWER);
  }

  @Test
  void expectsEveryAlarmAtEachFollower() {
    checker = createChecker("followers = 1");
    deliveries.add(createAlarm(ClientId.ofConsole(2), 1, 2));
    checkHistory(Kind.LOST_EVENT);
    assertThat(checker.listViolations().get(0).count()).isOne();
  }

  @Test
  void givesAvalancheDeadlineToAllButCommands() {
    checker =
        createChecker(
            "avalanche = [{at_s = 0, for_s = 1, alarms = 1}]\nexpect = {deadline_ms = 0.1, avalanche_deadline_ms = 100}");
    putGrant(20);
    GroupSummary summary = checkHistory();
    assertThat(summary.counts().late()).isOne();
    assertThat(summary.lateCommandCount()).isOne();
    assertThat(summary.avalancheLatency().getCount()).isEqualTo(3);
  }

  @Test
  void checksButDoesNotTimeMessagesThatAPartitionOverlaps() {
    checker =
        createChecker(
            "fault = [{kind = \"partition_clients\", at_s = 0.0035, for_s = 1, fraction = 1}]");
    GroupSummary summary = checkHistory();
    assertThat(summary.counts()).isEqualTo(new MessageCounts(2, 2, 0, 0, 0));
    assertThat(summary.untimedCount()).isEqualTo(2);
    deliveries.remove(createAlarm(CONSOLE, 2, 3));
    checkHistory(Kind.LOST_EVENT);
  }

  private static HistoryChecker createChecker(String extraText) {
    return new HistoryChecker(
        WorkloadReader.parse(
            "test",
            "duration_s = 60\ngroups = 1\nsubstations = 1\nconsoles = 2\nrate_per_s = 1\n"
                + extraText,
            WorkloadReader.Overrides.NONE));
  }

  private GroupSummary checkHistory(Kind... expectedKinds) {
    List<Delivery> all = Stream.concat(deliveries.stream(), createGroupStream().stream()).toList();
    GroupSummary summary =
        checker.checkGroup(new GroupHistory(0, List.copyOf(calls.values()), all));
    assertThat(checker.listViolations())
        .map(Violation::kind)
        .containsExactlyInAnyOrder(expectedKinds);
    return summary;
  }

  /** Returns the applied updates, changed by {@code groupStreamChange} and then numbered. */
  private List<Delivery> createGroupStream() {
    List<EventContent> stream = new ArrayList<>();
    calls.values().stream()
        .filter(call -> call.isApplied() && call.getKind().isStreamed())
        .sorted(Comparator.comparingLong(Call::logIndex))
        .forEach(
            call ->
                stream.add(
                    EventContent.createForUpdate(
                        call.invocation().client(),
                        call.logIndex(),
                        call.invocation().checksum())));
    groupStreamChange.accept(stream);
    return IntStream.range(0, stream.size())
        .mapToObj(index -> createGroupEvent(stream.get(index), index + 500L))
        .toList();
  }

  private static Delivery createGroupEvent(EventContent content, long sequence) {
    Delivery.Status status =
        content.equals(EventContent.NONE) ? Delivery.Status.GAP : Delivery.Status.ACCEPTED;
    return new Delivery(
        0,
        CONSOLE,
        StreamId.GROUP,
        status,
        sequence,
        sequence + 1,
        100_000_000,
        content.logIndex(),
        content);
  }

  private static EventContent createView(long number, long logIndex) {
    return new EventContent(EventContent.Kind.VIEW, 0, number, logIndex, 77);
  }

  private static Invocation createInvocation(long id, Invocation.Kind kind, long key) {
    ClientId client = kind == Invocation.Kind.COMMAND ? CONSOLE : SUBSTATION;
    int byteCount = RECORD_BYTES + RecordWrite.OVERHEAD_BYTES;
    return new Invocation(
        id, kind, client, 0, key, byteCount, (int) id, 0, id * 1000 - 100, id * 1000);
  }

  private void putCall(long id, Invocation.Kind kind, long key, byte[] result) {
    calls.put(
        id,
        new Call(
            0,
            createInvocation(id, kind, key),
            Call.Status.APPLIED,
            id * 1000 + 500,
            id,
            id,
            result));
  }

  @Test
  void acceptsOneStandingGrantFromTheCommandsEntry() {
    putStandingGrant(5, 4);
    assertThat(checkHistory().claimLatency().computePercentiles().max()).isLessThan(2);

    putGrant(20);
    checkHistory(Kind.DUPLICATED_MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "505, 4"})
  void rejectsStandingGrantThatIsLateOrFromAnotherEntry(long sentMillis, long logIndex) {
    putStandingGrant(sentMillis, logIndex);
    checkHistory(Kind.WRONG_ANSWER);
  }

  private void putStandingGrant(long sentMillis, long logIndex) {
    Invocation claim = createInvocation(sentMillis, Invocation.Kind.STANDING_GRANT, 1);
    byte[] grant =
        new CommandClaim.Receipt(CommandClaim.Status.GRANTED, 4, 4 + LIFETIME_MICROS).encode();
    calls.put(-1L, new Call(0, claim, Call.Status.APPLIED, sentMillis * 1000, logIndex, 4, grant));
  }

  private void putGrant(long id) {
    putCall(
        id,
        Invocation.Kind.COMMAND_CLAIM,
        1,
        new CommandClaim.Receipt(CommandClaim.Status.GRANTED, id, 4 + LIFETIME_MICROS).encode());
  }

  private void putExpiredClaim(long id) {
    byte[] reason =
        CommandClaim.Status.EXPIRED.getRejectionReason().getBytes(StandardCharsets.UTF_8);
    calls.put(
        id,
        new Call(
            0,
            createInvocation(id, Invocation.Kind.COMMAND_CLAIM, 1),
            Call.Status.REJECTED,
            id * 1000 + 1,
            0,
            0,
            reason));
  }

  private void moveCall(long id, long logIndex, long answeredMicros, byte[] result) {
    calls.put(
        id,
        new Call(
            0,
            calls.get(id).invocation(),
            Call.Status.APPLIED,
            answeredMicros,
            logIndex,
            logIndex,
            result));
  }

  private void putFailure(long id, Invocation.Kind kind, Call.Status status, String text) {
    calls.put(
        id,
        new Call(
            0,
            createInvocation(id, kind, POINT),
            status,
            id * 1000 + 1,
            0,
            0,
            text.getBytes(StandardCharsets.UTF_8)));
  }

  private void putListedPoint(int lastId, long version) {
    PointState state =
        new PointState(PointId.ofNumber(POINT), lastId, Quality.GOOD, 0, lastId, version);
    putCall(8, Invocation.Kind.LIST_POINTS, -1, GridResults.encodeList(List.of(state.encode())));
  }

  private static Delivery createAlarm(ClientId console, long sequence, int id) {
    EventContent content = new EventContent(EventContent.Kind.ALARM, 0, id, id, id);
    long receivedMicros = id * 1000L + (console.equals(CONSOLE) ? 400 : 1000);
    return new Delivery(
        0,
        console,
        StreamId.ROLE,
        Delivery.Status.ACCEPTED,
        sequence,
        sequence + 1,
        receivedMicros,
        id,
        content);
  }

  private static Delivery createCommand(Delivery.Status status, long receivedMicros) {
    EventContent content =
        status == Delivery.Status.GAP
            ? EventContent.NONE
            : new EventContent(EventContent.Kind.COMMAND, 0, 1, 4, 4);
    return new Delivery(0, SUBSTATION, StreamId.OUTBOX, status, 1, 2, receivedMicros, 4, content);
  }
}
