package io.gridcast.replica.budget;

import java.util.AbstractSet;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replaces {@link IdentityHashMap} in an application, and iterates in insertion order. */
public class OrderedIdentityMap<K, V> extends IdentityHashMap<K, V> {
  private static final long serialVersionUID = 1;

  /** Null until its first use, which may be in the superclass's constructor. */
  private transient @Nullable InsertionOrder<K, V> order;

  public OrderedIdentityMap() {}

  public OrderedIdentityMap(int capacity) {
    super(capacity);
  }

  public OrderedIdentityMap(Map<? extends K, ? extends V> source) {
    super(source);
  }

  @Override
  public V put(K key, V value) {
    getInsertionOrder().addKey(key);
    return super.put(key, value);
  }

  @Override
  public @Nullable V remove(Object key) {
    getInsertionOrder().removeKey(key);
    return super.remove(key);
  }

  /** Compares by identity on every JDK, as the superclass does from JDK 20. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean remove(Object key, Object value) {
    boolean isMapped = super.containsKey(key) && super.get(key) == value;
    if (isMapped) {
      remove(key);
    }
    return isMapped;
  }

  @Override
  public void clear() {
    super.clear();
    getInsertionOrder().removeAllKeys();
  }

  @Override
  public Set<K> keySet() {
    return new Keys();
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
  public void forEach(BiConsumer<? super K, ? super V> action) {
    entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    forEach((key, value) -> super.put(key, function.apply(key, value)));
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    OrderedIdentityMap<K, V> copy = (OrderedIdentityMap<K, V>) super.clone();
    copy.order = copy.createOrder(keySet());
    return copy;
  }

  private InsertionOrder<K, V> getInsertionOrder() {
    if (order == null) {
      order = createOrder(super.keySet());
    }
    return order;
  }

  private InsertionOrder<K, V> createOrder(Set<K> keys) {
    return new InsertionOrder<>(this, keys, super::get, new IdentityHashMap<>());
  }

  private final class Keys extends AbstractSet<K> implements InsertionOrder.View {
    @Override
    public Iterator<K> iterator() {
      return getInsertionOrder().createIterator(Map.Entry::getKey);
    }

    /** Its class identifies the set to {@link ValueSizes#isIdentityTable}. */
    @Override
    public Spliterator<K> spliterator() {
      Spliterator<K> keys = Spliterators.spliterator(this, 0);
      return new Spliterators.AbstractSpliterator<>(size(), Spliterator.ORDERED) {
        @Override
        public boolean tryAdvance(Consumer<? super K> action) {
          return keys.tryAdvance(action);
        }
      };
    }

    @Override
    public int size() {
      return OrderedIdentityMap.this.size();
    }

    @Override
    public boolean contains(Object key) {
      return containsKey(key);
    }

    @Override
    public boolean remove(Object key) {
      boolean isPresent = containsKey(key);
      OrderedIdentityMap.this.remove(key);
      return isPresent;
    }

    @Override
    public boolean removeAll(Collection<?> keys) {
      return removeIf(keys::contains);
    }
  }
}
