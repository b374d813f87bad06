package io.gridcast.audit.commands;

import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.HistoryEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What clients have seen of commands, and its comparison with the group's state. A command's point
 * is its unique id. It is thread-safe.
 */
final class CommandHistory {
  /** A command under one number. After a replay it may have another. */
  record Key(int substation, long commandNumber, String id) {
    static Key create(GridEvent.CommandIssued issued) {
      return new Key(
          issued.command().substation(),
          issued.commandNumber(),
          issued.command().point().toString());
    }
  }

  /** Commands with a shorter lifetime may expire undelivered. */
  static final int LONG_LIFETIME_MILLIS = 600_000;

  private final Map<Key, Integer> confirmedHistoryNumbers = new ConcurrentHashMap<>();
  private final Set<Key> delivered = ConcurrentHashMap.newKeySet();
  private final Set<String> claimedIds = ConcurrentHashMap.newKeySet();

  void recordReceipt(Key key, int historyNumber) {
    confirmedHistoryNumbers.put(key, historyNumber);
  }

  void recordDelivery(Key key) {
    delivered.add(key);
  }

  /** Call it before the claim is sent. */
  void recordClaim(Key key) {
    claimedIds.add(key.id());
  }

  /** A command's number is its count plus one of these, which each epoch adds to. */
  List<Long> listNumberBases() {
    return confirmedHistoryNumbers.keySet().stream()
        .map(key -> key.commandNumber() - key.commandNumber() % HistoryEntry.SEQUENCE_BASE_STEP)
        .distinct()
        .toList();
  }

  /** Returns the commands that the console was told of, and that {@code commands} lacks. */
  Set<Key> findWithdrawn(List<CommandState> commands) {
    Set<Key> withdrawn = new HashSet<>(confirmedHistoryNumbers.keySet());
    commands.forEach(state -> withdrawn.remove(Key.create(state.issued())));
    return withdrawn;
  }

  /**
   * @param commands all that the group has, once the load has stopped
   * @param historyNumber the console's, at that read
   */
  List<String> findViolations(List<CommandState> commands, int historyNumber) {
    List<String> violations = new ArrayList<>();
    for (CommandState state : commands) {
      Key key = Key.create(state.issued());
      if (!delivered.contains(key)
          && state.issued().command().lifetimeMillis() == LONG_LIFETIME_MILLIS) {
        violations.add("UNDELIVERED " + key);
      }
      if (state.claimed() && !claimedIds.contains(key.id())) {
        violations.add("WRONG_CLAIM " + key);
      }
      CommandResult result = state.result();
      if (result != null && !result.detail().equals(key.id())) {
        violations.add("WRONG_RESULT " + key + " has the result of id=" + result.detail());
      }
    }
    for (Key key : findWithdrawn(commands)) {
      if (confirmedHistoryNumbers.getOrDefault(key, 0) == historyNumber) {
        violations.add("SILENT_WITHDRAWAL " + key);
      }
    }
    return violations;
  }
}
