package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.replica.LoadMeter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntervalControllerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SAMPLE_NANOS = 20 * MILLISECOND;
  private static final int SAMPLES_PER_SECOND = 50;

  private static final LoadMeter.Sample OVERLOADED = createSample(0, 20, 0);
  private static final LoadMeter.Sample BUSY = createSample(4, 2, 0);
  private static final LoadMeter.Sample IDLE = createSample(16, 1, 0);

  private final IntervalController controller = new IntervalController(0);
  private final IntervalController.GroupInterval group = controller.new GroupInterval();
  private final IntervalController.GroupInterval otherGroup = controller.new GroupInterval();
  private List<IntervalController.Sender> senders = createSenders(800);
  private int requestsPerSecond = 8000;
  private long commitNanos = 5 * MILLISECOND;
  private long otherBacklogNanos;
  private long nowNanos;
  private int requestCount;

  @Test
  void lastingOverloadRaisesTheIntervalAndItsEndRemovesIt() {
    assertThat(runSamples(SAMPLES_PER_SECOND / 2, OVERLOADED)).isBetween(100, 140);
    assertThat(runSamples(3 * SAMPLES_PER_SECOND, OVERLOADED)).as("the limit").isEqualTo(320);
    assertThat(runSamples(SAMPLES_PER_SECOND / 2, IDLE)).isZero();
  }

  @Test
  void limitFollowsTheShareOfACoreThatTheThreadGets() {
    senders = createSenders(160);
    requestsPerSecond = 500;
    LoadMeter.Sample starved = new LoadMeter.Sample(SAMPLE_NANOS, 0, SAMPLE_NANOS, 0, 10);

    assertThat(runSamples(5 * SAMPLES_PER_SECOND, starved)).isEqualTo(640);
  }

  @Test
  void repeatedShortStallsLeaveNoInterval() {
    for (int count = 0; count < 20; count++) {
      assertThat(runSamples(3, OVERLOADED)).isLessThan(30);
      assertThat(runSamples(4, BUSY)).isZero();
    }
  }

  @Test
  void longRoundsWithFewRequestsStartNoInterval() {
    requestsPerSecond = 1500;

    assertThat(runSamples(5 * SAMPLES_PER_SECOND, OVERLOADED)).isZero();
  }

  /** Consoles can delay their own commands, and a disk all of them. */
  @Test
  void slowCommitsWithSpareCpuStartNoIntervalAndKeepNone() {
    commitNanos = 500 * MILLISECOND;
    assertThat(runSamples(5 * SAMPLES_PER_SECOND, IDLE)).isZero();
    runSamples(5 * SAMPLES_PER_SECOND, OVERLOADED);
    assertThat(runSamples(SAMPLES_PER_SECOND / 2, IDLE)).isZero();
  }

  @Test
  void busyMemberWhoseQuorumIsSlowAsksForAnInterval() {
    assertThat(runSamples(SAMPLES_PER_SECOND, BUSY)).isZero();
    commitNanos = 100 * MILLISECOND;

    assertThat(runSamples(SAMPLES_PER_SECOND, BUSY)).isBetween(100, 200);
  }

  @Test
  void backlogOfOneGroupStartsOnlyItsOwnInterval() {
    otherBacklogNanos = 500 * MILLISECOND;

    assertThat(runSamples(5 * SAMPLES_PER_SECOND, createSample(0, 20, 11))).isZero();
    assertThat(otherGroup.getIntervalMillis()).isEqualTo(320);
  }

  @Test
  void fewIdentitiesCauseOnlyAShortInterval() {
    senders = createSenders(20);

    assertThat(runSamples(5 * SAMPLES_PER_SECOND, OVERLOADED)).isLessThanOrEqualTo(8);
  }

  @Test
  void identitiesThatIgnoreTheIntervalShareATenthOfTheThread() {
    requestsPerSecond = 2500;
    runSamples(3 * SAMPLES_PER_SECOND, OVERLOADED);
    List<IntervalController.Sender> hostileSenders = createSenders(20);
    long[] pausedUntilNanos = new long[hostileSenders.size()];
    int readCount = 0;

    for (int step = 0; step < 10_000; step++, nowNanos += MILLISECOND) {
      for (int index = 0; index < hostileSenders.size(); index++) {
        if (pausedUntilNanos[index] <= nowNanos) {
          pausedUntilNanos[index] =
              group.recordRequest(hostileSenders.get(index), false, 0, nowNanos);
          readCount++;
        }
      }
      assertThat(group.recordRequest(senders.get(step % senders.size()), false, 0, nowNanos))
          .isEqualTo(nowNanos);
      assertThat(group.recordRequest(hostileSenders.get(0), true, 0, nowNanos))
          .as("a command")
          .isEqualTo(nowNanos);
    }

    assertThat(readCount / 10).isBetween(1000, 1000 + 45 * hostileSenders.size());
  }

  /** Returns the interval of {@code group} afterwards. */
  private int runSamples(int sampleCount, LoadMeter.Sample sample) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += SAMPLE_NANOS;
      for (int count = 0; count < requestsPerSecond / SAMPLES_PER_SECOND; count++) {
        group.recordRequest(senders.get(requestCount++ % senders.size()), false, 0, nowNanos);
      }
      controller.finishSample(sample, commitNanos);
      group.updateInterval(sample, 0);
      otherGroup.updateInterval(sample, otherBacklogNanos);
      if (nowNanos % (SAMPLES_PER_SECOND * SAMPLE_NANOS) == 0) {
        controller.runTick();
      }
    }
    return group.getIntervalMillis();
  }

  private static LoadMeter.Sample createSample(
      long idleMillis, long roundMillis, long applyMillis) {
    return new LoadMeter.Sample(
        SAMPLE_NANOS,
        idleMillis * MILLISECOND,
        roundMillis * MILLISECOND,
        applyMillis * MILLISECOND,
        1);
  }

  private static List<IntervalController.Sender> createSenders(int count) {
    return Stream.generate(IntervalController.Sender::new).limit(count).toList();
  }
}
