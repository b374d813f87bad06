package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.ExecutorFixture;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.execution.verified.WorkerSession;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerSupervisorTest implements Applications, Worker {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final RunningClock clock = new RunningClock(nanos -> {}, 0);
  private final WorkerSupervisor supervisor = new WorkerSupervisor(this, 0, clock);
  private final SubscriptionChecks checks = new SubscriptionChecks(supervisor, clock);
  private WorkerSession session;
  private byte[] lastRun;
  private int startCount;
  private long nowNanos;

  @BeforeEach
  void startFirstWorker() {
    supervisor.setVersion(Digest.ZERO);
    supervisor.maintainWorker();
  }

  @Test
  void cachesTheApplicationsAnswers() {
    ClientId substation = ClientId.ofSubstation(0);
    startCheck(CONSOLE);
    session.handleMessage(lastRun);
    startCheck(substation);
    session.handleMessage(lastRun);

    supervisor.onExit("exit");

    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.ALLOWED);
    assertThat(checks.checkAccess(substation)).isEqualTo(SubscriptionAccess.DENIED);
    checks.clearAnswers();
    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.PENDING);
  }

  @Test
  void killedWorkerDeniesNoSubscription() {
    startCheck(CONSOLE);
    supervisor.onExit("exit");

    startCheck(CONSOLE);
    session.handleMessage(lastRun);

    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.ALLOWED);
  }

  @Test
  void deniesACheckThatEndsTwoWorkers() {
    for (int count = 0; count < 2; count++) {
      startCheck(CONSOLE);
      supervisor.onExit("exit");
    }

    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.DENIED);
  }

  @Test
  void deniesAHungCheckForAWhileAndReplacesItsWorker() {
    startCheck(CONSOLE);

    runForMillis(1900);
    assertThat(startCount).isOne();
    runForMillis(100);

    assertThat(startCount).isEqualTo(2);
    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.DENIED);
    runForMillis(30_000);
    assertThat(checks.checkAccess(CONSOLE)).isEqualTo(SubscriptionAccess.PENDING);
  }

  @Test
  void retriesAFailingLoadEachSecondUntilItIsOverdue() {
    for (int second = 1; second <= 30; second++) {
      assertThat(supervisor.isLoadOverdue()).isFalse();
      supervisor.onExit("load");
      runForMillis(900);
      assertThat(startCount).isEqualTo(second);
      runForMillis(100);
    }

    assertThat(supervisor.isLoadOverdue()).isTrue();
  }

  @Test
  void replacesAWorkerThatSendsAMalformedMessage() {
    startCheck(CONSOLE);

    assertThat(supervisor.onMessage(new byte[] {1, 2, 3})).isNull();
    supervisor.maintainWorker();

    assertThat(startCount).isEqualTo(2);
  }

  @Override
  public StateMachine findDirectApplication(int group, Digest version) {
    return null;
  }

  @Override
  public Worker startWorker(int group, Digest version, Worker.Listener listener) {
    WorkerSession.Channel channel =
        new WorkerSession.Channel() {
          @Override
          public void send(byte[] message) {
            listener.onMessage(message);
          }

          @Override
          public byte[] receive() {
            throw new AssertionError("a subscription check read the state");
          }
        };
    session = new WorkerSession(new ExecutorFixture(), () -> false, channel, () -> 0);
    startCount++;
    return this;
  }

  @Override
  public void send(byte[] message) {
    lastRun = message;
  }

  @Override
  public void close() {}

  private void startCheck(ClientId client) {
    assertThat(checks.checkAccess(client)).isEqualTo(SubscriptionAccess.PENDING);
    supervisor.maintainWorker();
    if (!supervisor.isLoaded()) {
      session.reportLoaded();
    }
    checks.startNextCheck();
  }

  private void runForMillis(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 100) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      clock.advanceTo(nowNanos);
      supervisor.maintainWorker();
    }
  }
}
