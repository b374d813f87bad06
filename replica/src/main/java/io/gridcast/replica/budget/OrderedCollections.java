package io.gridcast.replica.budget;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Replaces the JDK's factories of sets and maps, whose iteration order differs between JVMs, with
 * ones that keep the insertion order. The order decides the steps of a search or a sort. Stored
 * jars refer to these methods by name and descriptor.
 */
public final class OrderedCollections {
  private OrderedCollections() {}

  public static Set<Object> createSet(Object[] elements) {
    Set<Object> set = new LinkedHashSet<>();
    for (Object element : elements) {
      if (!set.add(Objects.requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element: " + element);
      }
    }
    return Collections.unmodifiableSet(set);
  }

  public static <T> Set<T> copySet(Collection<T> elements) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(List.copyOf(elements)));
  }

  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      putUnique(map, keysAndValues[index], keysAndValues[index + 1]);
    }
    return Collections.unmodifiableMap(map);
  }

  public static Map<Object, Object> createMapOfEntries(Map.Entry<?, ?>[] entries) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : entries) {
      putUnique(map, entry.getKey(), entry.getValue());
    }
    return Collections.unmodifiableMap(map);
  }

  public static Map<Object, Object> copyMap(Map<?, ?> source) {
    return createMapOfEntries(source.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(LinkedHashSet::new);
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), OrderedCollections::copySet);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keys, Function<T, V> values) {
    return toMap(
        keys,
        values,
        (first, second) -> {
          throw new IllegalStateException(
              "Duplicate key (attempted merging values " + first + " and " + second + ")");
        });
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merger) {
    return Collectors.toMap(keys, values, merger, LinkedHashMap::new);
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keys, Function<T, V> values) {
    return Collectors.collectingAndThen(toMap(keys, values), OrderedCollections::copyMap);
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merger) {
    return Collectors.collectingAndThen(toMap(keys, values, merger), OrderedCollections::copyMap);
  }

  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> keys) {
    return groupingBy(keys, Collectors.toList());
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> groupingBy(
      Function<T, K> keys, Collector<T, ?, V> downstream) {
    return Collectors.groupingBy(keys, LinkedHashMap::new, downstream);
  }

  private static void putUnique(Map<Object, Object> map, Object key, Object value) {
    if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
      throw new IllegalArgumentException("duplicate key: " + key);
    }
  }
}
