package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class GroupProbeTest {
  private long nowNanos;
  private int readCount;

  @Test
  void followerOf300IdleGroupsSendsTenReadsASecond() {
    GroupProbe probe = createProbe(300);

    pollFor(probe, 300, () -> CompletableFuture.completedFuture(readCount++));

    assertThat(readCount).as("the reads of one group in 300 s").isEqualTo(10);
  }

  @Test
  void reportsSilenceOfOneOfTenGroupsWithin3Seconds() {
    assertReportsSilence(10);
  }

  @Test
  @ExpectedFailure("unreachable-comes-late")
  void reportsSilenceOfOneOf300GroupsWithin3Seconds() {
    assertReportsSilence(300);
  }

  private void assertReportsSilence(int groupCount) {
    GroupProbe probe = createProbe(groupCount);

    pollFor(probe, 3, CompletableFuture::new);

    assertThat(probe.getSilenceNanos()).isGreaterThanOrEqualTo(Reachability.GRACE_NANOS);
  }

  private GroupProbe createProbe(int groupCount) {
    GroupProbe probe = new GroupProbe(() -> nowNanos, () -> groupCount);
    probe.recordActivity();
    return probe;
  }

  private void pollFor(GroupProbe probe, int seconds, Supplier<CompletableFuture<?>> read) {
    for (int step = 0; step < 10 * seconds; step++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      probe.pollIdleRead(read);
    }
  }
}
