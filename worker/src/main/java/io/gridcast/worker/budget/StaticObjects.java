package io.gridcast.worker.budget;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the objects that a loaded application holds their identity hashes before its first call.
 * Each worker would otherwise number them in another call.
 */
public final class StaticObjects {
  /** Bounds the time and the memory for a library's large tables. */
  private static final int MAX_OBJECT_COUNT = 50_000;

  private final List<Object> objects = new ArrayList<>();
  private final Set<Object> seenObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  private StaticObjects() {}

  /**
   * Numbers what {@code application} and the static fields of {@code classes} reach through the
   * jar's fields, arrays and {@link ArrayList}s, breadth first.
   */
  public static void assignHashes(Object application, List<Class<?>> classes) {
    StaticObjects search = new StaticObjects();
    search.addObject(application);
    classes.forEach(type -> search.addFields(type, null));
    for (int index = 0; index < search.objects.size(); index++) {
      Object value = search.objects.get(index);
      StableValues.getIdentityHash(value);
      search.addComponents(value);
    }
  }

  private void addComponents(Object value) {
    if (value instanceof Object[] elements) {
      Arrays.asList(elements).forEach(this::addObject);
    } else if (value.getClass() == ArrayList.class) {
      ((List<?>) value).forEach(this::addObject);
    }
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      addFields(type, value);
    }
  }

  /** {@code owner} is null for the static fields. */
  private void addFields(Class<?> type, @Nullable Object owner) {
    if (type.getModule().isNamed()) {
      return; // The JDK's fields differ between its versions.
    }
    try {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) == (owner == null)
            && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          addObject(field.get(owner));
        }
      }
    } catch (IllegalAccessException | LinkageError e) {
      return; // A field's class is absent, in every worker.
    }
  }

  private void addObject(@Nullable Object value) {
    if (value != null && objects.size() < MAX_OBJECT_COUNT && seenObjects.add(value)) {
      objects.add(value);
    }
  }
}
