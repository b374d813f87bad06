package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.Transaction;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.GridEventListener;
import io.gridcast.grid.client.StandingClaimHandle;
import io.gridcast.grid.client.StandingClaimRenewals;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandClaim.Status;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A program's standing claim. It is in this package for access to the scripted group. */
class StandingClaimClientTest extends LoopbackFixture {
  private static final GridEvent.CommandIssued ISSUED =
      new GridEvent.CommandIssued(
          1,
          0,
          1_900_000_000_000_000L,
          new Command(3, PointId.ofNumber(1), Command.Action.SELECT, Command.Type.SINGLE, 1));

  private final BlockingQueue<GridUpdate<?>> updates = new LinkedBlockingQueue<>();
  private final BlockingQueue<CompletableFuture<Status>> claims = new LinkedBlockingQueue<>();
  private GridClient grid;
  private StandingClaimHandle handle;
  private long claimId;

  @BeforeEach
  void startClaim() throws InterruptedException {
    runInGroup(() -> group.application = this::applyOperation);
    grid = new GridClient(runtime.connect(bundle, 0));
    handle = grid.startStandingClaim();
    handle.whenStarted().join();
    claimId = ((StandingClaim) updates.take()).claimId();
  }

  @Test
  void usesOrReturnsAGrantButNeverBoth() throws InterruptedException {
    followOutbox(true);
    long grantMicros = emitGrant(claimId, 0);

    // On a stalled machine the grant is late, so the group is asked.
    boolean isUsed = claims.take().join() == Status.GRANTED;
    assertThat(claimCommand().join()).isEqualTo(Status.ALREADY_CLAIMED);
    handle.stop().join();

    assertThat(updates)
        .filteredOn(StandingClaim.class::isInstance)
        .containsExactly(createEnd(isUsed ? grantMicros : 0));
    assertThat(updates).filteredOn(CommandClaim.class::isInstance).hasSize(isUsed ? 1 : 2);
  }

  @Test
  void returnsLateGrantBeforeItClaims() throws InterruptedException {
    followOutbox(true);
    emitGrant(claimId, StandingClaim.MAX_GRANT_AGE_MICROS);

    claims.take().join();

    assertThat(updates).containsExactly(createEnd(0), new CommandClaim(ISSUED));
  }

  @Test
  void claimsAgainIfItsClaimHasFollowedARefusedEnd() throws InterruptedException {
    runInGroup(() -> group.application = this::refuseFirstEnd);
    followOutbox(true);
    emitGrant(claimId, StandingClaim.MAX_GRANT_AGE_MICROS);

    assertThat(claims.take().join()).isEqualTo(Status.GRANTED);
  }

  @Test
  void returnsValidatedGrantThatPrecedesAnOwnUpdate() throws InterruptedException {
    followOutbox(true);
    PointUpdate update = new PointUpdate(PointId.ofNumber(9), 1);
    long updateMicros = grid.submitUpdate(update).join().position().timestampMicros();
    emitGrant(claimId, updateMicros - 1, true);

    claims.take().join();

    assertThat(updates).hasSize(3).endsWith(createEnd(0), new CommandClaim(ISSUED));
  }

  /** On a stalled machine the grant is late, and its return is the first update. */
  @Test
  void endsInsteadOfRenewingAfterANewEpoch() throws InterruptedException {
    followOutbox(true);
    long grantMicros = emitGrant(claimId, 0);
    boolean isUsed = claims.take().join() == Status.GRANTED;
    runInGroup(
        () -> {
          group.epochMicros = group.getCellMicros();
          Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
        });
    while (grid.getGroupClient().getEpochMicros() == 0) {
      Thread.sleep(10);
    }

    StandingClaimRenewals.renewClaim(handle);

    assertThat(updates.take()).isEqualTo(createEnd(isUsed ? grantMicros : 0));
  }

  @Test
  void returnsGrantThatTheProgramDoesNotClaim() throws InterruptedException {
    followOutbox(false);
    emitGrant(claimId, 0);

    assertThat(updates.take()).isEqualTo(createEnd(0));
  }

  @Test
  void asksTheGroupAboutAnotherProcessesGrant() throws InterruptedException {
    followOutbox(true);
    emitGrant(claimId + 1, 0);

    assertThat(claims.take().join()).isEqualTo(Status.ALREADY_CLAIMED);
    assertThat(updates).containsExactly(new CommandClaim(ISSUED));
  }

