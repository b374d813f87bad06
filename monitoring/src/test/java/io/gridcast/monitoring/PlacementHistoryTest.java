package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.status.AuditReader;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupAssignment.Phase;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The groups that {@code audit} prints for an event. */
class PlacementHistoryTest {
  private HostBundle host;

  @BeforeEach
  void createHost(@TempDir Path directory) throws IOException {
    host = StatusFixtures.createBundle(StatusFixtures.createInventory(2, 1), 0, directory);
    Files.createDirectories(host.getStateDirectory());
  }

  @Test
  void eventKeepsItsGroupsThroughAdditionAndTwoMoves() throws IOException {
    recordAssignment(100, new GroupAssignment(2, 100, 0, 0, Phase.COMPLETE));
    recordAssignment(200, new GroupAssignment(2, 200, 0, 1, Phase.COPYING));
    recordAssignment(300, new GroupAssignment(2, 200, 0, 1, Phase.ADOPTED));
    recordAssignment(400, new GroupAssignment(2, 200, 0, 1, Phase.COMPLETE));
    recordAssignment(500, new GroupAssignment(2, 500, 1, 0, Phase.COPYING));
    recordAssignment(600, new GroupAssignment(2, 500, 1, 0, Phase.COMPLETE));

    assertThat(listEventGroups(0, false, 50, 150, 250, 350, 550, 650))
        .hasToString("[[0], [0, 2], [0, 2], [0], [0], [0, 2]]");
    assertThat(listEventGroups(1, false, 50, 150, 250, 350, 550, 650))
        .hasToString("[[1], [1], [1], [1, 2], [1, 2], [1]]");
  }

  @Test
  void unrecordedMoveCountsFromItsStart() {
    host = StatusFixtures.assignGroup(host, 900, new GroupAssignment(0, 200, 0, 1, Phase.COMPLETE));

    assertThat(listEventGroups(0, false, 150, 250)).hasToString("[[0], []]");
    assertThat(listEventGroups(1, false, 150, 250)).hasToString("[[1], [0, 1]]");
    assertThat(listEventGroups(0, true, 150)).hasToString("[[0]]");
  }

  private void recordAssignment(long version, GroupAssignment assignment) throws IOException {
    HostBundle next = StatusFixtures.assignGroup(host, version, assignment);
    PlacementHistory.recordPlacement(host, next);
    host = next;
  }

  private List<List<Integer>> listEventGroups(int id, boolean namesGroup, long... timesMillis) {
    return LongStream.of(timesMillis)
        .mapToObj(
            millis ->
                new AuditEvent(
                    1, millis * 1000, AuditEvent.Type.VIEW, id, 0, 1, 1, RebuildKind.NONE, "NONE"))
        .map(event -> new AuditReader.Entry(event, namesGroup))
        .map(entry -> entry.findShard(PlacementHistory.readHistory(host)).orElseThrow())
        .map(Placement.Shard::groups)
        .toList();
  }
}
