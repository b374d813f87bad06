package io.gridcast.bench.load;

import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.RecordLayout;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;

/**
 * The messages that write one group's records. Few substations write at a time, since each appends
 * to its own key range, and a merge rewrites only the ranges that have changed.
 */
final class PreloadPlan implements Iterator<PlannedMessage> {
  private final RecordLayout layout;
  private final Iterator<Integer> waitingSubstations;

  /** The next message of each substation that is writing. */
  private final Queue<PlannedMessage> nextMessages = new ArrayDeque<>();

  PreloadPlan(RecordLayout layout, int minWriterCount) {
    this.layout = layout;
    waitingSubstations =
        layout.substations().stream()
            .limit(layout.isSeeded() ? 0 : layout.recordCount())
            .iterator();
    // Passes of equal size, so that no substation is left to write alone.
    int passCount = Math.max(1, layout.substations().size() / minWriterCount);
    for (int count = 0; count < layout.substations().size(); count += passCount) {
      startNextSubstation();
    }
  }

  @Override
  public boolean hasNext() {
    return !nextMessages.isEmpty();
  }

  @Override
  public PlannedMessage next() {
    PlannedMessage message = nextMessages.remove();
    long nextNumber = message.key() + layout.getBatchSize(message.substation(), message.key());
    if (layout.getBatchSize(message.substation(), nextNumber) > 0) {
      addMessage(message.substation(), nextNumber);
    } else {
      startNextSubstation();
    }
    return message;
  }

  private void startNextSubstation() {
    if (waitingSubstations.hasNext()) {
      addMessage(waitingSubstations.next(), 0);
    }
  }

  private void addMessage(int substation, long recordNumber) {
    nextMessages.add(
        PlannedMessage.createOwn(
            Invocation.Kind.RECORD_LOAD, substation, recordNumber, layout.recordBytes()));
  }
}
