package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client decides from its members' progress frames whether an idle group is stalled. */
class ProgressTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private final ScriptedGroup group = fixture.group;

  /** The slots below it receive other data at 36 kbit/s each. */
  private int busySlotCount;

  @BeforeEach
  void watchProgress() {
    fixture.core.watchProgress(fixture.scheduler.nowNanos);
    fixture.runFor(2500 * MILLI);
  }

  @Test
  void idleGroupCostsOneFrameToEachMemberAndNoRequest() {
    assertThat(isEverStalled(300 * SECOND)).isFalse();

    assertThat(group.replicas)
        .allMatch(replica -> replica.countFrames(ClientFrame.WatchProgress.class) == 1)
        .allMatch(replica -> replica.countFrames(ClientFrame.Submit.class) == 0);
  }

  /** Its members answer everything else, and it is not moving. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void reportsStallWithin3Seconds(int slotCount) {
    busySlotCount = slotCount;
    group.isCommitting = false;

    assertThat(isEverStalled(3 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void needsThreeMembersWithin3Seconds(int silentCount, boolean isStalled) {
    Arrays.stream(group.replicas).limit(silentCount).forEach(ScriptedReplica::becomeSilent);

    assertThat(isEverStalled(3 * SECOND)).isEqualTo(isStalled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoHostileMembersNeitherHideNorCauseAStall(boolean isStalled) {
    for (int slot = 0; slot < Thresholds.MAX_HOSTILE; slot++) {
      ReplicaFrame lie = new ReplicaFrame.Progress(isStalled ? 0 : 10_000, 1L << 61);
      fixture.getReplica(slot).outputFilter =
          frame -> frame instanceof ReplicaFrame.Progress ? lie : frame;
    }
    long outageNanos = fixture.scheduler.nowNanos;
    group.isCommitting = !isStalled;

    assertThat(isEverStalled(3 * SECOND)).isEqualTo(isStalled);
    assertThat(fixture.core.getProgress().commitNanos() <= outageNanos).isEqualTo(isStalled);
  }

  /** The frames wait behind the events of another group, on the connections of their shard. */
  @ParameterizedTest
  @CsvSource({"3, false", "2, true"})
  void backlogOfAnotherGroupIsNoOutage(int slotCount, boolean isStalled) {
    busySlotCount = slotCount;
    delayProgress(4 * SECOND);

    assertThat(isEverStalled(20 * SECOND)).isEqualTo(isStalled);
  }

  @Test
  void reportsOutageWithin3SecondsPlusOneQueueingDelay() {
    busySlotCount = Thresholds.SLOT_COUNT;
    delayProgress(3 * SECOND);
    assertThat(isEverStalled(5 * SECOND)).isFalse();

    group.isCommitting = false;

    assertThat(isEverStalled(6 * SECOND)).isTrue();
  }

  @Test
  void endlessOtherDataDefersReportByAtMost10Seconds() {
    busySlotCount = Thresholds.SLOT_COUNT;
    delayProgress(60 * SECOND);

    assertThat(isEverStalled(5 * SECOND)).isFalse();
    assertThat(isEverStalled(5 * SECOND)).isTrue();
  }

  @Test
  void delayedFrameEndsNoOutageThatBeganAfterItsCommit() {
    delayProgress(6 * SECOND);
    fixture.runFor(4 * SECOND);
    group.isCommitting = false;
    long outageNanos = fixture.scheduler.nowNanos;

    fixture.runFor(10 * SECOND);
    assertThat(fixture.core.getProgress().commitNanos()).isLessThanOrEqualTo(outageNanos);

    group.isCommitting = true;
    fixture.runFor(8 * SECOND);
    assertThat(fixture.core.getProgress().commitNanos()).isGreaterThan(outageNanos);
  }

  @Test
  void redialingHidesNoStall() {
    delayProgress(60 * SECOND);
    for (int count = 0; count < 3; count++) {
      Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
      fixture.runFor(SECOND);
    }

    assertThat(isEverStalled(100 * MILLI)).isTrue();
  }

  @Test
  void watchesAgainOnNewLinks() {
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);

    assertThat(isEverStalled(10 * SECOND)).isFalse();
  }

  private void delayProgress(long delayNanos) {
    for (ScriptedReplica replica : group.replicas) {
      replica.outputFilter =
          frame -> {
            if (frame instanceof ReplicaFrame.Progress) {
              fixture.scheduler.schedule(delayNanos, () -> replica.injectFrame(frame));
              return null;
            }
            return frame;
          };
    }
  }

  private boolean isEverStalled(long durationNanos) {
    boolean isStalled = false;
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 100 * MILLI) {
      for (int slot = 0; slot < busySlotCount; slot++) {
        fixture.clientLinks[slot].receivedBytes += 450;
      }
      fixture.runFor(100 * MILLI);
      isStalled |= fixture.scheduler.nowNanos >= fixture.core.getProgress().stallDeadlineNanos();
    }
    return isStalled;
  }
}
