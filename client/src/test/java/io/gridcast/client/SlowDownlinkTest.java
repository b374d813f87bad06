package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import org.junit.jupiter.api.Test;

/** A follower reads a backlog, and the frames of all members share one FIFO downlink. */
class SlowDownlinkTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private long drainedAtNanos = Long.MIN_VALUE;

  @Test
  void leaseOutlastsABacklogAt4MegabitsPerSecond() {
    assertThat(countSamplesWithoutLease(4_096_000, StreamStart.at(1))).isZero();
  }

  @Test
  void leaseOutlastsABacklogAt256KilobitsPerSecond() {
    assertThat(countSamplesWithoutLease(256_000, StreamStart.at(1))).isZero();
  }

  /** The request that locates the start is so small that the link looks fast. */
  @Test
  void leaseOutlastsALocatedBacklogAt256KilobitsPerSecond() {
    assertThat(countSamplesWithoutLease(256_000, StreamStart.OLDEST)).isZero();
  }

  private int countSamplesWithoutLease(long bitsPerSecond, StreamStart start) {
    for (int index = 0; index < 30_000; index++) {
      fixture.group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[32]);
    }
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.limitsWindowBytes = true;
      replica.outputFilter =
          frame -> {
            long nowNanos = fixture.scheduler.nowNanos;
            drainedAtNanos =
                Math.max(drainedAtNanos, nowNanos)
                    + 8 * SECOND * frame.encode().length / bitsPerSecond;
            fixture.scheduler.schedule(drainedAtNanos - nowNanos, () -> replica.injectFrame(frame));
            return null;
          };
    }
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, start, recorder, recorder::recordFailure);
    int sampleCount = 0;
    for (int step = 0; step < 600; step++) {
      fixture.runFor(100 * MILLI);
      sampleCount += fixture.getStatus().leased() ? 0 : 1;
    }
    assertThat(recorder.calls).contains("event 1");
    return sampleCount;
  }
}
