package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A format founds each group empty, and a restore sends nothing to one that the backup lacks. */
class OmittedGroupTest {
  @Test
  @ExpectedFailure("restore-repeats-numbers-of-added-group")
  void numbersItsTagsAboveThoseBeforeTheFormat() {
    long earlierNumber = new GridGroup(TimeUnit.DAYS.toMicros(1)).setTag(100);

    long laterNumber = new GridGroup(TimeUnit.DAYS.toMicros(2)).setTag(100);

    assertThat(laterNumber).isGreaterThan(earlierNumber);
  }
}
