package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A format founds each group empty, and a restore sends nothing to one that the backup lacks. */
class OmittedGroupTest {
  @Test
  void numbersItsTagsAboveThoseBeforeTheFormat() {
    long earlierNumber = GridGroup.createAdded(TimeUnit.DAYS.toMicros(1)).setTag(100);

    long laterNumber = GridGroup.createAdded(TimeUnit.DAYS.toMicros(2)).setTag(100);

    assertThat(laterNumber).isGreaterThan(earlierNumber);
  }

  @Test
  void initialGroupCountsFromOne() {
    assertThat(new GridGroup(TimeUnit.DAYS.toMicros(1)).setTag(100)).isEqualTo(1);
  }
}
