package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedBroadcastTest {
  private static final long MILLISECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 184, 6144})
  void eachSlotReachesEveryRecipientOnceAndTheFirstCopyIsEarly(int recipientCount) {
    List<Integer> recipients = IntStream.range(0, recipientCount).boxed().toList();
    Map<Integer, Long> firstCopyNanos = new HashMap<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      List<Integer> reached = new ArrayList<>();
      PacedBroadcast<Integer> broadcast = new PacedBroadcast<>(slot);
      broadcast.startBroadcast(recipients, reached::add);
      for (long nextNanos = 0; nextNanos != Long.MAX_VALUE; ) {
        long nowNanos = nextNanos;
        assertThat(nowNanos).isLessThan(250 * MILLISECOND);
        nextNanos = broadcast.sendDueFrames(nowNanos);
        reached.forEach(recipient -> firstCopyNanos.merge(recipient, nowNanos, Math::min));
      }
      assertThat(reached.stream().sorted().toList()).isEqualTo(recipients);
    }
    assertThat(Collections.max(firstCopyNanos.values())).isLessThan(40 * MILLISECOND);
  }

  @Test
  void frequentBroadcastsStarveNoRecipient() {
    List<Integer> recipients = IntStream.range(0, 80).boxed().toList();
    List<Integer> reached = new ArrayList<>();
    PacedBroadcast<Integer> broadcast = new PacedBroadcast<>(0);
    for (int count = 1; count <= 10; count++) {
      broadcast.startBroadcast(recipients, reached::add);
      broadcast.sendDueFrames(0);
      broadcast.sendDueFrames(MILLISECOND);
      assertThat(reached).hasSize(8 * count);
    }
    assertThat(reached).isEqualTo(recipients);
  }
}
