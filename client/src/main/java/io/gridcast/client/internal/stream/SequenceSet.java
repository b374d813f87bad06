package io.gridcast.client.internal.stream;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A set of sequence numbers in bounded memory. Above {@link #MAX_RANGE_COUNT} ranges it also
 * contains the numbers between its lowest ones.
 */
final class SequenceSet {
  static final int MAX_RANGE_COUNT = 1024;

  /** Maps each range's first number to its last. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  boolean containsSequence(long sequence) {
    Map.Entry<Long, Long> range = ranges.floorEntry(sequence);
    return range != null && range.getValue() >= sequence;
  }

  void addRange(long first, long last) {
    removeRange(first, last);
    Map.Entry<Long, Long> previous = ranges.lowerEntry(first);
    ranges.put(
        previous != null && previous.getValue() == first - 1 ? previous.getKey() : first, last);
    while (ranges.size() > MAX_RANGE_COUNT) {
      long lowest = ranges.pollFirstEntry().getKey();
      ranges.put(lowest, ranges.pollFirstEntry().getValue());
    }
  }

  void removeRange(long first, long last) {
    if (first > last) {
      return;
    }
    Long lowest = ranges.floorKey(first);
    for (long start :
        List.copyOf(ranges.subMap(lowest == null ? first : lowest, true, last, true).keySet())) {
      long end = Objects.requireNonNull(ranges.remove(start));
      if (start < first) {
        ranges.put(start, Math.min(end, first - 1));
      }
      if (end > last) {
        ranges.put(last + 1, end);
      }
    }
  }

  /** Adds all numbers to {@code target}, and empties this set. */
  void moveSequencesTo(SequenceSet target) {
    ranges.forEach(target::addRange);
    ranges.clear();
  }
}
