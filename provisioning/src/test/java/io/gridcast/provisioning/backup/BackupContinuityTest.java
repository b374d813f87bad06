package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a new backup may replace one that ends at index 100. */
class BackupContinuityTest {
  private static final HistoryId HISTORY = new HistoryId(1);
  private static final Fork EARLIER_FORK = new Fork(10, 1000);
  private static final StateSummary SUMMARY =
      new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 0);

  /** After a rollback, the cell's time can be before that of the backup. */
  @ParameterizedTest
  @ValueSource(longs = {1500, 3000})
  void refusesGroupThatHasWithdrawnAnEntryOfTheBackup(long forkMicros) {
    assertThatThrownBy(() -> checkContinuity(HISTORY, new Fork(99, forkMicros)))
        .hasMessageContaining("group=0 has withdrawn those after index=99");
  }

  @Test
  void refusesGroupOfAnotherHistory() {
    assertThatThrownBy(() -> checkContinuity(new HistoryId(2), new Fork(100, 3000)))
        .hasMessageContaining("that group=0 lacks");
  }

  @Test
  void acceptsPowerFailureAfterTheBackup() {
    assertThatCode(() -> checkContinuity(HISTORY, new Fork(100, 3000))).doesNotThrowAnyException();
  }

  /** The group continues a longer branch, which has no fork below the backup's last index. */
  @Test
  void refusesGroupThatLacksTheBackupsBranch() {
    assertThatThrownBy(() -> checkContinuity(HISTORY, List.of(new Fork(150, 3000))))
        .hasMessageContaining("after index=10 of a branch that group=0 lacks");
  }

  private static void checkContinuity(HistoryId historyId, Fork laterFork) throws IOException {
    checkContinuity(historyId, List.of(EARLIER_FORK, laterFork));
  }

  private static void checkContinuity(HistoryId historyId, List<Fork> forks) throws IOException {
    GroupSnapshot snapshot =
        new GroupSnapshot(
            0,
            Digest.ZERO,
            100,
            2000,
            HISTORY,
            List.of(EARLIER_FORK),
            VerificationKey.NONE,
            SUMMARY);
    Backup.checkContinuity(
        new BackupIndex(1, List.of(snapshot)),
        1,
        Map.of(0, createReply(historyId, GroupOrigin.INITIAL, forks)),
        Path.of("backup"));
  }

  static TransferPort.Reply createReply(HistoryId historyId, GroupOrigin origin, List<Fork> forks) {
    return new TransferPort.Reply(
        new TransferResult(SUMMARY, false, Ownership.INITIAL, null),
        4000,
        historyId,
        origin,
        forks,
        View.INITIAL,
        new Placement(1, List.of(), List.of(), CellKeys.INITIAL, new byte[0]));
  }
}
