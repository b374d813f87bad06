package io.gridcast.worker.budget;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.StringWriter;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.Buffer;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The nominal sizes of the JDK's values. They are equal on every JVM. */
public final class ValueSizes {
  public static final int REFERENCE_BYTES = 4;
  private static final int MAP_ENTRY_BYTES = 8 * REFERENCE_BYTES;

  /** Far less than the JDK's recursive methods need to overflow the stack. */
  private static final int MAX_NESTING_DEPTH = 2000;

  private ValueSizes() {}

  /** Returns 0 for the jar's own classes, whose methods count their steps themselves. */
  public static long getBytes(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return bytes.length;
    } else if (value instanceof String text) {
      return text.length();
    } else if (value instanceof Object[] references) {
      return (long) references.length * REFERENCE_BYTES;
    } else if (value == null || !isImplementedByJdk(value)) {
      return 0;
    } else if (value.getClass().isArray()) {
      return (long) Array.getLength(value) * getElementBytes(value);
    } else if (value instanceof Collection<?> collection) {
      return (long) collection.size() * REFERENCE_BYTES;
    } else if (value instanceof Map<?, ?> map) {
      return (long) map.size() * MAP_ENTRY_BYTES;
    }
    return getScalarBytes(value);
  }

  public static int getElementBytes(@Nullable Object sequence) {
    if (sequence instanceof byte[] || sequence instanceof boolean[]) {
      return 1;
    } else if (sequence instanceof char[] || sequence instanceof short[]) {
      return Character.BYTES;
    } else if (sequence instanceof long[] || sequence instanceof double[]) {
      return Long.BYTES;
    }
    return sequence instanceof CharSequence ? 1 : REFERENCE_BYTES;
  }

  /** Charges for {@code value} and all that it contains, as hashing or printing it visits that. */
  public static void chargeContent(@Nullable Object value, CallBudget budget, int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw budget.rejectCall(
          "a collection contains itself, or exceeds nestingDepth=" + MAX_NESTING_DEPTH);
    }
    budget.chargeBytes(getBytes(value));
    Collection<?> children = null;
    if (value instanceof Object[] elements) {
      children = Arrays.asList(elements);
    } else if (value instanceof Collection<?> elements && isImplementedByJdk(value)) {
      children = elements;
    } else if (value instanceof Map<?, ?> map && isImplementedByJdk(value)) {
      chargeContent(map.keySet(), budget, depth);
      children = map.values();
    } else if (value instanceof Map.Entry<?, ?> entry && isImplementedByJdk(value)) {
      children = Arrays.asList(entry.getKey(), entry.getValue());
      budget.chargeSteps(children.size());
    } else if (value instanceof Optional<?> optional) {
      chargeContent(optional.orElse(null), budget, depth + 1);
    }
    if (children != null) {
      for (Object child : children) {
        chargeContent(child, budget, depth + 1);
      }
    }
  }

  /** A check of the superclass is much faster than one of an interface. */
  public static boolean isContainer(@Nullable Object value) {
    return value instanceof AbstractCollection
        || value instanceof AbstractMap
        || value instanceof AbstractMap.SimpleEntry
        || value instanceof Optional;
  }

  /** A set from {@code newSetFromMap} reveals its map only in the class of its spliterator. */
  public static boolean isIdentityTable(@Nullable Object table) {
    return table instanceof IdentityHashMap
        || (table instanceof Set<?> set
            && set.getClass().getClassLoader() == null
            && IdentityHashMap.class.isAssignableFrom(set.spliterator().getClass().getNestHost()));
  }

  /** Returns whether the jar implements the {@code hashCode} of {@code key}. */
  public static boolean hasOwnHashCode(Object key) {
    return implementsHashCode(key.getClass());
  }

  static boolean implementsHashCode(Class<?> type) {
    try {
      return type.getClassLoader() != null
          && type.getMethod("hashCode").getDeclaringClass().getClassLoader() != null;
    } catch (NoSuchMethodException | LinkageError e) {
      return false; // Another method's signature names an absent class.
    }
  }

  private static long getScalarBytes(Object value) {
    if (value instanceof Buffer buffer) {
      return buffer.remaining();
    } else if (value instanceof CharSequence text) {
      return text.length();
    } else if (value instanceof BigInteger number) {
      return number.bitLength() / Byte.SIZE;
    } else if (value instanceof BigDecimal number) {
      // Most operations expand the exponent, at under half a byte for each digit.
      return getScalarBytes(number.unscaledValue()) + Math.abs((long) number.scale()) / 2;
    } else if (value instanceof BitSet bits) {
      return bits.length() / Byte.SIZE;
    } else if (value instanceof ByteArrayOutputStream output) {
      return output.size();
    } else if (value instanceof ByteArrayInputStream input) {
      return input.available();
    } else if (value instanceof CharArrayWriter output) {
      return output.size();
    } else if (value instanceof StringWriter output) {
      return output.getBuffer().length();
    }
    return value instanceof StringJoiner joiner ? joiner.length() : 0;
  }

  private static boolean isImplementedByJdk(Object value) {
    return value.getClass().getClassLoader() == null
        || value instanceof ArrayList
        || value instanceof LinkedList
        || value instanceof HashMap
        || value instanceof HashSet
        || value instanceof StrongReferences.KeyMap
        || value instanceof OrderedCollections.OrderedSet
        || value instanceof OrderedCollections.OrderedMap;
  }
}
