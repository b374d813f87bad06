package io.gridcast.gateway;

import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;

/**
 * A value and its quality, for comparisons with {@link #matchesReading}.
 *
 * @param isStored whether it was read from the group, where a gateway may have set its NT bit
 */
record Reading(double value, Quality quality, boolean isStored) {
  /** {@code update} is as the outstation has sent it. */
  Reading(PointUpdate update) {
    this(update.value(), update.quality(), false);
  }

  static Reading createStoredReading(PointUpdate update) {
    return new Reading(update.value(), update.quality(), true);
  }

  /** Compares the NT bit only if the outstation has set it or cleared it in both readings. */
  boolean matchesReading(Reading other) {
    return Double.compare(value, other.value) == 0
        && quality.getReadingFlags().equals(other.quality.getReadingFlags())
        && (isStored || other.isStored || isNotTopical() == other.isNotTopical());
  }

  private boolean isNotTopical() {
    return quality.hasFlag(Quality.Flag.NOT_TOPICAL);
  }
}
