package io.gridcast.worker.budget;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's classes whose content depends on the garbage collector, or is kept outside the
 * application's own objects. The reset at each checkpoint releases what these hold.
 */
public final class StrongReferences {
  private StrongReferences() {}

  /** Replaces {@link SoftReference}. */
  public static class Soft<T> extends SoftReference<T> {
    @SuppressWarnings("UnusedVariable")
    private @Nullable T referent;

    public Soft(T referent) {
      this(referent, null);
    }

    public Soft(T referent, @Nullable ReferenceQueue<? super T> queue) {
      super(referent, queue);
      this.referent = referent;
    }

    @Override
    public void clear() {
      super.clear();
      referent = null;
    }
  }

  /** Replaces {@link WeakReference}. */
  public static class Weak<T> extends WeakReference<T> {
    @SuppressWarnings("UnusedVariable")
    private @Nullable T referent;

    public Weak(T referent) {
      this(referent, null);
    }

    public Weak(T referent, @Nullable ReferenceQueue<? super T> queue) {
      super(referent, queue);
      this.referent = referent;
    }

    @Override
    public void clear() {
      super.clear();
      referent = null;
    }
  }

  /** Replaces {@link WeakHashMap}, whose other methods insert through {@code put}. */
  public static class KeyMap<K, V> extends WeakHashMap<K, V> {
    /** Null until its first use, which may be in the superclass's constructor. */
    private @Nullable List<K> retainedKeys;

    public KeyMap() {}

    public KeyMap(int capacity) {
      super(capacity);
    }

    public KeyMap(int capacity, float loadFactor) {
      super(capacity, loadFactor);
    }

    public KeyMap(Map<? extends K, ? extends V> source) {
      super(source);
    }

    @Override
    public V put(K key, V value) {
      int previousSize = super.size();
      V previousValue = super.put(key, value);
      if (retainedKeys == null || retainedKeys.size() > 2 * previousSize) {
        retainedKeys = new ArrayList<>(super.keySet()); // Releases the removed keys.
      }
      if (super.size() > previousSize) {
        retainedKeys.add(key);
      }
      return previousValue;
    }
  }

  /** Replaces {@link ClassValue}, whose values in the JDK's classes would outlive the instance. */
  public abstract static class ClassMap<T> extends ClassValue<T> {
    private final Map<Class<?>, T> values = new LinkedHashMap<>();

    @Override
    public T get(Class<?> type) {
      if (!values.containsKey(type)) {
        values.put(type, computeValue(type));
      }
      return values.get(type);
    }

    @Override
    public void remove(Class<?> type) {
      values.remove(type);
    }
  }
}
