package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command is written only under an exclusive lease, and an execute only after its own select. */
class GatewayCommandOrderTest extends ScriptedGatewayFixture {
  private static final long PROBE_TIMEOUT_MILLIS = 3_000;

  @Test
  void replacedGatewayDoesNotWriteItsGrant() throws Exception {
    GatewayProcess active = startActiveGateway();
    long first = issueCommandWithDelayedGrant(active);
    new GatewayProcess(outstation.getPort());
    waitUntil(() -> readLease().remainingMicros() <= PROBE_TIMEOUT_MILLIS * 1000);
    Thread.sleep(PROBE_TIMEOUT_MILLIS);
    group.advanceTime(PROBE_TIMEOUT_MILLIS * 1000);
    assertThat(awaitStatus(first)).isEqualTo(Status.UNKNOWN);
    assertThat(awaitStatus(issueCommand(2, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);

    active.uplink.isCut = false;
    waitUntil(() -> countLogLines("earlier result") > 0 || outstation.commands.size() > 1);
    assertThat(outstation.commands).containsExactly(createAsdu(45, 6, 2, "01"));
  }

  @Test
  void refusedAcknowledgementDoesNotEndGateway() throws Exception {
    GatewayProcess process = startActiveGateway();
    process.acknowledgementResult =
        CompletableFuture.failedFuture(
            Rejections.createRejection("sequence=1 is past the end of the outbox"));
    issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> countLogLines("past the end") > 0 || process.gateway.getTermination().isDone());

    assertThat(process.gateway.getTermination()).isNotDone();
    assertThat(awaitStatus(issueCommand(2, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void writesLateGrantAfterRenewal() throws Exception {
    GatewayProcess active = startActiveGateway();
    long number = issueCommandWithDelayedGrant(active);
    Thread.sleep(PROBE_TIMEOUT_MILLIS);
    active.uplink.isCut = false;
    assertThat(awaitStatus(number)).isEqualTo(Status.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayOfClaimIsSubtractedOnce(boolean expiresBeforeGrantArrives) throws Exception {
    GatewayProcess active = startActiveGateway();
    AtomicBoolean isFirst = new AtomicBoolean(true);
    active.failingUpdates =
        update -> {
          if (update instanceof CommandClaim && isFirst.getAndSet(false)) {
            active.uplink.isCut = true;
            group.advanceTime(597_000_000);
          }
          return false;
        };
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> group.getGroupStream().stream().anyMatch(CommandClaim.class::isInstance));
    Thread.sleep(3_100);
    group.advanceTime(expiresBeforeGrantArrives ? 3_000_000 : 0);
    active.uplink.isCut = false;

    assertThat(awaitStatus(number))
        .isEqualTo(expiresBeforeGrantArrives ? Status.EXPIRED : Status.SUCCEEDED);
  }

  @Test
  void backlogOfExpiredCommandsTakesFewRoundTrips() throws Exception {
    Command setPoint =
        new Command(3, PointId.ofNumber(7), Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1);
    for (int count = 0; count < 250; count++) {
      issueCommand(setPoint.withLifetime(1_000));
    }
    group.applyUpdate(
        GatewayFixture.SUBSTATION,
        new CommandClaim(group.getCommand(GatewayFixture.SUBSTATION, 100)));
    group.advanceTime(1_000_000);
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    new GatewayProcess(outstation.getPort(), process -> process.uplink.delayMillis = 50);

    // One at a time, their claims and results take 50 s.
    assertWithinTimeout("the valid command has a result", () -> findResult(number) != null);
    assertThat(awaitStatus(number)).isEqualTo(Status.SUCCEEDED);
    for (int expired = 1; expired <= 250; expired++) {
      assertThat(awaitStatus(expired)).isEqualTo(expired == 100 ? Status.UNKNOWN : Status.EXPIRED);
    }
  }

  @Test
  void resetsConnectionWithUndeliveredCommandWhenExclusionEnds() throws Exception {
    confirmationTimeout = Duration.ofMinutes(10);
    GatewayProcess active = startActiveGateway();
    outstation.discardInput();
    issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> !outstation.commands.isEmpty());
    active.uplink.isCut = true;
    waitUntilLogged("UNKNOWN");
    assertThat(logLines).anyMatch(line -> line.contains("while the lease was exclusive"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void doesNotOperateAfterItsSelectExpiredUnsent(int earlierValue) throws Exception {
    GatewayProcess active = startActiveGateway();
    Command earlier =
        new Command(3, PointId.ofNumber(7), Action.SELECT, Command.Type.SINGLE, earlierValue);
    assertThat(awaitStatus(issueCommand(earlier.withLifetime(600_000))))
        .isEqualTo(Status.SUCCEEDED);
    active.uplink.isCut = true;
    Command select = new Command(3, PointId.ofNumber(7), Action.SELECT, Command.Type.SINGLE, 1);
    long selectNumber = issueCommand(select.withLifetime(1_000));
    long operateNumber = issueCommand(7, Action.OPERATE);
    group.advanceTime(1_000_000);
    active.uplink.isCut = false;

    assertThat(awaitStatus(selectNumber)).isEqualTo(Status.EXPIRED);
    assertThat(awaitStatus(operateNumber)).isEqualTo(Status.FAILED);
    assertThat(outstation.commands).hasSize(1);
  }

  @Test
  void doesNotWriteCommandThatExpiresWhileThreadIsSuspended() throws Exception {
    assertNoLateWrite(10_000);
  }

  /** The writer resumes before the timer that was suspended with it. */
  @Test
  @ExpectedFailure("b5-execute-after-expiry")
  void doesNotWriteCommandThatExpiresWhileProcessIsSuspended() throws Exception {
    assertNoLateWrite(-1);
  }

  /**
   * The write stalls until the expiry, and then until the shutdown or for {@code stallMillis}; no
   * timer runs if that is negative.
   */
  private void assertNoLateWrite(long stallMillis) throws Exception {
    Command command =
        new Command(3, PointId.ofNumber(7), Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    GroupCalls calls = new GroupCalls(createIdlePort(), logLines::add);
    GatewaySettings settings = createSettings(outstation.getPort());
    settings.encoder().encodeCommand(command, Instant.EPOCH); // Loads the classes.
    AtomicLong expiryNanos = new AtomicLong(Long.MIN_VALUE);
    List<Boolean> isWrittenInTime = new ArrayList<>();
    CompletableFuture<Boolean> isShutDown = new CompletableFuture<>();
    LinkLayer link =
        new LinkLayer(
            LinkParameters.DEFAULT,
            frame -> {
              while (BootClock.getNanos() < expiryNanos.get()) {
                LockSupport.parkNanos(1_000_000);
              }
              boolean isCommand = expiryNanos.get() != Long.MIN_VALUE;
              if (!isCommand
                  || stallMillis < 0
                  || !isShutDown
                      .completeOnTimeout(false, stallMillis, TimeUnit.MILLISECONDS)
                      .join()) {
                isWrittenInTime.add(!isCommand);
              }
            });
    link.startDataTransfer(0);
    link.receiveAsdu(ByteBuffer.wrap(HexFormat.of().parseHex("68040b000000")), 0);

    LeaseHolder lease = LeaseHolder.acquireLease(calls);
    expiryNanos.set(BootClock.getNanos() + TimeUnit.SECONDS.toNanos(2));
    CommandExchange exchange =
        new CommandExchange(
            new GridEvent.CommandIssued(1, 0, 1, command),
            expiryNanos.get(),
            settings,
            () -> false,
            () -> false);
    while (!exchange.isSent() && !exchange.getResult().isDone()) {
      exchange.advanceTime(
          link,
          lease,
          new ConfirmationHistory(confirmationTimeout),
          () -> isShutDown.complete(true));
    }

    assertThat(isWrittenInTime).containsOnly(true);
  }

  /** Cuts the link between the claim and its grant. */
  private long issueCommandWithDelayedGrant(GatewayProcess process) throws InterruptedException {
    process.failingUpdates =
        update -> {
          if (update instanceof CommandClaim) {
            process.uplink.isCut = true;
          }
          return false;
        };
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> group.getGroupStream().stream().anyMatch(CommandClaim.class::isInstance));
    return number;
  }
}
