package io.gridcast.hostile;

import java.util.LinkedHashSet;
import java.util.Set;

/** A set that forgets its oldest elements. */
final class RecentSet<T> {
  private static final int MAX_SIZE = 1024;

  private final Set<T> elements = new LinkedHashSet<>();

  void add(T element) {
    if (elements.add(element) && elements.size() > MAX_SIZE) {
      elements.remove(elements.iterator().next());
    }
  }

  boolean remove(T element) {
    return elements.remove(element);
  }
}
