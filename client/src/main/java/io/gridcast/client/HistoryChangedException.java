package io.gridcast.client;

import io.gridcast.wormhole.api.HistoryId;

/**
 * The cell began another history, in which sequence numbers repeat. A message that fails with this
 * was bound to an earlier history, and was not applied.
 */
public final class HistoryChangedException extends GridcastException {
  /** For a library that finds that a message's reference has become ambiguous. */
  public HistoryChangedException(String message) {
    super(message);
  }

  public HistoryChangedException(HistoryId historyId) {
    super(
        "a restore, a replay, a format or a forced cold start began history="
            + historyId
            + ", in which earlier stream positions are invalid");
  }
}
