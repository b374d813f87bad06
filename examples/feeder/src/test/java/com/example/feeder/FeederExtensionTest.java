package com.example.feeder;

import static com.example.feeder.FeederExtension.BREAKER;
import static com.example.feeder.FeederExtension.DISCONNECTOR;
import static com.example.feeder.FeederExtension.FAULT_SIGNAL;
import static com.example.feeder.FeederExtension.UPSTREAM_BREAKER;
import static io.gridcast.grid.message.SwitchState.OFF;
import static io.gridcast.grid.message.SwitchState.ON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.grid.message.TagSet;
import io.gridcast.protocol.StreamId;
import io.gridcast.testkit.TestGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeederExtensionTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(7);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final TestGroup group = TestGroup.createWithExtension(new FeederExtension());

  @BeforeEach
  void closeSwitches() {
    List.of(UPSTREAM_BREAKER, BREAKER, DISCONNECTOR).forEach(target -> reportPosition(target, ON));
  }

  @Test
  void disconnectorMovesOnlyWhileTheBreakerStaysOpen() {
    assertRefused("not known to be open", DISCONNECTOR.createCommand(7, OFF));
    reportPosition(BREAKER, OFF);
    group.submitUpdate(CONSOLE, BREAKER.createCommand(7, ON));
    assertRefused("may be closing", DISCONNECTOR.createCommand(7, OFF));

    group.advanceTime(Duration.ofMillis(Command.DEFAULT_LIFETIME_MILLIS));
    group.submitUpdate(CONSOLE, DISCONNECTOR.createCommand(7, OFF));
    assertRefused("may be moving", BREAKER.createCommand(7, ON));
  }

  @Test
  void faultIsIsolatedAndLockedOutUntilAReset() {
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    reportPosition(BREAKER, OFF);
    assertEquals(List.of(DISCONNECTOR.control()), takeCommandedPoints());
    reportPosition(DISCONNECTOR, OFF);
    group.advanceTime(Duration.ofMinutes(1));
    assertEquals(List.of(), takeCommandedPoints());
    assertEquals("isolated", readStatus());
    assertRefused("locked out", BREAKER.createCommand(7, ON));

    reportFault(0);
    group.submitUpdate(CONSOLE, "reset 7".getBytes(UTF_8));
    assertEquals(3, group.submitUpdate(CONSOLE, BREAKER.createCommand(7, ON)).commandNumber());
  }

  @Test
  void statusOfAnotherGroupsFeederIsRefused() {
    StateReader emptyGroup =
        new StateReader() {
          @Override
          public byte[] get(byte[] key) {
            return null;
          }

          @Override
          public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
            return List.of();
          }

          @Override
          public Enrollment getEnrollment(ClientId client) {
            return Enrollment.UNKNOWN;
          }
        };
    StateMachine application = new ExtendedGridStateMachine.VerifiedPart();
    Message query = new Message(CONSOLE, 1, 1, "status 7".getBytes(UTF_8));

    RejectedMessageException refusal =
        assertThrows(
            RejectedMessageException.class, () -> application.answerQuery(query, emptyGroup));

    assertTrue(refusal.getMessage().contains("another group"), refusal.getMessage());
  }

  @Test
  void upstreamBreakerOpensAtTheTimeout() {
    reportFault(1);
    group.advanceTime(Duration.ofMillis(4999));
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    group.advanceTime(Duration.ofMillis(1));
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerWaitsWhileTheBreakerIsReportedOpenButNotTopical() {
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    reportOpenBreakerAsNotTopical();

    group.advanceTime(Duration.ofSeconds(6));
    assertEquals(List.of(), takeCommandedPoints());

    reportPosition(BREAKER, ON);
    group.advanceTime(Duration.ofSeconds(6));
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void positionThatIsNotTopicalSinceBeforeTheFaultDoesNotDelayTheUpstreamBreaker() {
    reportOpenBreakerAsNotTopical();
    group.advanceTime(Duration.ofSeconds(1));
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());

    group.advanceTime(Duration.ofSeconds(5));
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerOpensIfTheBreakersReportsStayNotTopical() {
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    for (int second = 0; second < 60; second++) {
      assertEquals(List.of(), takeCommandedPoints());
      reportOpenBreakerAsNotTopical();
      group.advanceTime(Duration.ofSeconds(1));
    }
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerWaitsForTheNextGatewaysPosition() {
    loseGatewayAfterFault(30);

    reportPosition(BREAKER, OFF);
    group.advanceTime(Duration.ofMinutes(2));
    assertEquals(List.of(DISCONNECTOR.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerOpensIfTheNextGatewayFindsTheBreakerClosed() {
    loseGatewayAfterFault(30);

    reportPosition(BREAKER, ON);
    group.advanceTime(Duration.ofSeconds(5));
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void isolationContinuesIfThePositionBecomesTopicalWithoutAnUpdate() {
    GatewayLeaseState lease = loseGatewayAfterFault(8);
    List<PointUpdate> position = List.of(new PointUpdate(BREAKER.position(), OFF));
    appendRecord(lease, 2, new ConnectionRecord.Values(Evidence.INTERROGATION, false, position));
    assertEquals(List.of(), takeCommandedPoints());
    appendRecord(lease, 3, new ConnectionRecord.Heartbeat(group.getTimeMicros()));

    group.advanceTime(Duration.ofSeconds(2));
    assertEquals(List.of(DISCONNECTOR.control()), takeCommandedPoints());
  }

  @Test
  void upstreamCommandIsRefusedIfTheBreakerOpensBeforeItsClaim() {
    GridEvent.CommandIssued upstream = issueUpstreamCommand();
    reportOpenBreakerAsNotTopical();
    assertEquals(CommandClaim.Status.COMPLETED, claimCommand(upstream));

    reportPosition(BREAKER, OFF);
    advanceSeconds(70);
    assertEquals(List.of(DISCONNECTOR.control()), takeCommandedPoints());
  }

  @Test
  void upstreamCommandIsRepeatedIfItsClaimPrecedesTheNextGatewaysPosition() {
    GatewayLeaseState lease = connectGatewayWithFault();
    advanceSeconds(3);
    appendRecord(lease, 2, new ConnectionRecord.Heartbeat(group.getTimeMicros()));
    takeCommands();
    advanceSeconds(2);
    GridEvent.CommandIssued upstream = takeCommands().get(0);
    assertEquals(UPSTREAM_BREAKER.control(), upstream.command().point());
    advanceSeconds(4);
    assertEquals(CommandClaim.Status.COMPLETED, claimCommand(upstream));

    reportPosition(BREAKER, ON);
    advanceSeconds(1);
    upstream = takeCommands().get(0);
    assertEquals(UPSTREAM_BREAKER.control(), upstream.command().point());
    assertEquals(CommandClaim.Status.GRANTED, claimCommand(upstream));
  }

  @Test
  void upstreamBreakerWaitsIfAnInterrogationGivesTheFaultSignalFirst() {
    GatewayLeaseState lease = connectGateway(List.of(new PointUpdate(BREAKER.position(), ON)));
    appendRecord(lease, 1, new ConnectionRecord.Heartbeat(group.getTimeMicros()));
    reportFault(1); // It stays topical, like a signal that the next gateway has interrogated.
    advanceSeconds(15);
    assertEquals(List.of(BREAKER.control(), BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerOpensIfTheGatewayReturnsAfterTheLastRetry() {
    loseGatewayAfterFault(59);
    advanceSeconds(1);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
    advanceSeconds(60);
    assertEquals(List.of(), takeCommandedPoints());

    reportPosition(BREAKER, ON);
    advanceSeconds(5);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamBreakerOpensIfALateGatewayReportsAPositionThatStaysNotTopical() {
    loseGatewayAfterFault(59);
    advanceSeconds(1);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
    advanceSeconds(60);

    reportOpenBreakerAsNotTopical();
    advanceSeconds(59);
    assertEquals(List.of(), takeCommandedPoints());
    advanceSeconds(1);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void upstreamCommandIsGrantedAfterTheLastRetry() {
    loseGatewayAfterFault(59);
    advanceSeconds(9);
    assertEquals(CommandClaim.Status.GRANTED, claimCommand(takeCommands().get(0)));
  }

  @Test
  void upstreamCommandThatTheOutstationRefusesIsNotRepeated() {
    GridEvent.CommandIssued upstream = issueUpstreamCommand();
    assertEquals(CommandClaim.Status.GRANTED, claimCommand(upstream));
    group.submitUpdate(SUBSTATION, new CommandResult(upstream, CommandResult.Status.FAILED, ""));
    advanceSeconds(30);
    assertEquals(List.of(), takeCommandedPoints());
  }

  @Test
  void cancelledUpstreamCommandIsNotRepeatedAfterItsClaim() {
    GridEvent.CommandIssued upstream = issueUpstreamCommand();
    reportOpenBreakerAsNotTopical();
    group.submitUpdate(CONSOLE, new CommandCancellation(upstream, "alice"));
    assertEquals(CommandClaim.Status.COMPLETED, claimCommand(upstream));

    reportPosition(BREAKER, ON);
    advanceSeconds(70);
    assertEquals(List.of(), takeCommandedPoints());
  }

  @Test
  void cancelledUpstreamCommandIsNotRepeatedWithoutAClaim() {
    assertCancellationIsFinal(1000);
  }

  @Test
  void upstreamCommandThatIsCancelledAfterTheLastTimeoutIsNotRepeated() {
    assertCancellationIsFinal(9000);
  }

  @Test
  void upstreamCommandThatIsCancelledJustBeforeItsExpiryIsNotRepeated() {
    assertCancellationIsFinal(9900);
  }

  @Test
  void breakerThatIsClosedAgainAfterTheFaultHasNotFailed() {
    loseGatewayAfterFault(59);
    advanceSeconds(1);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
    advanceSeconds(15);

    reportOpenBreakerAsNotTopical();
    reportFault(0);
    reportPosition(BREAKER, ON);
    advanceSeconds(70);
    assertEquals(List.of(), takeCommandedPoints());
    assertRefused("locked out", BREAKER.createCommand(7, ON));

    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    reportFault(0);
    advanceSeconds(5);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void lateGatewayGetsNoCommandForTheBreaker() {
    loseGatewayAfterFault(59);
    advanceSeconds(1);
    assertEquals(List.of(UPSTREAM_BREAKER.control()), takeCommandedPoints());
    advanceSeconds(15);

    Quality notTopical = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
    group.submitUpdate(SUBSTATION, new PointUpdate(BREAKER.position(), ON).withQuality(notTopical));
    advanceSeconds(10);
    assertEquals(List.of(), takeCommandedPoints());
  }

  @Test
  void lockoutDoesNotCoverTheUpstreamBreaker() {
    reportFault(1);
    assertEquals(
        2, group.submitUpdate(CONSOLE, UPSTREAM_BREAKER.createCommand(7, ON)).commandNumber());
    assertEquals(
        3, group.submitUpdate(CONSOLE, UPSTREAM_BREAKER.createCommand(7, OFF)).commandNumber());
  }

  @Test
  void tagStopsTheExtensionsCommand() {
    group.submitUpdate(CONSOLE, new TagSet(7, BREAKER.control(), "crew on site", "alice"));
    reportFault(1);
    assertEquals(List.of(), takeCommandedPoints());
    assertTrue(readStatus().matches("opening_breaker; .*crew on site.*"), readStatus());
  }

  @Test
  void faultOpensABreakerWhosePositionHasNoType() {
    group.submitUpdate(SUBSTATION, new PointUpdate(BREAKER.position(), 1));
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
  }

  @Test
  void faultPulseCountsBeforeTheGatewaysConnectionHasSettled() {
    GatewayLeaseState lease = connectGateway(List.of());
    List<PointUpdate> pulse =
        Stream.of(1, 0)
            .map(value -> new PointUpdate(FAULT_SIGNAL, value).withType(PointType.SINGLE))
            .toList();

    // Both values are in one record, so the stored signal is 0 before and after the update.
    appendRecord(lease, 0, new ConnectionRecord.Values(Evidence.REPORT, false, pulse));

    assertRefused("locked out", BREAKER.createCommand(7, ON));
    group.advanceTime(Duration.ofSeconds(6));
    assertEquals(List.of(), takeCommandedPoints());
    assertEquals("fault_unconfirmed", readStatus());

    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
  }

  private GridEvent.CommandIssued issueUpstreamCommand() {
    reportFault(1);
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    advanceSeconds(5);
    return takeCommands().get(0);
  }

  private void assertCancellationIsFinal(int delayMillis) {
    GridEvent.CommandIssued upstream = issueUpstreamCommand();
    advanceSeconds(delayMillis / 1000);
    group.advanceTime(Duration.ofMillis(delayMillis % 1000));
    group.submitUpdate(CONSOLE, new CommandCancellation(upstream, "alice"));
    for (int step = 0; step < 200; step++) {
      group.advanceTime(Duration.ofMillis(100));
    }
    assertEquals(List.of(), takeCommandedPoints());
  }

  private CommandClaim.Status claimCommand(GridEvent.CommandIssued issued) {
    return group.submitUpdate(SUBSTATION, new CommandClaim(issued)).status();
  }

  private void advanceSeconds(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      group.advanceTime(Duration.ofSeconds(1));
    }
  }

  private GatewayLeaseState connectGatewayWithFault() {
    return connectGateway(
        List.of(
            new PointUpdate(BREAKER.position(), ON),
            new PointUpdate(FAULT_SIGNAL, 1).withType(PointType.SINGLE)));
  }

  private GatewayLeaseState loseGatewayAfterFault(int durationSeconds) {
    GatewayLeaseState lease = connectGatewayWithFault();
    assertEquals(List.of(BREAKER.control()), takeCommandedPoints());
    for (int second = 1; second <= durationSeconds; second++) {
      group.advanceTime(Duration.ofSeconds(1));
      // The repeated command starts a standby's takeover.
      assertEquals(second == 5 ? List.of(BREAKER.control()) : List.of(), takeCommandedPoints());
    }
    return lease;
  }

  private GatewayLeaseState connectGateway(List<PointUpdate> values) {
    GatewayLeaseState lease =
        group.submitUpdate(
            SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 1));
    for (int index = 0; index < values.size(); index++) {
      appendRecord(
          lease,
          index,
          new ConnectionRecord.Values(Evidence.INTERROGATION, false, List.of(values.get(index))));
    }
    return lease;
  }

  private void appendRecord(GatewayLeaseState lease, int index, ConnectionRecord record) {
    group.submitUpdate(
        SUBSTATION,
        new ConnectionAppend(lease.leaseId(), lease.connectionId(), index, index, List.of(record)));
  }

  private void reportPosition(FeederExtension.Switch target, SwitchState state) {
    group.submitUpdate(SUBSTATION, new PointUpdate(target.position(), state));
  }

  private void reportOpenBreakerAsNotTopical() {
    Quality notTopical = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
    group.submitUpdate(
        SUBSTATION, new PointUpdate(BREAKER.position(), OFF).withQuality(notTopical));
  }

  private void reportFault(int value) {
    group.submitUpdate(SUBSTATION, new PointUpdate(FAULT_SIGNAL, value).withType(PointType.SINGLE));
  }

  private String readStatus() {
    return new String(group.submitQuery(CONSOLE, "status 7".getBytes(UTF_8)), UTF_8);
  }

  private List<PointId> takeCommandedPoints() {
    return takeCommands().stream().map(issued -> issued.command().point()).toList();
  }

  private List<GridEvent.CommandIssued> takeCommands() {
    return group.takeEvents(SUBSTATION, StreamId.OUTBOX).stream()
        .map(event -> (GridEvent.CommandIssued) GridEvent.decode(event.payload()))
        .toList();
  }

  private void assertRefused(String expectedReason, Command command) {
    String reason =
        assertThrows(RejectedMessageException.class, () -> group.submitUpdate(CONSOLE, command))
            .getMessage();
    assertTrue(reason.contains(expectedReason), reason);
  }
}
