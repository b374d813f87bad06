package io.gridcast.grid.gateway;

import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;

/** A value and its quality, apart from the flag that the end of a connection sets. */
record Reading(double value, Quality quality) {
  Reading(PointUpdate update) {
    this(update.value(), update.quality().withFlag(Quality.Flag.NOT_TOPICAL));
  }
}
