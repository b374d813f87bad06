package io.gridcast.replica.budget;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the keys whose {@code hashCode} can differ between JVMs. */
final class KeyHashes {
  /** Bounds the search, which is not charged. A shared object counts once for each path to it. */
  private static final int MAX_OBJECT_COUNT = 1000;

  /** Their hashes depend only on their values, and are equal on JDK 17 and 25. */
  private static final Pattern VALUE_CLASSES =
      Pattern.compile(
          "java\\.lang\\.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)"
              + "|java\\.(math\\.Big(Integer|Decimal)|net\\.URI|util\\.(UUID|Date|BitSet))"
              + "|java\\.time\\.(Instant|Duration|Period|Year(Month)?|MonthDay"
              + "|(Local|Offset|Zoned)(Date|Time|DateTime)|Zone(Offset|Region))");

  private KeyHashes() {}

  /** Also returns true if {@code key} is cyclic, or reaches too many objects to check. */
  static boolean mayHaveJvmDependentHash(Object key) {
    List<@Nullable Object> objects = new ArrayList<>();
    objects.add(key);
    for (int index = 0; index < objects.size(); index++) {
      Object value = objects.get(index);
      if (value == null || VALUE_CLASSES.matcher(value.getClass().getName()).matches()) {
        continue;
      }
      Iterable<?> components = listComponents(value);
      if (components == null) {
        return true;
      }
      for (Iterator<?> iterator = components.iterator(); iterator.hasNext(); ) {
        objects.add(iterator.next());
        if (objects.size() > MAX_OBJECT_COUNT) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the objects that the hash of {@code value} is computed from, or null if unknown. */
  private static @Nullable Iterable<?> listComponents(Object value) {
    if (value instanceof List || value instanceof Set) {
      return (Iterable<?>) value;
    } else if (value instanceof Map<?, ?> map) {
      return map instanceof IdentityHashMap ? null : map.entrySet();
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    }
    boolean isInJar = !value.getClass().getModule().isNamed();
    return isInJar && ValueSizes.hasOwnHashCode(value) ? readSerializedFields(value) : null;
  }

  private static @Nullable Iterable<?> readSerializedFields(Object owner) {
    List<@Nullable Object> values = new ArrayList<>();
    try {
      for (Class<?> type = owner.getClass();
          !type.getModule().isNamed();
          type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
            field.setAccessible(true);
            values.add(InstanceSnapshot.readField(field, owner));
          }
        }
      }
    } catch (LinkageError e) {
      return null; // A field's class is absent.
    }
    return values;
  }
}
