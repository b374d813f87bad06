package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewCheckpointTest {
  private final ExecutorFixture fixture = new ExecutorFixture();
  private View view = View.INITIAL;

  @Test
  void idleGroupTakesACheckpointOnlyWhileAReplicaIsDown() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      assertThat(commitView(slot, Member.State.MEMBER)).isFalse();
    }
    assertThat(commitView(0, Member.State.JOINING)).isFalse();
    assertThat(commitView(0, Member.State.DOWN)).isTrue();
    assertThat(commitView(1, Member.State.DOWN)).isTrue();
    assertThat(commitView(2, Member.State.DOWN)).isTrue();
    assertThat(commitView(3, Member.State.DOWN)).as("3 members commit none").isFalse();
    assertThat(commitView(3, Member.State.MEMBER)).isTrue();
  }

  /** Returns whether the view makes a checkpoint due. */
  private boolean commitView(int slot, Member.State state) {
    long index = fixture.executor.getAppliedIndex() + 1;
    view = view.replaceSlot(slot, new Member(state, index, VerificationKey.NONE));
    fixture.executor.applyEntry(
        new LogEntry.ViewCommitted(index, fixture.nowMicros, 0, view, 0), List.of(), fixture);
    return fixture.executor.isCheckpointDue();
  }
}
