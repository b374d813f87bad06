package io.gridcast.grid.gateway;

import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;

/** A value and its quality, apart from the flags that the gateway sets. */
record Reading(double value, Quality quality) {
  Reading(PointUpdate update) {
    this(update.value(), update.quality().getReadingFlags());
  }
}
