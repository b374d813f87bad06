package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.SUBSTATION;
import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway sends after an outage of the group in which its connection has ended. */
class GatewayOutageTest extends ScriptedGatewayFixture {
  private static final String UNCOMMITTED_ALARMS_PREFIX =
      "the gateway stops, and these alarms may not be committed: ";

  private GatewayProcess active;

  @BeforeEach
  void startGatewayWithPoints() throws Exception {
    outstation.interrogatedAsdus =
        List.of(createAsdu(1, 20, 7, "01"), createAsdu(1, 20, 500, "00"));
    active = startActiveGateway();
    waitUntil(outstation::isAcknowledged);
  }

  @Test
  void drainedReportsDoNotMakeOldPointsTopical() throws Exception {
    receivePulseDuringOutage(500);
    int eventCount = group.getGroupStream().size();
    active.failingUpdates = GatewayOutageTest::isRelease;
    active.uplink.isCut = false;
    waitUntil(() -> listAlarms().size() == 2);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
    assertThat(hasGoodValue(7, 1)).isFalse();
    assertThat(group.getGroupStream().stream().skip(eventCount))
        .noneMatch(GatewayLeaseState::extendsLease);
    assertThat(readLease().remainingMicros()).isEqualTo(GatewayLeaseState.DURATION_MICROS);
  }

  @Test
  void claimIsNotRepeatedAfterItsConnectionHasEnded() throws Exception {
    AtomicInteger claimCount = new AtomicInteger();
    active.failingUpdates =
        update -> !(update instanceof CommandClaim) || claimCount.incrementAndGet() > 0;
    issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> claimCount.get() > 0);
    outstation.closeConnection();
    waitUntilLogged("outstation 127.0.0.1:" + outstation.getPort() + ": ");
    Thread.sleep(500); // An attempt may have begun before the connection ended.
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    active.failingUpdates = GatewayOutageTest::isRelease;
    Thread.sleep(5 * GroupCalls.RETRY_DELAY_MILLIS);

