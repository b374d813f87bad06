package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.api.WormholeCall.FailureReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The claim of a removed replica is not added to those of the members that are hostile now. */
class SuccessiveFaultsTest {
  private static final long STATE_BYTES = 100_000_000;
  private static final FailureReport CONTRADICTION = new FailureReport(true, "indexes=1..20");

  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void falseSizeOfARemovedMemberDoesNotCount() {
    cell.getStateBytes = (shard, slot) -> slot == 4 ? 1L << 62 : STATE_BYTES;
    cell.runFor(3000);
    cell.hosts.get(4).onReplicaStarted = replica -> replica.reportsSyncs = false;
    cell.hosts.get(4).core.onReplicaExited(0, 1);
    cell.runFor(11_000);

    cell.getStateBytes = (shard, slot) -> slot >= 4 ? 1L << 62 : STATE_BYTES;
    cell.runFor(3000);

    assertThat(getFacts().stateBytes()).isEqualTo(STATE_BYTES);
  }

  @Test
  void sizeCannotOverflowTheLimitsThatDeriveFromIt() {
    cell.getStateBytes = (shard, slot) -> Long.MAX_VALUE;
    cell.runFor(3000);

    assertThat(getFacts().stateBytes()).isBetween(1L << 38, 1L << 40);
  }

  @Test
  void contradictionOfARebuiltSlotDoesNotCount() {
    cell.getReplica(0, 4).sendCall(CONTRADICTION);
    cell.runFor(100);
    cell.getCoordinator().core.getOrders().orderRebuild(0, 4, true);
    cell.runFor(10_000);

    List.of(5, 6).forEach(slot -> cell.getReplica(0, slot).sendCall(CONTRADICTION));
    cell.runFor(5000);

    assertThat(getFacts().divergence()).isEmpty();
  }

  @Test
  void contradictionOfARestartedSlotStillCounts() {
    cell.getReplica(0, 4).sendCall(CONTRADICTION);
    cell.runFor(100);
    cell.hosts.get(4).core.onReplicaExited(0, 1);
    cell.runFor(30_000);

    List.of(5, 6).forEach(slot -> cell.getReplica(0, slot).sendCall(CONTRADICTION));
    cell.runFor(5000);

    assertThat(getFacts().divergence()).endsWith("contradicting_slots=[4,5,6]");
  }

  private Diagnostics.Shard getFacts() {
    return cell.getCoordinator().getStatus().diagnostics().shards().get(0);
  }
}
