package io.gridcast.replica.budget;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.Map;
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

  /** Replaces {@link java.util.WeakHashMap}. */
  public static class KeyMap<K, V> extends LinkedHashMap<K, V> {
    private static final long serialVersionUID = 1;

    public KeyMap() {}

    public KeyMap(int capacity) {
      super(capacity);
    }

    public KeyMap(int capacity, float loadFactor) {
      super(capacity, loadFactor);
    }

    public KeyMap(Map<? extends K, ? extends V> source) {
      putAll(source);
    }

    public static <K, V> KeyMap<K, V> newWeakHashMap(int entryCount) {
      return new KeyMap<>(entryCount);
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