    assertThat(hasGoodValue(7, 1)).isFalse();
  }

  /** The point 501 is neither stored nor interrogated, and its frames wait for a read. */
  @ParameterizedTest
  @ValueSource(ints = {500, 501})
  void replacedGatewayRaisesAlarmsThatOutstationDoesNotReplay(int address) throws Exception {
    outstation.buffersEvents = false;
    receivePulseDuringOutage(address);
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 20, address, "00"));
    waitUntilPublished();
    long version = readPoint(Integer.toString(address)).version();
    active.uplink.isCut = false;

    assertWithinTimeout("the pulse is raised", () -> listAlarms().size() == 2);
    assertThat(listAlarms()).containsExactly(address + "=1.0?", address + "=0.0?");
    assertThat(group.getAlarms())
        .map(alarm -> ((GridEvent.Alarm) alarm).update().quality())
        .allMatch(quality -> quality.hasFlag(Quality.Flag.NOT_TOPICAL));
    assertThat(hasGoodValue(address, 0)).isTrue();
    assertThat(readPoint(Integer.toString(address)).version()).isEqualTo(version);
  }

  /** After the probe, the gateway is its own successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedGatewayDoesNotRaiseReplayedAlarms(boolean hasStandby) throws Exception {
    receivePulseDuringOutage(500);
    if (hasStandby) {
      startActiveGateway();
    } else {
      probeLease();
    }
    active.uplink.isCut = false;
    waitUntil(() -> listAlarms().size() >= 2);
    waitUntilLogged("the lease was replaced");
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  @Test
  void stopRaisesAlarmsWithoutWaitingForSuccessor() throws Exception {
    receivePulseDuringOutage(501);
    outstation.close();
    probeLease();
    AtomicInteger attemptCount = new AtomicInteger();
    active.failingUpdates =
        update -> update instanceof LateAlarm && attemptCount.incrementAndGet() <= 2;
    active.uplink.isCut = false;
    waitUntilLogged("the lease was replaced");
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("501=1.0?", "501=0.0?");
  }

  /** The causes are cyclic, background scan and interrogated. The value overtakes its report. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void replacedGatewayRaisesAlarmsOfPolledValues(int cause) throws Exception {
    outstation.buffersEvents = false;
    receiveEventsDuringOutage(
        createAsdu(1, cause, 500, "01"),
        createAsdu(30, 3, 500, "01" + createTimeTag(0)),
        createAsdu(1, cause, 500, "00"));
    startActiveGateway();
    active.uplink.isCut = false;

    assertWithinTimeout("the pulse is raised", () -> listAlarms().size() == 2);
    assertThat(listAlarms()).containsExactly("500=1.0?", "500=0.0?");
    assertThat(hasGoodValue(500, 0)).isTrue();
  }

  @Test
  void replacedGatewayInfersNoAlarmFromChangeThatSuccessorHasStored() throws Exception {
    replaceGatewayThatAwaitsStoredValue(
        createAsdu(30, 3, 501, "01" + createTimeTag(0)), createAsdu(1, 20, 501, "00"));

    assertThat(listAlarms()).containsExactly("501=1.0", "502=1.0?");
  }

  @Test
  @ExpectedFailure("successor-baseline-invents-alarm")
  void replacedGatewayInfersNoAlarmFromFirstValueThatSuccessorHasStored() throws Exception {
    replaceGatewayThatAwaitsStoredValue(createAsdu(1, 20, 501, "01"), createAsdu(1, 20, 501, "00"));

    assertThat(listAlarms()).containsExactly("502=1.0?");
  }

  /** The report is dropped as a repeat of the inferred alarm, which must therefore be raised. */
  @Test
  void replacedGatewayRaisesInferredAlarmThatReportConfirms() throws Exception {
    replaceGatewayThatAwaitsStoredValue(
        createAsdu(30, 3, 501, "01" + createTimeTag(100)),
        createAsdu(1, 20, 501, "00"),
        createAsdu(1, 3, 501, "00"));

    assertThat(listAlarms()).containsExactly("501=1.0", "501=0.0?", "502=1.0?");
  }

  @Test
  void replacedGatewayInfersAlarmIfSuccessorHasRaisedNone() throws Exception {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(501), 0));
    replaceGatewayThatAwaitsStoredValue(createAsdu(1, 20, 501, "00"), createAsdu(1, 20, 501, "01"));

    assertThat(listAlarms()).containsExactly("501=1.0?", "502=1.0?");
  }

  @Test
  @ExpectedFailure("replaced-gateway-invents-alarm")
  void replacedGatewayInfersAlarmIfSuccessorHasRaisedOneAtAnotherPoint() throws Exception {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(501), 0));
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 501, "00"));
    replaceGatewayThatAwaitsStoredValue(createAsdu(1, 3, 503, "01"), createAsdu(1, 20, 501, "01"));

    assertThat(listAlarms()).containsExactly("503=1.0", "501=1.0?", "502=1.0?");
  }

  /** The outstation has sent only the first change to the successor. */
  @Test
  void committedFingerprintExcludesOneOfTwoEqualReports() throws Exception {
    outstation.buffersEvents = false;
    String trip = createAsdu(30, 3, 500, "01" + createTimeTag(0));
    receiveEventsDuringOutage(trip, createAsdu(30, 3, 500, "00" + createTimeTag(0)), trip);
    startActiveGateway();
    outstation.sendEvents(trip);
    waitUntilPublished();
    active.uplink.isCut = false;
    waitUntilLogged("the lease was replaced");
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0?", "500=1.0?");
  }

  @Test
  void reportWithTimeTagOfPrecedingNewReportIsNotDroppedAsReplay() throws Exception {
    String trip = createAsdu(30, 3, 501, "01" + createTimeTag(0));
    String reset = createAsdu(30, 3, 501, "00" + createTimeTag(0));
    outstation.sendEvents(trip);
    waitUntil(outstation::isAcknowledged);
    active.gateway.close();
    outstation.sendEvents(reset, trip, reset);
    startActiveGateway();

    assertThat(listAlarms()).containsExactly("501=1.0", "501=0.0", "501=1.0?", "501=0.0");
  }

  @Test
  void stopRaisesLateAlarmsUntilItsDeadline() throws Exception {
    AtomicLong recoveryNanos = new AtomicLong(Long.MAX_VALUE);
    replaceLeaseWithFailingLateAlarms(() -> BootClock.getNanos() < recoveryNanos.get());
    recoveryNanos.set(BootClock.getNanos() + TimeUnit.SECONDS.toNanos(2));
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("501=1.0?", "501=0.0?");
    assertThat(countLogLines(UNCOMMITTED_ALARMS_PREFIX)).isZero();
  }

  @Test
  void stopLogsLateAlarmsThatRemainAtItsDeadline() throws Exception {
    replaceLeaseWithFailingLateAlarms(() -> true);
    active.gateway.close();

    assertThat(logLines).contains(UNCOMMITTED_ALARMS_PREFIX + "501=1.0 501=0.0");
  }

  @Test
  void stopDuringOutageLogsUncommittedAlarms() throws Exception {
    receivePulseDuringOutage(500);
    active.gateway.close();

    assertWithinTimeout(
        "the alarms are logged",
        () -> logLines.contains(UNCOMMITTED_ALARMS_PREFIX + "500=1.0 500=0.0"));
  }

  @Test
  @ExpectedFailure("stop-drops-late-alarms")
  void stopDuringOutageLosesNoAlarm() throws Exception {
    outstation.buffersEvents = false;
    receivePulseDuringOutage(500);
    active.gateway.close();
    startActiveGateway();

    assertThat(listAlarms()).hasSize(2);
  }

  @Test
  void claimsOfExpiredCommandsDoNotMakeOldPointsTopical() throws Exception {
    long leaseId = readLease().leaseId();
    receivePulseDuringOutage(500);
    active.failingUpdates = GatewayOutageTest::isRelease;
    active.uplink.isCut = false;
    waitUntil(() -> listAlarms().size() == 2);
    long number =
        issueCommand(
            new Command(3, PointId.ofNumber(1), Action.DIRECT_OPERATE, Command.Type.SINGLE, 1));
    GridEvent.CommandIssued issued =
        group.answerQuery(SUBSTATION, new GridQuery.ReadCommand(3, number)).orElseThrow().issued();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    ExpiredCommands commands = new ExpiredCommands(new GroupCalls(active, logLines::add));
    commands.recordClaim(
        new CommandClaim.Receipt(CommandClaim.Status.EXPIRED, issued.expiryMicros(), 0));
    commands.completeCommands(Stream.of(issued), leaseId);

    assertThat(commands.takeCompletion(issued)).isTrue();
    assertThat(readLease().leaseId()).isEqualTo(leaseId);
    assertThat(hasGoodValue(7, 1)).isFalse();
  }

  @Test
  @ExpectedFailure("delayed-message-revives-stale-points")
  void renewalThatArrivesAfterEndOfConnectionDoesNotMakeOldPointsTopical() throws Exception {
    List<GridUpdate<?>> delayedUpdates = new CopyOnWriteArrayList<>();
    active.failingUpdates = delayedUpdates::add;
    waitUntil(() -> !outstation.isConnected());
    group.advanceTime(GatewayLeaseState.TOPICAL_DURATION_MICROS);
    group.applyUpdate(SUBSTATION, delayedUpdates.get(0));

    assertThat(hasGoodValue(7, 1)).isFalse();
  }

  /** A report of the point 502 follows {@code asdus}, so that there is always a late alarm. */
  private void replaceGatewayThatAwaitsStoredValue(String successorAsdu, String... asdus)
      throws Exception {
    outstation.buffersEvents = false;
    receiveEventsDuringOutage(
        Stream.concat(Stream.of(asdus), Stream.of(createAsdu(1, 3, 502, "01")))
            .toArray(String[]::new));
    // The group's clock was advanced, but the gateway's own lease timer runs in real time.
    TimeUnit.MICROSECONDS.sleep(GatewayLeaseState.PROBE_TIMEOUT_MICROS);
    startActiveGateway();
    outstation.sendEvents(successorAsdu);
    waitUntilPublished();
    active.uplink.isCut = false;
    waitUntilLogged("the lease was replaced");
    active.gateway.close();
  }

  private void replaceLeaseWithFailingLateAlarms(BooleanSupplier isFailing) throws Exception {
    receivePulseDuringOutage(501);
    outstation.close();
    probeLease();
    active.failingUpdates = update -> update instanceof LateAlarm && isFailing.getAsBoolean();
    active.uplink.isCut = false;
    waitUntilLogged("the lease was replaced");
  }

  private void receivePulseDuringOutage(int address) throws Exception {
    receiveEventsDuringOutage(
        createAsdu(30, 3, address, "01" + createTimeTag(0)),
        createAsdu(30, 3, address, "00" + createTimeTag(100)));
  }

  /** Returns when the connection has ended and the lease has expired. */
  private void receiveEventsDuringOutage(String... asdus) throws Exception {
    active.uplink.timeoutMillis = 500;
    active.uplink.isCut = true;
    outstation.sendEvents(asdus);
    waitUntil(() -> !outstation.isConnected());
    waitUntilLogged("retrying a call");
    active.uplink.timeoutMillis = 60_000;
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
  }

  private void probeLease() {
    group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, 1, 0));
  }

  private static boolean isRelease(GridUpdate<?> update) {
    return update instanceof GatewayLeaseUpdate lease
        && lease.action() == GatewayLeaseUpdate.Action.RELEASE;
  }
}
