package io.gridcast.replica.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HistoryHashTest {
  private static final int ENTRY_COUNT = 200;

  @Test
  void resumedChainEqualsTheOriginalWhateverWasReadInBetween() {
    HistoryHash original = new HistoryHash();
    original.addEntry(createEntry(1, 0));
    HistoryHash resumed = new HistoryHash();
    resumed.resumeFrom(original.finishBlock());
    assertThat(resumed.computeDigest()).isEqualTo(original.computeDigest());

    Set<Digest> digests = new HashSet<>();
    for (int index = 2; index <= ENTRY_COUNT; index++) {
      original.addEntry(createEntry(index, 0));
      resumed.addEntry(createEntry(index, 0));
      digests.add(original.computeDigest());
    }

    assertThat(digests).hasSize(ENTRY_COUNT - 1);
    assertThat(resumed.computeDigest()).isEqualTo(original.computeDigest());
  }

  @Test
  void differenceInAnyEntryChangesTheLastDigest() {
    Set<Digest> digests = new HashSet<>();
    for (int changedIndex = 0; changedIndex <= ENTRY_COUNT; changedIndex++) {
      HistoryHash history = new HistoryHash();
      for (int index = 1; index <= ENTRY_COUNT; index++) {
        history.addEntry(createEntry(index, index == changedIndex ? 1 : 0));
      }
      digests.add(history.computeDigest());
    }

    assertThat(digests).hasSize(ENTRY_COUNT + 1);
  }

  private static LogEntry createEntry(long index, long timestampMicros) {
    return new LogEntry.ApplicationActivated(index, timestampMicros, Digest.ZERO);
  }
}
