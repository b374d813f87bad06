package io.gridcast.simulator.check;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a core retains, so that any table without a bound shows. */
public final class RetainedSize {
  private static final int OBJECT_BYTES = 32;
  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return findReferenceFields(type);
        }
      };

  private RetainedSize() {}

  /** Follows product classes, collections and arrays from {@code root}, but no test code. */
  public static long estimateBytes(Object root) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(root));
    Consumer<@Nullable Object> visitor =
        value -> {
          if (value != null && visited.add(value)) {
            pending.add(value);
          }
        };
    long totalBytes = 0;
    while (!pending.isEmpty()) {
      Object value = pending.remove();
      totalBytes += OBJECT_BYTES + (value instanceof byte[] bytes ? bytes.length : 0);
      visitReferences(value, visitor);
    }
    return totalBytes;
  }

  private static void visitReferences(Object value, Consumer<@Nullable Object> visitor) {
    if (value instanceof Collection<?> collection) {
      collection.forEach(visitor);
    } else if (value instanceof Map<?, ?> map) {
      map.keySet().forEach(visitor);
      map.values().forEach(visitor);
    } else if (value instanceof Object[] array) {
      Arrays.stream(array).forEach(visitor);
    } else {
      for (Field field : REFERENCE_FIELDS.get(value.getClass())) {
        try {
          visitor.accept(field.get(value));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException("cannot read field=" + field, e);
        }
      }
    }
  }

  private static List<Field> findReferenceFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> owner = type; isProductClass(owner); owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static boolean isProductClass(Class<?> type) {
    return type.getName().startsWith("io.gridcast.")
        && !type.getName().matches("io\\.gridcast\\.(simulator|hostile)\\..*");
  }
}
