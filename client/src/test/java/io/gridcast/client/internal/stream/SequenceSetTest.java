package io.gridcast.client.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SequenceSetTest {
  private final SequenceSet set = new SequenceSet();

  @Test
  void equalsBitSetAfterRandomChanges() {
    long seed = 1;
    Random random = new Random(seed);
    BitSet expected = new BitSet();
    for (int step = 0; step < 2000; step++) {
      int first = random.nextInt(50);
      int last = first + random.nextInt(8);
      boolean isAddition = random.nextBoolean();
      expected.set(first, last + 1, isAddition);
      if (isAddition) {
        set.addRange(first, last);
      } else {
        set.removeRange(first, last);
      }
      assertThat(IntStream.range(0, 60).filter(set::containsSequence).toArray())
          .as("seed=%d, step=%d", seed, step)
          .isEqualTo(expected.stream().toArray());
    }
  }

  @Test
  void mergesLowestRangesAboveItsLimit() {
    IntStream.rangeClosed(0, SequenceSet.MAX_RANGE_COUNT)
        .forEach(index -> set.addRange(2L * index, 2L * index));

    assertThat(IntStream.range(0, 6).filter(set::containsSequence)).containsExactly(0, 1, 2, 4);
  }
}
