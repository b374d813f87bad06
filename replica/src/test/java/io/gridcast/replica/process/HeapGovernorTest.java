package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeapGovernorTest {
  private static final long LIVE_MIB = 10;
  private static final int LIFETIME_SECONDS = 7 * 180;

  private long usedMib = LIVE_MIB;
  private double scale = 1;
  private View view =
      View.INITIAL.replaceSlot(0, new Member(Member.State.MEMBER, 1, VerificationKey.NONE));
  private long maxUsedMib;
  private int collectionCount;

  @Test
  void neverCollectsWithoutPromotion() {
    promoteFor300Seconds(0);
    assertThat(collectionCount).isZero();
  }

  @Test
  void doesNotCollectFor15MinutesAtTheUsualRate() {
    promoteSteadily(50, 15 * 60);
    assertThat(collectionCount).isZero();
  }

  @Test
  void neverCollectsInAMembersLifetimeAt40KibPerSecond() {
    promoteSteadily(40, LIFETIME_SECONDS);
    assertThat(collectionCount).isZero();
  }

  @Test
  @ExpectedFailure("weakened-fault-tests")
  void neverCollectsInAMembersLifetimeAtTheUsualRate() {
    promoteSteadily(50, LIFETIME_SECONDS);
    assertThat(collectionCount).isZero();
  }

  @Test
  void collectsAtMostEvery30SecondsUnderModeratePromotion() {
    promoteFor300Seconds(5);
    assertThat(collectionCount).isEqualTo(10);
  }

  @Test
  void boundsHeapUnderHeavyPromotion() {
    promoteFor300Seconds(50);
    assertThat(maxUsedMib).isEqualTo(LIVE_MIB + 250);
  }

  @Test
  void scalesTheInterval() {
    scale = 0.5;
    promoteFor300Seconds(5);
    assertThat(collectionCount).isEqualTo(20);
  }

  @Test
  void collectsOnlyAtAHigherBoundWhileASlotIsJoining() {
    view = view.replaceSlot(3, new Member(Member.State.JOINING, 1, VerificationKey.NONE));
    promoteFor300Seconds(5);
    assertThat(collectionCount).isEqualTo(3);
    assertThat(maxUsedMib).isEqualTo(LIVE_MIB + 395);
  }

  private void promoteSteadily(int kibPerSecond, int durationSeconds) {
    HeapGovernor governor = new HeapGovernor(() -> usedMib << 20, this::collectGarbage, 0.7, 0);
    for (int second = 1; second <= durationSeconds; second++) {
      usedMib = LIVE_MIB + 16 + second * kibPerSecond / 1024; // With a full young generation.
      governor.collectIfDue(TimeUnit.SECONDS.toNanos(second));
    }
  }

  private void promoteFor300Seconds(int mibPerSecond) {
    HeapGovernor governor = new HeapGovernor(() -> usedMib << 20, this::collectGarbage, scale, 0);
    governor.updateView(view);
    for (int second = 1; second <= 300; second++) {
      usedMib += mibPerSecond;
      maxUsedMib = Math.max(maxUsedMib, usedMib);
      governor.collectIfDue(TimeUnit.SECONDS.toNanos(second));
    }
  }

  private void collectGarbage() {
    usedMib = LIVE_MIB;
    collectionCount++;
  }
}
