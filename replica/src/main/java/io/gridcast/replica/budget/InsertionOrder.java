package io.gridcast.replica.budget;

import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a hash table got its keys, and views of the table in that order. An iterator
 * tolerates changes of the table, and omits the keys that were added after its creation.
 */
final class InsertionOrder<K, V> {
  /** Marks the collections whose work is not counted, like that of the JDK's. */
  interface View {}

  /** A removed node keeps its successor, for the iterators that have reached it. */
  static final class Node<K> {
    final K key;
    final long sequence;
    @Nullable Node<K> previous;
    @Nullable Node<K> next;
    boolean isRemoved;

    Node(K key, long sequence) {
      this.key = key;
      this.sequence = sequence;
    }
  }

  private final Map<K, V> table;
  private final Function<K, V> valueReader;
  private final Map<Object, Node<K>> nodes;
  private @Nullable Node<K> first;
  private @Nullable Node<K> last;
  private long nextSequence;

  /** {@code nodes} is an empty map that compares keys as {@code table} does. */
  InsertionOrder(
      Map<K, V> table, Set<K> keys, Function<K, V> valueReader, Map<Object, Node<K>> nodes) {
    this.table = table;
    this.valueReader = valueReader;
    this.nodes = nodes;
    keys.forEach(this::addKey);
  }

  void addKey(K key) {
    Node<K> node = new Node<>(key, nextSequence++);
    if (nodes.putIfAbsent(key, node) == null) {
      node.previous = last;
      if (last == null) {
        first = node;
      } else {
        last.next = node;
      }
      last = node;
    }
  }

  void removeKey(Object key) {
    Node<K> node = nodes.remove(key);
    if (node == null) {
      return;
    }
    node.isRemoved = true;
    if (node.previous == null) {
      first = node.next;
    } else {
      node.previous.next = node.next;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
  }

  void removeAllKeys() {
    for (Node<K> node = first; node != null; node = node.next) {
      node.isRemoved = true;
    }
    nodes.clear();
    first = null;
    last = null;
  }

  <T> Iterator<T> createIterator(Function<Map.Entry<K, V>, T> projection) {
    long endSequence = nextSequence;
    return new Iterator<>() {
      private @Nullable Node<K> candidate = first;
      private Map.@Nullable Entry<K, V> nextEntry;
      private Map.@Nullable Entry<K, V> lastEntry;

      @Override
      public boolean hasNext() {
        while (nextEntry == null && candidate != null && candidate.sequence < endSequence) {
          nextEntry = candidate.isRemoved ? null : new TableEntry(candidate.key);
          candidate = candidate.next;
        }
        return nextEntry != null;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        lastEntry = Objects.requireNonNull(nextEntry);
        nextEntry = null;
        return projection.apply(lastEntry);
      }

      @Override
      public void remove() {
        if (lastEntry == null) {
          throw new IllegalStateException();
        }
        table.remove(lastEntry.getKey());
        lastEntry = null;
      }
    };
  }

  Collection<V> createValues() {
    return new Values();
  }

  Set<Map.Entry<K, V>> createEntries() {
    return new Entries();
  }

  private final class TableEntry extends AbstractMap.SimpleEntry<K, V> {
    private static final long serialVersionUID = 1;

    TableEntry(K key) {
      super(key, valueReader.apply(key));
    }

    @Override
    public V setValue(V value) {
      table.put(getKey(), value);
      return super.setValue(value);
    }
  }

  private final class Values extends AbstractCollection<V> implements View {
    @Override
    public Iterator<V> iterator() {
      return createIterator(Map.Entry::getValue);
    }

    @Override
    public boolean contains(Object value) {
      return table.containsValue(value);
    }

    @Override
    public int size() {
      return nodes.size();
    }
  }

  private final class Entries extends AbstractSet<Map.Entry<K, V>> implements View {
    @Override
    public Iterator<Map.Entry<K, V>> iterator() {
      return createIterator(Function.identity());
    }

    @Override
    public boolean contains(Object element) {
      return element instanceof Map.Entry<?, ?> entry
          && nodes.containsKey(entry.getKey())
          && Objects.equals(table.get(entry.getKey()), entry.getValue());
    }

    @Override
    public boolean remove(Object element) {
      return element instanceof Map.Entry<?, ?> entry
          && table.remove(entry.getKey(), entry.getValue());
    }

    @Override
    public int size() {
      return nodes.size();
    }
  }
}
