package io.gridcast.replica.budget;

import java.io.Serializable;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Replaces {@link ConcurrentHashMap.KeySetView}, which has no accessible constructor. */
public final class OrderedKeySet<K, V> extends AbstractSet<K>
    implements InsertionOrder.View, Serializable {
  private static final long serialVersionUID = 1;

  private final ConcurrentHashMap<K, V> map;

  @SuppressWarnings("serial")
  private final @Nullable V mappedValue;

  private OrderedKeySet(ConcurrentHashMap<K, V> map, @Nullable V mappedValue) {
    this.map = Objects.requireNonNull(map);
    this.mappedValue = mappedValue;
  }

  public static <K, V> OrderedKeySet<K, V> createView(ConcurrentHashMap<K, V> map) {
    return new OrderedKeySet<>(map, null);
  }

  public static <K, V> OrderedKeySet<K, V> createView(ConcurrentHashMap<K, V> map, V mappedValue) {
    return new OrderedKeySet<>(map, Objects.requireNonNull(mappedValue));
  }

  public ConcurrentHashMap<K, V> getMap() {
    return map;
  }

  public @Nullable V getMappedValue() {
    return mappedValue;
  }

  @Override
  public Iterator<K> iterator() {
    return map instanceof OrderedConcurrentMap<K, V> ordered
        ? ordered.getInsertionOrder().createIterator(Map.Entry::getKey)
        : map.keySet().iterator();
  }

  @Override
  public int size() {
    return map.size();
  }

  @Override
  public boolean contains(Object key) {
    return map.containsKey(key);
  }

  @Override
  public boolean add(K key) {
    if (mappedValue == null) {
      throw new UnsupportedOperationException();
    }
    return map.putIfAbsent(key, mappedValue) == null;
  }

  @Override
  public boolean remove(Object key) {
    return map.remove(key) != null;
  }
}
