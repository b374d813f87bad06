package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The logs of ended connections, from their write to the spool to their commit. A gateway connects
 * only while there is none, which keeps alarms in order and bounds the spool.
 */
final class EndedLogs {
  private static final long WRITE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final GatewayContext context;
  private final Deque<LogUploader> uploaders = new ArrayDeque<>();
  private final Deque<Long> undeletedLeaseIds = new ArrayDeque<>();
  private @Nullable ConnectionLog unwrittenLog;
  private @Nullable GroupCall<?> replyProbe;
  private long writeAtNanos;
  private boolean hasSentRelease;

  EndedLogs(GatewayContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return uploaders.isEmpty();
  }

  /** Adds the logs that an earlier process, or another with the same spool, has left. */
  void loadLogs() throws IOException {
    deleteCommittedLogs();
    List<SpooledLog> logs = new ArrayList<>(context.spool().readLogs());
    logs.sort(Comparator.comparingLong(SpooledLog::connectionId));
    for (SpooledLog log : logs) {
      context
          .log()
          .writeLine(
              "submitting recordCount="
                  + log.records().size()
                  + " of connectionId="
                  + log.connectionId()
                  + " from the spool");
      uploaders.add(new LogUploader(context, new ConnectionLog(log)));
    }
  }

  void addLog(LogUploader uploader) {
    uploaders.add(uploader);
    uploader.submitRecords(); // First, so that a slow disk does not delay the takeover.
    unwrittenLog = uploader.getRecords();
    writeLog();
  }

  void submitLogs() {
    if (context.getNanos() >= writeAtNanos) {
      writeLog();
    }
    while (!uploaders.isEmpty()) {
      LogUploader uploader = uploaders.element();
      uploader.handleReceipts();
      if (!uploader.getRecords().isCommitted()) {
        if (maySubmit(uploader)) {
          uploader.submitRecords();
        }
        return;
      }
      undeletedLeaseIds.add(uploaders.remove().getRecords().getLeaseId());
      try {
        deleteCommittedLogs();
      } catch (IOException e) {
        context.log().reportSpoolFailure(e);
      }
    }
  }

  /**
   * While only the replies are lost, each repeated batch would extend the lease, and none would
   * reach the {@code End} record. So a query, which extends nothing, must be answered first.
   */
  private boolean maySubmit(LogUploader uploader) {
    GroupCall.Outcome outcome = replyProbe == null ? null : replyProbe.pollOutcome();
    if (outcome == GroupCall.Outcome.PENDING) {
      return false;
    }
    boolean hasBacklog = uploader.pollUnansweredBacklog();
    boolean needsProbe = outcome == null ? hasBacklog : outcome == GroupCall.Outcome.UNANSWERED;
    replyProbe = needsProbe ? context.group().submitQuery(GridQuery.ReadGatewayLease::new) : null;
    return !needsProbe;
  }

  private void deleteCommittedLogs() throws IOException {
    while (!undeletedLeaseIds.isEmpty()) {
      context.spool().deleteLog(undeletedLeaseIds.element());
      undeletedLeaseIds.remove();
    }
  }

  /**
   * Releases the lease ahead of an {@code End} record that a backlog holds up, whose alarms are
   * then late.
   */
  void releaseLease() {
    LogUploader last = uploaders.peekLast();
    if (!hasSentRelease && last != null && last.hasUnsubmittedRecords()) {
      hasSentRelease = true;
      context
          .group()
          .submitUpdate(
              new GatewayLeaseUpdate(
                  GatewayLeaseUpdate.Action.RELEASE, last.getRecords().getLeaseId()));
    }
  }

  /** Reports the values that the process leaves uncommitted. */
  void reportRemainder() {
    writeLog();
    for (LogUploader uploader : uploaders) {
      List<PointUpdate> values = uploader.getRecords().listUncommittedValues();
      if (uploader.getRecords().equals(unwrittenLog)) {
        List<String> alarms =
            values.stream()
                .filter(PointUpdate::alarm)
                .map(update -> "point=" + update.point() + " value=" + update.value())
                .toList();
        context
            .log()
            .writeLine(
                "the spool is unusable, so valueCount="
                    + values.size()
                    + " unacknowledged values are lost unless the outstation sends them again; these alarms may not be committed: "
                    + alarms);
      } else if (!values.isEmpty()) {
        context
            .log()
            .writeLine(
                "valueCount="
                    + values.size()
                    + " uncommitted values stay in the spool until the next start");
      }
    }
  }

  /**
   * A log without values is not worth a sync: the group ends its connection when the lease expires.
   */
  private void writeLog() {
    try {
      if (unwrittenLog != null && !unwrittenLog.listUncommittedValues().isEmpty()) {
        context.spool().writeLog(unwrittenLog.createSpooledLog());
      }
      unwrittenLog = null;
    } catch (IOException e) {
      context.log().reportSpoolFailure(e);
      writeAtNanos = context.getNanos() + WRITE_RETRY_NANOS;
    }
  }
}
