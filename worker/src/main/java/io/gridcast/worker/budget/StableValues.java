package io.gridcast.worker.budget;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's methods whose results differ between JVMs. Stored jars refer to the public
 * methods by name and descriptor.
 */
public final class StableValues {
  private static final Map<IdentityKey, Integer> HASHES = new HashMap<>();
  private static final ReferenceQueue<Object> COLLECTED_KEYS = new ReferenceQueue<>();

  /** The JDK caches some of their instances. */
  private static final Set<Class<?>> BOXED_CLASSES =
      Set.of(Boolean.class, Character.class, Byte.class, Short.class, Integer.class, Long.class);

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

  /**
   * Numbers the objects in the order of their first use. A constant's hash follows from its name or
   * value, since each worker first meets it in another call.
   */
  public static int getIdentityHash(@Nullable Object value) {
    if (value == null) {
      return 0;
    }
    String name = findConstantName(value);
    if (name != null) {
      return spreadHash(name.hashCode());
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

  private static @Nullable String findConstantName(Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.getDeclaringClass().getName() + "#" + constant.name();
    } else if (value instanceof Class<?> type) {
      return "class " + type.getName().replaceFirst("\\$\\$Lambda.*|\\$Proxy\\d+$|/.*", "");
    } else if (value instanceof String text) {
      return isInterned(text) ? text : null;
    }
    return BOXED_CLASSES.contains(value.getClass()) ? value.toString() : null;
  }

  /** Interns a copy, so that the check itself does not intern {@code text}. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isInterned(String text) {
    return String.valueOf(text.toCharArray()).intern() == text;
  }

  private static int createHash() {
    return spreadHash(++hashCount);
  }

  private static int spreadHash(int value) {
    return (value * 0x9E3779B9) >>> 1;
  }
}
