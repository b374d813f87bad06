package io.gridcast.worker.budget;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's methods whose results differ between JVMs and decide the steps of libraries.
 * Each instance of an application has its own copy of this class, as of {@link Probes}, and its
 * fields are reset with the application's.
 */
public final class StableValues {
  private static final CallBudget BUDGET =
      (CallBudget) ((Supplier<?>) StableValues.class.getClassLoader()).get();

  private static final int HASH_STEPS = 50;
  private static final int SORTED_MEMBER_STEPS = 200;

  private static final IdentityHashMap<Object, Integer> INITIALIZER_HASHES =
      new IdentityHashMap<>();

  /** Null until a call needs it, so that a reset discards it. */
  private static @Nullable CallHashes callHashes;

  private static int hashCount;

  private record CallHashes(
      Map<IdentityKey, Integer> hashes, ReferenceQueue<Object> collectedKeys) {}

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

  /** Numbers the objects in the order of their first use. */
  public static int getIdentityHash(@Nullable Object value) {
    BUDGET.chargeSteps(HASH_STEPS);
    if (value == null) {
      return 0;
    }
    if (BUDGET.isInitializing() || INITIALIZER_HASHES.containsKey(value)) {
      return INITIALIZER_HASHES.computeIfAbsent(value, unused -> createHash());
    }
    if (callHashes == null) {
      callHashes = new CallHashes(new HashMap<>(), new ReferenceQueue<>());
    }
    for (Reference<?> key; (key = callHashes.collectedKeys.poll()) != null; ) {
      callHashes.hashes.remove(key);
    }
    return callHashes.hashes.computeIfAbsent(
        new IdentityKey(value, callHashes.collectedKeys), unused -> createHash());
  }

  /** Otherwise the result is {@code text} itself only if this JVM has never interned its like. */
  public static String internCopy(String text) {
    return new String(text).intern();
  }

  /** Sorts the result of a reflective query, which the JVM orders by addresses in its memory. */
  public static Object[] sortMembers(Object[] members) {
    BUDGET.chargeSteps(SORTED_MEMBER_STEPS * members.length);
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
