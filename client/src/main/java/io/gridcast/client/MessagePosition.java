package io.gridcast.client;

import io.gridcast.wormhole.api.HistoryId;
import org.jspecify.annotations.Nullable;

/**
 * Where a message stands in the group's order and in its client's session.
 *
 * @param logIndex the log position of the batch that carried it
 * @param timestampMicros that batch's agreed time since the Unix epoch
 * @param session the session of its request
 * @param sequence its request's number in the session
 * @param operationIndex its index among the messages of that request
 * @param historyNumber counts the histories that its client has seen, from 1. A restore or a replay
 *     that withdraws anything that the client has seen counts as one.
 * @param firstSession that client's first session, which identifies it
 * @param historyId the cell's history, or null for a position that no client has returned
 * @param branchId the branch of the group's log on which the result was read
 */
public record MessagePosition(
    long logIndex,
    long timestampMicros,
    long session,
    long sequence,
    int operationIndex,
    int historyNumber,
    long firstSession,
    @Nullable HistoryId historyId,
    long branchId) {
  public MessagePosition(
      long logIndex,
      long timestampMicros,
      long session,
      long sequence,
      int operationIndex,
      int historyNumber) {
    this(logIndex, timestampMicros, session, sequence, operationIndex, historyNumber, 0, null, 0);
  }
}
