package io.gridcast.worker.budget;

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
  /** Bounds the search of one key. A shared object counts once for each path to it. */
  private static final int MAX_OBJECT_COUNT = 1000;

  /** Bounds the mean over many keys, which may all reach one large object. */
  private static final int MAX_MEAN_OBJECT_COUNT = 32;

  /** Their hashes depend only on their values, and are equal on JDK 17 and 25. */
  private static final Pattern VALUE_CLASSES =
      Pattern.compile(
          "java\\.lang\\.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)"
              + "|java\\.(math\\.Big(Integer|Decimal)|net\\.URI|util\\.(UUID|Date|BitSet))"
              + "|java\\.time\\.(Instant|Duration|Period|Year(Month)?|MonthDay"
              + "|(Local|Offset|Zoned)(Date|Time|DateTime)|Zone(Offset|Region))");

  private static final Set<Class<?>> STATELESS_CLASSES =
      Set.of(Object.class, Record.class, Number.class);

  /** {@code fields} is null unless they are the whole state of a class of the jar. */
  private record Layout(boolean isValue, @Nullable List<Field> fields) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return new Layout(
              VALUE_CLASSES.matcher(type.getName()).matches(), listHashedFields(type));
        }
      };

  private KeyHashes() {}

  /**
   * Also returns true if one of {@code keys} is cyclic, or they reach too many objects to check.
   */
  static boolean mayHaveJvmDependentHash(Iterable<?> keys) {
    int maxCount = MAX_OBJECT_COUNT;
    List<@Nullable Object> objects = new ArrayList<>();
    for (Object key : keys) {
      objects.clear();
      objects.add(key);
      if (!addComponents(objects, maxCount)) {
        return true;
      }
      maxCount = Math.min(MAX_OBJECT_COUNT, maxCount - objects.size() + MAX_MEAN_OBJECT_COUNT);
    }
    return false;
  }

  /** Returns false at an unknown object, or beyond {@code maxCount} objects. */
  private static boolean addComponents(List<@Nullable Object> objects, int maxCount) {
    for (int index = 0; index < objects.size(); index++) {
      Object value = objects.get(index);
      if (value == null || LAYOUTS.get(value.getClass()).isValue()) {
        continue;
      }
      Iterable<?> components = listComponents(value);
      if (components == null) {
        return false;
      }
      for (Iterator<?> iterator = components.iterator(); iterator.hasNext(); ) {
        objects.add(iterator.next());
        if (objects.size() > maxCount) {
          return false;
        }
      }
    }
    return true;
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
    List<Field> fields = LAYOUTS.get(value.getClass()).fields();
    if (fields == null) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>();
    fields.forEach(field -> values.add(readField(field, value)));
    return values;
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read field=" + field, e);
    }
  }

  private static boolean implementsHashCode(Class<?> type) {
    try {
      return type.getMethod("hashCode").getDeclaringClass().getClassLoader() != null;
    } catch (NoSuchMethodException | LinkageError e) {
      return false; // Another method's signature names an absent class.
    }
  }

  private static @Nullable List<Field> listHashedFields(Class<?> keyType) {
    if (keyType.getModule().isNamed() || !implementsHashCode(keyType)) {
      return null;
    }
    List<Field> fields = new ArrayList<>();
    Class<?> type = keyType;
    try {
      for (; !type.getModule().isNamed(); type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (Modifier.isStatic(field.getModifiers()) || field.getType().isPrimitive()) {
            continue;
          } else if (Modifier.isTransient(field.getModifiers())) {
            return null; // It may be state that writeObject writes, or a cache.
          }
          field.setAccessible(true);
          fields.add(field);
        }
      }
    } catch (LinkageError e) {
      return null; // A field's class is absent.
    }
    return STATELESS_CLASSES.contains(type) ? fields : null;
  }
}
