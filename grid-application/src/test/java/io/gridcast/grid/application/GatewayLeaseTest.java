package io.gridcast.grid.application;

import static io.gridcast.grid.message.GatewayLeaseState.DURATION_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayLeaseUpdate.Action;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewayLeaseTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final Quality NOT_TOPICAL = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
  private static final long HOLDER = 11;
  private static final long STANDBY = 22;

  private final InMemoryGroup group = new InMemoryGroup();
  private final Map<Long, TestConnection> connections = new HashMap<>();

  @BeforeEach
  void acquireLease() {
    updateLease(Action.ACQUIRE, HOLDER);
    publishPoint(1, HOLDER);
  }

  @Test
  void outageOfUnknownLengthEndsLease() {
    group.epochMicros = group.advanceTime(1);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL);
  }

  @Test
  void onlyTheGatewaysPointsAreNotTopicalAfterExpiry() {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(2), 1));
    group.advanceTime(4_000_000 - 1);
    assertThat(readQualities()).containsExactly(Quality.GOOD, Quality.GOOD);
    group.advanceTime(1);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL, Quality.GOOD);
    updateLease(Action.RENEW, HOLDER);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL, Quality.GOOD);
    connections.get(HOLDER).appendHeartbeats(1);
    assertThat(readQualities()).containsExactly(Quality.GOOD, Quality.GOOD);
  }

  @Test
  void leaseHasATimerAlthoughAnEarlierTimersCallWasRejected() {
    updateLease(Action.RELEASE, HOLDER);
    group.rejectDueTimers();
    group.advanceTime(60_000_000);

    long remainingMicros = updateLease(Action.ACQUIRE, STANDBY).remainingMicros();

    assertThat(group.hasTimerDueBy(group.advanceTime(remainingMicros))).isTrue();
  }

  @Test
  void successorMakesOnlyThePointsThatItPublishesTopical() {
    publishPoint(2, HOLDER);
    group.advanceTime(45_000_000);
    updateLease(Action.ACQUIRE, STANDBY);
    publishPoint(2, STANDBY);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL, Quality.GOOD);
  }

  @Test
  void unansweredProbeEndsLeaseAndSuccessorFencesHolder() {
    group.advanceTime(updateLease(Action.PROBE, STANDBY).remainingMicros() - 1);
    assertThat(group.getOutbox(SUBSTATION)).containsExactly(new GridEvent.GatewayNotice());
    updateLease(Action.RENEW, HOLDER);
    group.advanceTime(1);
    assertThatThrownBy(() -> updateLease(Action.ACQUIRE, STANDBY)).hasMessageContaining("active");

    updateLease(Action.PROBE, STANDBY);
    group.advanceTime(3_000_000);
    updateLease(Action.ACQUIRE, STANDBY);
    assertThat(publishPoint(1, HOLDER)).isFalse();
    assertThat(readQualities()).containsExactly(NOT_TOPICAL);
    for (Action action : List.of(Action.RENEW, Action.RELEASE)) {
      assertThatThrownBy(() -> updateLease(action, HOLDER)).hasMessageContaining("replaced");
    }
  }

  @Test
  void releaseSendsNoticeOnlyIfThereIsStandby() {
    updateLease(Action.RELEASE, HOLDER);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL);
    assertThat(group.getOutbox(SUBSTATION)).isEmpty();

    updateLease(Action.ACQUIRE, HOLDER + 1);
    updateLease(Action.PROBE, STANDBY);
    updateLease(Action.RELEASE, HOLDER + 1);
    assertThat(group.getOutbox(SUBSTATION)).hasSize(2);
  }

  @Test
  void refusesClaimOfStandbyBeforeAndAfterGrant() {
    group.applyUpdate(
        CONSOLE,
        new Command(3, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1));
    long expiryMicros = group.getCommand(SUBSTATION, 1).expiryMicros();
    CommandClaim standbyClaim = new CommandClaim(1, STANDBY, expiryMicros);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, standbyClaim))
        .hasMessageContaining("active");
    assertThat(group.applyUpdate(SUBSTATION, new CommandClaim(1, HOLDER, expiryMicros)).status())
        .isEqualTo(CommandClaim.Status.GRANTED);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, standbyClaim))
        .hasMessageContaining("active");
  }

  @Test
  void refusesAcquisitionUntilLeaseExpires() {
    group.advanceTime(DURATION_MICROS - 1);
    assertThatThrownBy(() -> updateLease(Action.ACQUIRE, STANDBY)).hasMessageContaining("active");
    group.advanceTime(1);
    assertThat(updateLease(Action.ACQUIRE, STANDBY).leaseId()).isEqualTo(STANDBY);
  }

  @Test
  void refusesClaimOfReplacedGatewayWhileLeaseIsVacant() {
    group.advanceTime(DURATION_MICROS);
    updateLease(Action.ACQUIRE, STANDBY);
    updateLease(Action.RELEASE, STANDBY);
    assertThatThrownBy(() -> claimNewCommand(HOLDER)).hasMessageContaining("replaced");
  }

  @Test
  void claimExtendsProbedLease() {
    group.advanceTime(updateLease(Action.PROBE, STANDBY).remainingMicros() - 1);
    claimNewCommand(HOLDER);
    group.advanceTime(1);
    assertThatThrownBy(() -> updateLease(Action.ACQUIRE, STANDBY)).hasMessageContaining("active");
  }

  @Test
  void refusesClaimWithoutLeaseWhileHolderCanRenew() {
    assertThatThrownBy(() -> claimNewCommand(GatewayLeaseState.NO_LEASE_ID))
        .hasMessageContaining("active");
    group.advanceTime(DURATION_MICROS);
    assertThatThrownBy(() -> updateLease(Action.RENEW, HOLDER)).hasMessageContaining("expired");
    assertThat(claimNewCommand(GatewayLeaseState.NO_LEASE_ID))
        .isEqualTo(CommandClaim.Status.GRANTED);
    assertThatThrownBy(() -> updateLease(Action.RENEW, HOLDER)).hasMessageContaining("replaced");
  }

  @Test
  void probeShortensLeaseWithFullOutbox() {
    group.outboxCapacity = 0;
    assertThat(updateLease(Action.PROBE, STANDBY).remainingMicros()).isEqualTo(3_000_000);
  }

  @Test
  void repeatedAcquisitionOpensNoSecondConnection() {
    assertThat(updateLease(Action.ACQUIRE, HOLDER).connectionId()).isEqualTo(1);
    updateLease(Action.RELEASE, HOLDER);
    assertThatThrownBy(() -> updateLease(Action.ACQUIRE, HOLDER)).hasMessageContaining("released");
    assertThat(updateLease(Action.ACQUIRE, STANDBY).connectionId()).isEqualTo(2);
  }

  private CommandClaim.Status claimNewCommand(long leaseId) {
    Command command =
        new Command(3, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    Command.Receipt issued = group.applyUpdate(CONSOLE, command);
    CommandClaim claim = new CommandClaim(issued.commandNumber(), leaseId, issued.expiryMicros());
    return group.applyUpdate(SUBSTATION, claim).status();
  }

  private GatewayLeaseState updateLease(Action action, long leaseId) {
    GatewayLeaseState state =
        group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(action, leaseId));
    if (action == Action.ACQUIRE) {
      connections.putIfAbsent(leaseId, new TestConnection(group, SUBSTATION, state));
    }
    return state;
  }

  private boolean publishPoint(int address, long leaseId) {
    PointUpdate object = new PointUpdate(PointId.ofNumber(address), SwitchState.ON);
    TestConnection connection = connections.get(leaseId);
    return connection
        .appendRecords(
            connection.createHeartbeat(),
            new ConnectionRecord.Values(Evidence.INTERROGATION, false, List.of(object)))
        .isCurrent();
  }

  private List<Quality> readQualities() {
    List<PointState> states = group.answerQuery(CONSOLE, new GridQuery.ListPoints(3, null));
    for (PointState state : states) {
      assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadPoint(3, state.point())))
          .contains(state);
    }
    return states.stream().map(PointState::quality).toList();
  }
}