  /** Both events precede the subscription, so without a grant each would need a query. */
  @Test
  void checksOnlyAnotherProcessesGrantForARevocation() throws InterruptedException {
    emitGrant(claimId, 0);
    emitGrant(claimId + 1, 0);
    BlockingQueue<String> calls = new LinkedBlockingQueue<>();
    byte[] revoked = GridResults.encodeList(List.of(new CommandRevocation(1, true).encode()));
    runInGroup(
        () ->
            group.application =
                operation ->
                    operation.kind() == Operation.Kind.QUERY
                        ? new Outcome(true, revoked)
                        : applyOperation(operation));

    grid.getGroupClient()
        .subscribe(
            StreamId.OUTBOX,
            StreamStart.OLDEST,
            new EventListener() {
              @Override
              public void onEvent(Event event) {
                calls.add("live");
              }

              @Override
              public void onExpired(Event event) {
                calls.add("expired");
              }
            });

    assertThat(List.of(calls.take(), calls.take())).containsExactly("live", "expired");
  }

  @Test
  void refusesSecondStandingClaimUntilTheFirstIsStopped() {
    assertThatThrownBy(grid::startStandingClaim).isInstanceOf(IllegalStateException.class);
    handle.stop().join();
    grid.startStandingClaim().whenStarted().join();
    assertThat(updates).hasSize(2);
  }

  private StandingClaim createEnd(long lastUsedMicros) {
    return new StandingClaim(StandingClaim.Action.END, claimId, 0, lastUsedMicros);
  }

  private void followOutbox(boolean isClaiming) {
    GridEventListener listener =
        new GridEventListener() {
          @Override
          public void onGridEvent(Event event, GridEvent content) {
            if (isClaiming && content instanceof GridEvent.CommandIssued) {
              claims.add(claimCommand());
            }
          }

          @Override
          public boolean needsWithdrawalCheck() {
            return false;
          }
        };
    grid.getGroupClient().subscribe(StreamId.OUTBOX, StreamStart.OLDEST, listener);
  }

  private CompletableFuture<Status> claimCommand() {
    return grid.submitUpdate(new CommandClaim(ISSUED)).thenApply(answer -> answer.value().status());
  }

  /** Returns the grant's time. */
  private long emitGrant(long grantClaimId, long ageMicros) {
    long grantMicros = callGroup(group::getCellMicros) - ageMicros;
    emitGrant(grantClaimId, grantMicros, false);
    return grantMicros;
  }

  private void emitGrant(long grantClaimId, long grantMicros, boolean isValidated) {
    byte[] payload =
        new GridEvent.CommandGranted(grantClaimId, grantMicros, isValidated, ISSUED).encode();
    runInGroup(() -> group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, payload));
  }

  private Outcome refuseFirstEnd(Operation operation) {
    Outcome outcome = applyOperation(operation);
    long endCount = updates.stream().filter(StandingClaim.class::isInstance).count();
    if (operation.kind() != Operation.Kind.UPDATE) {
      return outcome;
    } else if (GridUpdate.decode(operation.payload()) instanceof StandingClaim) {
      return endCount == 1 ? new Outcome(false, "not applied: busy".getBytes(UTF_8)) : outcome;
    }
    CommandClaim.Receipt grant =
        new CommandClaim.Receipt(Status.GRANTED, group.getCellMicros(), ISSUED.expiryMicros());
    return endCount < 2 ? outcome : new Outcome(true, grant.encode());
  }

  private Outcome applyOperation(Operation operation) {
    if (operation.kind() != Operation.Kind.UPDATE) {
      return new Outcome(true, new byte[0]);
    }
    GridUpdate<?> update = GridUpdate.decode(operation.payload());
    updates.add(update);
    if (update instanceof PointUpdate) {
      return new Outcome(true, new PointUpdate.Receipt(1, 0, 1).encode());
    }
    return new Outcome(
        true,
        update instanceof StandingClaim
            ? new StandingClaim.Receipt(0).encode()
            : new CommandClaim.Receipt(Status.ALREADY_CLAIMED, 1, 0).encode());
  }
}
