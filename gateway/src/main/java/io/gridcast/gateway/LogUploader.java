package io.gridcast.gateway;

import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Submits one connection's records until they are committed. The group applies only the next index,
 * so after any failure it is safe to start again at the cursor.
 */
final class LogUploader {
  /** Each message has a fixed cost in both directions, so further records wait and share one. */
  private static final int MAX_IN_FLIGHT_COUNT = 2;

  private record Batch(
      GroupCall<ConnectionAppend.Receipt> call,
      long endIndex,
      int recordCount,
      int byteCount,
      int bytesAtSubmission) {}

  private final GatewayContext context;
  private final ConnectionLog records;
  private final UploadWindow window = new UploadWindow();
  private final Deque<Batch> inFlight = new ArrayDeque<>();
  private long submittedCount;
  private boolean hasGap;
  private boolean hasUnansweredBacklog;
  private long retryAtNanos = Long.MIN_VALUE;

  /** The end of the last batch that exceeded the state's quota. */
  private long overQuotaEndIndex;

  /** The end of the last rejected batch, whose records are then submitted one at a time. */
  private long splitEndIndex;

  /** No earlier than the commit of the last committed value, in the agreed time. */
  private long lastValueMicros;

  LogUploader(GatewayContext context, ConnectionLog records) {
    this.context = context;
    this.records = records;
  }

  ConnectionLog getRecords() {
    return records;
  }

  boolean hasUnsubmittedRecords() {
    return submittedCount < records.getNextIndex();
  }

  /** Returns whether a value is uncommitted, or may have committed at or after {@code micros}. */
  boolean hasValuesAfter(long micros) {
    return lastValueMicros >= micros
        || countObjects(records.getCommittedCount(), records.getNextIndex()) > 0;
  }

  private int countObjects(long startIndex, long endIndex) {
    return LongStream.range(startIndex, endIndex)
        .mapToInt(index -> records.getRecord(index).getObjectCount())
        .sum();
  }

  /** Returns whether a batch has timed out ahead of unsubmitted records since the last call. */
  boolean pollUnansweredBacklog() {
    boolean result = hasUnansweredBacklog;
    hasUnansweredBacklog = false;
    return result;
  }

  void handleReceipts() {
    while (!inFlight.isEmpty()
        && inFlight.element().call().pollOutcome() != GroupCall.Outcome.PENDING) {
      Batch batch = inFlight.remove();
      window.removeBytes(batch.byteCount());
      switch (batch.call().pollOutcome()) {
        case COMMITTED -> handleReceipt(batch);
        case FENCED, REJECTED -> handleRejection(batch);
        default ->
            hasUnansweredBacklog |=
                batch.call().pollOutcome() == GroupCall.Outcome.UNANSWERED
                    && hasUnsubmittedRecords();
      }
      hasGap |= records.getCommittedCount() < batch.endIndex();
    }
  }

  void submitRecords() {
    if (inFlight.isEmpty()) {
      hasGap = false;
      submittedCount = 0;
    }
    submittedCount = Math.max(submittedCount, records.getCommittedCount());
    int availableBytes = window.getAvailableBytes(context.getNanos());
    while (!hasGap
        && context.getNanos() >= retryAtNanos
        && submittedCount < records.getNextIndex()
        && inFlight.size() < MAX_IN_FLIGHT_COUNT
        && availableBytes > 0) {
      availableBytes -= submitBatch(availableBytes);
    }
  }

  /** Returns the size of the batch, whose last record may exceed {@code availableBytes}. */
  private int submitBatch(int availableBytes) {
    boolean isOverQuota = submittedCount < overQuotaEndIndex;
    long endIndex =
        Math.min(
            isOverQuota ? overQuotaEndIndex : records.getNextIndex(),
            submittedCount
                + (submittedCount < splitEndIndex ? 1 : ConnectionAppend.MAX_RECORD_COUNT));
    List<ConnectionRecord> batch = new ArrayList<>();
    int objectCount = 0;
    int byteCount = 0;
    for (long index = submittedCount; index < endIndex && byteCount < availableBytes; index++) {
      ConnectionRecord record = records.getRecord(index);
      objectCount += record.getObjectCount();
      if (objectCount > ConnectionAppend.MAX_OBJECT_COUNT) {
        break;
      }
      byteCount += record.encode().length;
      batch.add(record);
    }
    ConnectionAppend append = records.createAppend(submittedCount, batch);
    submittedCount += batch.size();
    GroupCall<ConnectionAppend.Receipt> call =
        context.group().submitUpdate(isOverQuota ? append.withoutGrowth() : append);
    inFlight.add(
        new Batch(call, submittedCount, batch.size(), byteCount, window.addBytes(byteCount)));
    return byteCount;
  }

  private void handleReceipt(Batch batch) {
    ConnectionAppend.Receipt receipt = batch.call().getValue();
    long submittedAtNanos = batch.call().getSubmittedAtNanos();
    long nowNanos = context.getNanos();
    window.recordCommit(batch.bytesAtSubmission(), nowNanos - submittedAtNanos, nowNanos);
    long endIndex = Math.min(receipt.nextIndex(), records.getNextIndex());
    if (countObjects(records.getCommittedCount(), endIndex) > 0) {
      lastValueMicros = batch.call().getTimestampMicros();
    }
    records.recordCommit(receipt.nextIndex());
    if (receipt.isCurrent()) {
      records.recordExtension(submittedAtNanos);
    } else {
      records.recordFailure("the lease has expired or has been replaced");
    }
    for (ConnectionAppend.Notice notice : receipt.notices()) {
      context.log().writeNotice(describeNotice(notice));
    }
  }

  private void handleRejection(Batch batch) {
    String reason = batch.call().describeFailure();
    if (ConnectionAppend.isQuotaRejection(reason) && batch.endIndex() > overQuotaEndIndex) {
      overQuotaEndIndex = batch.endIndex();
      return;
    }
    if (batch.recordCount() > 1) { // Together, its records may exceed the budget of one call.
      splitEndIndex = Math.max(splitEndIndex, batch.endIndex());
      return;
    }
    String line = "the group rejects the gateway's records: " + reason;
    context.log().writeLimitedLine("rejected records", line);
    records.recordFailure(line);
    retryAtNanos = context.getNanos() + GroupCall.RETRY_DELAY_NANOS;
  }

  private static String describeNotice(ConnectionAppend.Notice notice) {
    return switch (notice.kind()) {
      case NOT_STORED ->
          "point="
              + notice.point()
              + " was rejected: it exceeds a limit of the group, and is published but not stored";
      case NAMED -> "an address has several types: one is published as point=" + notice.point();
      case RETYPED -> "address=" + notice.point() + " changed its type";
      case OLD_TIME_TAG ->
          AssumptionMonitor.VIOLATION_PREFIX
              + "point="
              + notice.point()
              + " has an older time tag than its last report, so the outstation replays after the connection has settled, or its clock was set back";
    };
  }
}
