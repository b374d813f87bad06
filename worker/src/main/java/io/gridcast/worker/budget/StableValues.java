package io.gridcast.worker.budget;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's methods whose results differ between JVMs. Stored jars refer to the public
 * methods by name and descriptor.
 */
public final class StableValues {
  private static final Map<IdentityKey, Integer> HASHES = new HashMap<>();
  private static final ReferenceQueue<Object> COLLECTED_KEYS = new ReferenceQueue<>();

  private static int hashCount;

  private static final class IdentityKey extends WeakReference<Object> {
    private final int hash;

    IdentityKey(Object value, ReferenceQueue<Object> queue) {
      super(value, queue);
      hash = System.identityHashCode(value);
    }

    @Override
    public boolean equals(Object other) {
      return other == this
          || (other instanceof IdentityKey key && !refersTo(null) && refersTo(key.get()));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private StableValues() {}

  /** Makes the hashes of a call's new objects independent of the calls that this JVM has run. */
  static void restartIdentityHashes(long logIndex) {
    hashCount = Long.hashCode((logIndex + 1) * 0x9E3779B97F4A7C15L);
  }

  /** Numbers the objects in the order of their first use. */
  public static int getIdentityHash(@Nullable Object value) {
    if (value == null) {
      return 0;
    }
    for (Reference<?> key; (key = COLLECTED_KEYS.poll()) != null; ) {
      HASHES.remove(key);
    }
    return HASHES.computeIfAbsent(new IdentityKey(value, COLLECTED_KEYS), unused -> createHash());
  }

  /** Sorts the result of a reflective query, which the JVM orders by addresses in its memory. */
  public static Object[] sortMembers(Object[] members) {
    IdentityHashMap<Object, String> signatures = new IdentityHashMap<>();
    Arrays.sort(
        members,
        Comparator.comparing(member -> signatures.computeIfAbsent(member, Object::toString)));
    return members;
  }

  private static int createHash() {
    return (++hashCount * 0x9E3779B9) >>> 1;
  }
}
