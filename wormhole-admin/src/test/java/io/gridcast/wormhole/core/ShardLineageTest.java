package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.core.ShardLineage.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulation is deterministic, so a second cell with the same seed is a backup of the first.
 */
class ShardLineageTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
  private final SimulatedCell backup = SimulatedCell.startCell(1, 1, 0);

  @Test
  void powerFailuresLoseNothing() {
    cell.runTraffic(0, 100);
    Position first = getLineage(cell).getPosition();
    for (int count = 0; count < 3; count++) {
      Position last = getLineage(cell).getPosition();
      restartCell(cell);
      assertThat(getLineage(cell).getPosition().branchId()).isNotEqualTo(last.branchId());
      assertThat(getLineage(cell).hasLost(first)).isFalse();
      assertThat(getLineage(cell).hasLost(last)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreLosesCommitsUntilAStartIsForced(boolean hasRestartedSinceBackup) {
    cell.runTraffic(0, 100);
    if (hasRestartedSinceBackup) {
      restartCell(cell);
    }
    Position seen = getLineage(cell).getPosition();

    for (int count = 0; count < 2; count++) {
      restartCell(backup);
      assertThat(getLineage(backup).hasLost(seen)).isTrue();
    }

    backup.restartOnly(0, 5);
    backup.runFor(500);
    backup.hosts.get(1).core.getLog().forceColdStart();
    backup.waitUntil(10_000, backup::isComplete);
    assertThat(getLineage(backup).hasLost(seen)).isFalse();
  }

  @Test
  void secondFormatLosesCommits() {
    Position seen = getLineage(cell).getPosition();
    cell.hosts.forEach(SimulatedHost::crash);
    backup.hosts.forEach(SimulatedHost::crash);
    backup.hosts.forEach(SimulatedHost::formatDisk);
    backup.entries.clear();
    backup.runFor(1000);
    backup.startAllHosts();

    assertThat(getLineage(backup).hasLost(seen)).isTrue();
  }

  private static void restartCell(SimulatedCell restarted) {
    restarted.restartOnly(0, 7);
    restarted.waitUntil(10_000, restarted::isComplete);
  }

  static ShardLineage getLineage(SimulatedCell source) {
    return ShardLineage.listLineages(source.getCoordinator().core.exportState()).get(0);
  }
}
