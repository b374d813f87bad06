package io.gridcast.worker.budget;

import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the factories of immutable sets and maps, whose iteration order each JVM randomizes,
 * with ones that keep the insertion order. Stored jars refer to these methods by name and
 * descriptor.
 */
public final class OrderedCollections {
  /** The tags of {@code java.util.CollSer}, which are part of the JDK's serialized form. */
  private static final int SET_TAG = 2;

  private static final int MAP_TAG = 3;

  /** Is serialized as the JDK's immutable set, but never in the order of identity hashes. */
  static final class OrderedSet<T> extends AbstractSet<T> implements Serializable {
    private static final long serialVersionUID = 1;

    private final transient Set<T> elements;

    private OrderedSet(Set<T> elements) {
      this.elements = elements;
    }

    @Override
    public Iterator<T> iterator() {
      return Collections.unmodifiableSet(elements).iterator();
    }

    @Override
    public Spliterator<T> spliterator() {
      return elements.spliterator();
    }

    @Override
    public boolean contains(Object element) {
      return elements.contains(Objects.requireNonNull(element));
    }

    @Override
    public int size() {
      return elements.size();
    }

    private Object writeReplace() {
      return KeyHashes.mayHaveJvmDependentHash(elements)
          ? createSerialProxy(SET_TAG, elements.toArray())
          : Set.of(elements.toArray());
    }
  }

  /** Is serialized as the JDK's immutable map, with the same exception. */
  static final class OrderedMap extends AbstractMap<Object, Object> implements Serializable {
    private static final long serialVersionUID = 1;

    private final transient Map<Object, Object> entries;

    private OrderedMap(Map<Object, Object> entries) {
      this.entries = entries;
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return Collections.unmodifiableMap(entries).entrySet();
    }

    @Override
    public Set<Object> keySet() {
      return Collections.unmodifiableSet(entries.keySet());
    }

    @Override
    public @Nullable Object get(Object key) {
      return entries.get(Objects.requireNonNull(key));
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    private Object writeReplace() {
      return KeyHashes.mayHaveJvmDependentHash(entries.keySet())
          ? createSerialProxy(
              MAP_TAG,
              entries.entrySet().stream()
                  .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                  .toArray())
          : Map.copyOf(entries);
    }
  }

  private OrderedCollections() {}

  public static Set<Object> createSet(Object[] elements) {
    Set<Object> set = new LinkedHashSet<>();
    for (Object element : elements) {
      if (!set.add(Objects.requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element: " + element);
      }
    }
    return wrapSet(set);
  }

  public static <T> Set<T> copySet(Collection<T> elements) {
    return wrapSet(new LinkedHashSet<>(List.copyOf(elements)));
  }

  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      putUnique(map, keysAndValues[index], keysAndValues[index + 1]);
    }
    return wrapMap(map);
  }

  public static Map<Object, Object> createMapOfEntries(Map.Entry<?, ?>[] entries) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : entries) {
      putUnique(map, entry.getKey(), entry.getValue());
    }
    return wrapMap(map);
  }

  public static Map<Object, Object> copyMap(Map<?, ?> source) {
    return createMapOfEntries(source.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), OrderedCollections::copySet);
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keys, Function<T, V> values) {
    return toUnmodifiableMap(
        keys,
        values,
        (first, second) -> {
          throw new IllegalStateException(
              "Duplicate key (attempted merging values " + first + " and " + second + ")");
        });
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merger) {
    return Collectors.collectingAndThen(
        Collectors.toMap(keys, values, merger, LinkedHashMap::new), OrderedCollections::copyMap);
  }

  private static <T> Set<T> wrapSet(Set<T> elements) {
    return elements.size() <= 1 ? Set.copyOf(elements) : new OrderedSet<>(elements);
  }

  private static Map<Object, Object> wrapMap(Map<Object, Object> entries) {
    return entries.size() <= 1 ? Map.copyOf(entries) : new OrderedMap(entries);
  }

  /** Returns the object that the JDK's immutable collections write in their place. */
  private static Object createSerialProxy(int tag, Object[] elements) {
    try {
      Constructor<?> constructor =
          Class.forName("java.util.CollSer").getDeclaredConstructor(int.class, Object[].class);
      JdkFields.setAccessible(constructor, true);
      return constructor.newInstance(tag, elements);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create java.util.CollSer: " + e, e);
    }
  }

  private static void putUnique(Map<Object, Object> map, Object key, Object value) {
    if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
      throw new IllegalArgumentException("duplicate key: " + key);
    }
  }
}
