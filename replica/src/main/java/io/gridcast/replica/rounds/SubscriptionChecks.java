package io.gridcast.replica.rounds;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.verified.WorkerMessages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks the worker who may follow the group stream, and caches the answers of one version. */
final class SubscriptionChecks implements WorkerSupervisor.RunListener {
  /** A check may end the worker, so a client that was denied cannot repeat it sooner. */
  private static final long DENIAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final WorkerSupervisor supervisor;
  private final RunningClock clock;
  private final Set<ClientId> allowedClients = new HashSet<>();
  private final Map<ClientId, Long> denialEndNanos = new HashMap<>();
  private final Set<ClientId> waitingClients = new LinkedHashSet<>();
  private @Nullable ClientId runningClient;
  private boolean isRetry;

  SubscriptionChecks(WorkerSupervisor supervisor, RunningClock clock) {
    this.supervisor = supervisor;
    this.clock = clock;
  }

  void clearAnswers() {
    allowedClients.clear();
    denialEndNanos.clear();
  }

  SubscriptionAccess checkAccess(ClientId client) {
    if (allowedClients.contains(client)) {
      return SubscriptionAccess.ALLOWED;
    }
    if (denialEndNanos.getOrDefault(client, 0L) > clock.getNanos()) {
      return SubscriptionAccess.DENIED;
    }
    waitingClients.add(client);
    return SubscriptionAccess.PENDING;
  }

  /** Starts the oldest waiting check, if the worker is idle. */
  void startNextCheck() {
    if (!waitingClients.isEmpty() && supervisor.isIdle()) {
      ClientId client = waitingClients.iterator().next();
      runningClient = client;
      List<Call> calls = List.of(Call.createSubscriptionCheck(client));
      supervisor.startRun(
          new WorkerMessages.Run(
              WorkerMessages.Overlay.CONTINUED, false, GroupLimits.DEFAULT, 0, calls),
          this);
    }
  }

  @Override
  public WorkerMessages.@Nullable Rows onReport(WorkerMessages.Report report) {
    if (report.status() != WorkerMessages.Status.CALLING) {
      finishCheck(
          !report.results().isEmpty()
              && Effects.decodeOutcome(report.results().get(0).effects()).succeeded());
    }
    return report.status() == WorkerMessages.Status.READING
        ? WorkerMessages.Rows.CANCELLATION
        : null;
  }

  /** Something else may have ended the worker, so a check that has not timed out gets a second. */
  @Override
  public void onWorkerLost(String cause) {
    if (isRetry || cause.equals(WorkerSupervisor.TIMEOUT_CAUSE)) {
      finishCheck(false);
    } else {
      isRetry = true;
    }
  }

  private void finishCheck(boolean isAllowed) {
    ClientId client = runningClient;
    runningClient = null;
    isRetry = false;
    if (client == null) {
      return;
    }
    waitingClients.remove(client);
    if (isAllowed) {
      allowedClients.add(client);
    } else {
      denialEndNanos.put(client, clock.getNanos() + DENIAL_NANOS);
    }
  }
}
