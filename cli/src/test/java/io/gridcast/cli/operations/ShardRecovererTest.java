package io.gridcast.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardRecovererTest {
  @Test
  void printsTheLossOnceIfTheMissingBatchEndsTheMissingCheckpoint() {
    List<String> lines = new ArrayList<>();
    ShardRecoverer recoverer =
        new ShardRecoverer(
            List.of(),
            new DeploymentStatus(List.of(), new TreeMap<>(), List.of()),
            List.of(),
            lines::add);
    Map<Integer, Long> missingIndexes = Map.of(0, 20L);
    ShardRecovery truncation = new ShardRecovery(Step.TRUNCATE_LOG, missingIndexes, 19, 49, 0);

    recoverer.handleStep(
        0, new ShardRecovery(Step.RESTORE_OLDER_CHECKPOINT, missingIndexes, 20, 42, 0), true);
    recoverer.handleStep(0, truncation, true);
    recoverer.handleStep(0, truncation, true);

    assertThat(lines).hasSize(2).last().asString().contains("gives up indexes=20..49");
  }

  @Test
  void truncationNamesTheGroupsThatMayReturnToAnOlderCopy() {
    List<String> lines = new ArrayList<>();
    DeploymentStatus status = new DeploymentStatus(List.of(), new TreeMap<>(), List.of());
    ShardRecoverer recoverer = new ShardRecoverer(List.of(), status, List.of(1), lines::add);

    recoverer.recordMoves(1, List.of(3), List.of(5));
    recoverer.planStep(
        1, new ShardRecovery(Step.TRUNCATE_LOG, Map.of(0, 20L), 19, 49, 1), List.of(), true);

    assertThat(lines)
        .singleElement()
        .asString()
        .contains("groups=[3] have moved away", "groups=[5] have rows only in a former shard");
  }

  @Test
  void truncatesToBeforeAMoveOnlyIfItsGroupIsNamed() {
    List<String> lines = new ArrayList<>();
    ShardRecoverer recoverer =
        new ShardRecoverer(
            List.of(),
            new DeploymentStatus(List.of(), new TreeMap<>(), List.of()),
            List.of(1),
            lines::add);
    ShardRecovery fallback =
        new ShardRecovery(Step.RESTORE_OLDER_CHECKPOINT, Map.of(0, 20L), 20, 42, 0);
    ShardRecovery truncation = new ShardRecovery(Step.TRUNCATE_LOG, Map.of(0, 20L), 19, 49, 0);

    assertThat(recoverer.planStep(1, fallback, List.of(0, 4), true)).isTrue();
    recoverer.permitDiscarding(List.of(0));
    assertThat(recoverer.planStep(1, truncation, List.of(0, 4), true)).isFalse();
    recoverer.permitDiscarding(List.of(4));
    assertThat(recoverer.planStep(1, truncation, List.of(0, 4), true)).isTrue();

    assertThat(lines).hasSize(2).last().asString().contains("all data of groups=[0, 4]");
  }
}
