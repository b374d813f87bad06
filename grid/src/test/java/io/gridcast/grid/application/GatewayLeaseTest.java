package io.gridcast.grid.application;

import static io.gridcast.grid.message.GatewayLeaseState.DURATION_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayLeaseUpdate.Action;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewayLeaseTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final Quality NOT_TOPICAL = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
  private static final long HOLDER = 11;
  private static final long STANDBY = 22;

  private final InMemoryGroup group = new InMemoryGroup();

  @BeforeEach
  void acquireLease() {
    updateLease(Action.ACQUIRE, HOLDER);
    publishPoint(1, new GatewayOrigin(HOLDER));
  }

  @Test
  void outageOfUnknownLengthEndsLease() {
    group.epochMicros = group.advanceTime(1);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL);
  }

  @Test
  void onlyTheGatewaysPointsAreNotTopicalAfterExpiry() {
    publishPoint(2, null);
    group.advanceTime(4_000_000 - 1);
    assertThat(readQualities()).containsExactly(Quality.GOOD, Quality.GOOD);
    group.advanceTime(1);
    assertThat(readQualities()).containsExactly(NOT_TOPICAL, Quality.GOOD);
    group.advanceTime(DURATION_MICROS);
    updateLease(Action.RENEW, HOLDER);
    assertThat(readQualities()).containsExactly(Quality.GOOD, Quality.GOOD);
  }

  @Test
  void successorMakesOnlyThePointsThatItPublishesTopical() {
    publishPoint(2, new GatewayOrigin(HOLDER));
    group.advanceTime(45_000_000);
    updateLease(Action.ACQUIRE, STANDBY);
    publishPoint(2, new GatewayOrigin(STANDBY));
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
    assertThatThrownBy(() -> publishPoint(1, new GatewayOrigin(HOLDER)))
        .hasMessageContaining("replaced");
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
    assertThatThrownBy(() -> claimNewCommand(GatewayLeaseState.NO_LEASE_ID))
        .hasMessageContaining("renewed");

    updateLease(Action.PROBE, STANDBY);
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
  void invalidatesOnlyUnchangedPointOfEndedLease() {
    PointUpdate invalidation =
        new PointUpdate(PointId.ofNumber(1), 1)
            .withQuality(NOT_TOPICAL)
            .withOrigin(GatewayOrigin.INVALIDATION);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, invalidation))
        .hasMessageContaining("ended");
    publishPoint(2, new GatewayOrigin(HOLDER));
    publishPoint(3, null);
    updateLease(Action.RELEASE, HOLDER);
    updateLease(Action.ACQUIRE, STANDBY);
    publishPoint(2, new GatewayOrigin(STANDBY));
    GridQuery.ListStalePoints query = new GridQuery.ListStalePoints(3, null);
    assertThat(group.answerQuery(SUBSTATION, query).readings()).hasSize(1);

    group.applyUpdate(SUBSTATION, invalidation);
    assertThatThrownBy(
            () -> group.applyUpdate(SUBSTATION, invalidation.withPoint(PointId.ofNumber(2))))
        .hasMessageContaining("ended");
    assertThat(group.answerQuery(SUBSTATION, query).readings()).isEmpty();
    assertThat(readQualities()).containsExactly(NOT_TOPICAL, Quality.GOOD, Quality.GOOD);
  }

  @Test
  void acceptsReportsOnlyInSequenceAndRetainsBoundedNumber() {
    assertThatThrownBy(() -> publishPoint(1, new GatewayOrigin(HOLDER, 2, 0)))
        .hasMessageContaining("expected 1");
    int retainedCount = GridQuery.ListGatewayReports.RETAINED_COUNT;
    for (int number = 1; number <= retainedCount + 1; number++) {
      publishPoint(1, new GatewayOrigin(HOLDER, number, -number));
    }
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ListGatewayReports(3, 0)))
        .hasSize(GridQuery.ListGatewayReports.PAGE_SIZE)
        .startsWith(-2L);
  }

  private CommandClaim.Status claimNewCommand(long leaseId) {
    Command command =
        new Command(3, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    Command.Receipt issued = group.applyUpdate(CONSOLE, command);
    CommandClaim claim = new CommandClaim(issued.commandNumber(), leaseId, issued.expiryMicros());
    return group.applyUpdate(SUBSTATION, claim).status();
  }

  private GatewayLeaseState updateLease(Action action, long leaseId) {
    return group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(action, leaseId, 0));
  }

  private void publishPoint(int number, GatewayOrigin origin) {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(number), 1).withOrigin(origin));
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
