package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.AuditEvent;
import org.junit.jupiter.api.Test;

class RefillDeadlineTest {
  /** The deadline is 60 s, and one large shard takes 20 s alone. */
  @Test
  void restartedHostIsOverdueOnlyAfterTheTimeThatItsStatesExplain() {
    SimulatedCell cell = RebuildTest.startCellWithLargeShards(200_000_000);
    cell.hosts.get(3).crash();
    cell.hosts.get(3).start();

    cell.runFor(200_000);
    assertThat(cell.getEvents(AuditEvent.Type.OVERDUE))
        .extracting(AuditEvent::shard)
        .containsExactly(4);

    cell.runFor(30_000);
    assertThat(cell.getEvents(AuditEvent.Type.OVERDUE)).hasSize(5);
  }
}
