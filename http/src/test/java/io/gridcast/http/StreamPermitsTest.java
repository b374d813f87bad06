package io.gridcast.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamPermitsTest {
  private final List<String> closedStreams = new ArrayList<>();
  private long nowNanos;
  private final StreamPermits permits = new StreamPermits(2, () -> nowNanos);

  @Test
  void newStreamReplacesTheOldestAfter30Seconds() throws InterruptedException {
    assertThat(tryOpenStream("first")).isTrue();
    nowNanos = 1;
    assertThat(tryOpenStream("second")).isTrue();
    assertThat(tryOpenStream("early")).isFalse();

    nowNanos = StreamPermits.MIN_AGE_NANOS;

    assertThat(tryOpenStream("third")).isTrue();
    assertThat(tryOpenStream("fourth")).isFalse();
    assertThat(closedStreams).containsExactly("first");
  }

  @Test
  void closesNoStreamBelowTheLimit() throws InterruptedException {
    Runnable ended = () -> closedStreams.add("ended");
    assertThat(tryOpenStream("first")).isTrue();
    assertThat(permits.tryAcquire(ended, 0)).isTrue();
    permits.releasePermit(ended);

    nowNanos = StreamPermits.MIN_AGE_NANOS;

    assertThat(tryOpenStream("second")).isTrue();
    assertThat(closedStreams).isEmpty();
  }

  private boolean tryOpenStream(String name) throws InterruptedException {
    return permits.tryAcquire(() -> closedStreams.add(name), 0);
  }
}
