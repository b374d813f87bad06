package io.gridcast.replica.budget;

import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ConcurrentHashMap} in an application, and iterates in insertion order. Java
 * cannot override {@code keySet} with another result type, so the instrumenter adds a subclass that
 * does.
 */
public class OrderedConcurrentMap<K, V> extends ConcurrentHashMap<K, V> {
  private static final long serialVersionUID = 1;

  /** Null until its first use, which may be in the superclass's constructor. */
  private transient @Nullable InsertionOrder<K, V> order;

  public OrderedConcurrentMap() {}

  public OrderedConcurrentMap(int capacity) {
    super(capacity);
  }

  public OrderedConcurrentMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public OrderedConcurrentMap(int capacity, float loadFactor, int concurrencyLevel) {
    super(capacity, loadFactor, concurrencyLevel);
  }

  public OrderedConcurrentMap(Map<? extends K, ? extends V> source) {
    super(source);
  }

  @Override
  public V put(K key, V value) {
    return recordKey(key, super.put(key, value));
  }

  @Override
  public V putIfAbsent(K key, V value) {
    return recordKey(key, super.putIfAbsent(key, value));
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> source) {
    source.forEach((key, value) -> recordKey(key, super.put(key, value)));
  }

  @Override
  public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    Objects.requireNonNull(function);
    V value = super.get(key);
    // The JDK detects a nested update only if two keys share a bin, which depends on their hashes.
    if (value == null && (value = function.apply(key)) != null) {
      storeResult(key, value);
    }
    return value;
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    V value = super.get(key);
    return value == null ? null : storeResult(key, function.apply(key, value));
  }

  @Override
  public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return storeResult(key, function.apply(key, super.get(key)));
  }

  @Override
  public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    Objects.requireNonNull(value);
    V previous = super.get(key);
    return storeResult(key, previous == null ? value : function.apply(previous, value));
  }

  @Override
  public @Nullable V remove(Object key) {
    getInsertionOrder().removeKey(key);
    return super.remove(key);
  }

  @Override
  public boolean remove(Object key, Object value) {
    boolean isRemoved = super.remove(key, value);
    if (isRemoved) {
      getInsertionOrder().removeKey(key);
    }
    return isRemoved;
  }

  @Override
  public void clear() {
    super.clear();
    getInsertionOrder().removeAllKeys();
  }

  @Override
  public boolean containsValue(Object value) {
    return values().stream().anyMatch(value::equals);
  }

  @Override
  public Collection<V> values() {
    return getInsertionOrder().createValues();
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return getInsertionOrder().createEntries();
  }

  @Override
  public Enumeration<K> keys() {
    return Collections.enumeration(OrderedKeySet.createView(this));
  }

  @Override
  public Enumeration<V> elements() {
    return Collections.enumeration(values());
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    forEach((key, value) -> super.replace(key, function.apply(key, value)));
  }

  @Override
  public String toString() {
    return entrySet().stream().map(String::valueOf).collect(Collectors.joining(", ", "{", "}"));
  }

  final InsertionOrder<K, V> getInsertionOrder() {
    if (order == null) {
      order = new InsertionOrder<>(this, super.keySet(), super::get, new HashMap<>());
    }
    return order;
  }

  private V recordKey(K key, V previous) {
    if (previous == null) {
      getInsertionOrder().addKey(key);
    }
    return previous;
  }

  private V storeResult(K key, V value) {
    if (value != null) {
      recordKey(key, super.put(key, value));
    } else if (super.remove(key) != null) {
      getInsertionOrder().removeKey(key);
    }
    return value;
  }
}
