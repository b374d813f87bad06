package io.gridcast.worker.budget;

import java.lang.invoke.VarHandle;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of everything that a newly loaded application can reach from its fields. Restoring it
 * has the effect of loading the application again, but keeps its compiled code.
 *
 * <p>It calls no method of any object, and writes only fields and arrays. The JDK's classes must be
 * on an allowlist of {@link JdkContents}.
 */
public final class InstanceSnapshot {
  /** Bounds the memory of the copy, and the time of a restore. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int OBJECT_BYTES = 128;
  private static final int FIELD_BYTES = 48;

  private final List<Runnable> restoreActions = new ArrayList<>();

  /** Each checks that something which cannot be written is unchanged. */
  private final List<BooleanSupplier> preconditions = new ArrayList<>();

  private final ArrayDeque<Object> pendingObjects = new ArrayDeque<>();
  private final Map<Class<?>, List<Field>> instanceFields = new HashMap<>();
  private Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ClassLoader loader;
  private long byteCount;
  private @Nullable String obstacle;

  public InstanceSnapshot(List<Class<?>> initializedClasses, Object application) {
    loader = application.getClass().getClassLoader();
    try {
      excludeSystemObjects();
      for (Class<?> type : initializedClasses) {
        captureStaticFields(type);
      }
      addObject(application);
      while (obstacle == null && !pendingObjects.isEmpty()) {
        captureObject(pendingObjects.poll());
      }
    } catch (LinkageError e) {
      obstacle = e.toString(); // A field's class is absent.
    }
    visitedObjects = Set.of();
    pendingObjects.clear();
    instanceFields.clear();
    if (obstacle != null) {
      restoreActions.clear();
      preconditions.clear();
    }
  }

  /** Returns why the application cannot be restored, or null. */
  public @Nullable String getObstacle() {
    return obstacle;
  }

  /** Returns false, and writes nothing, if the application must be loaded again. */
  public boolean restoreContent() {
    if (obstacle != null || !preconditions.stream().allMatch(BooleanSupplier::getAsBoolean)) {
      return false;
    }
    restoreActions.forEach(Runnable::run);
    return true;
  }

  /** They belong to the JVM. A view of the properties refers to the table in their field. */
  private void excludeSystemObjects() {
    Properties properties = System.getProperties();
    Collections.addAll(visitedObjects, properties, System.out, System.err);
    listFields(Properties.class).forEach(field -> visitedObjects.add(readField(field, properties)));
  }

  private void addObject(@Nullable Object value) {
    if (value instanceof AccessibleObject member) {
      boolean isAccessible = JdkFields.isAccessible(member);
      restoreActions.add(() -> JdkFields.setAccessible(member, isAccessible));
    } else if (value != null
        && (isInJar(value.getClass()) || !JdkContents.isLeaf(value.getClass()))
        && visitedObjects.add(value)) {
      pendingObjects.add(value);
      reserveBytes(OBJECT_BYTES);
    }
  }

  private boolean isInJar(Class<?> type) {
    return Objects.equals(type.getClassLoader(), loader);
  }

  private boolean reserveBytes(long additionalBytes) {
    byteCount += additionalBytes;
    if (byteCount > MAX_BYTES) {
      obstacle = "its fields exceed byteCount=" + MAX_BYTES;
    }
    return obstacle == null;
  }

  private void captureObject(Object value) {
    if (value.getClass().isArray()) {
      captureArray(value);
    } else {
      for (Field field : instanceFields.computeIfAbsent(value.getClass(), this::listFields)) {
        captureField(field, value);
      }
    }
  }

  /** Returns the fields that hold the state of an object of {@code objectClass}. */
  private List<Field> listFields(Class<?> objectClass) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = objectClass; ; type = type.getSuperclass()) {
      String onlyName = JdkContents.getCollectorFieldName(type);
      if (JdkContents.isStatelessSuperclass(type)) {
        return fields;
      } else if (!isInJar(type) && onlyName.isEmpty() && !JdkContents.isRestorable(type)) {
        obstacle = "a field holds an object of class=" + type.getName();
        return fields;
      }
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && (onlyName.isEmpty() || onlyName.equals(field.getName()))) {
          JdkFields.setAccessible(field, true);
          fields.add(field);
        }
      }
    }
  }

  private void captureArray(Object array) {
    if (!reserveBytes(ValueSizes.getBytes(array))) {
      return;
    }
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    restoreActions.add(() -> System.arraycopy(copy, 0, array, 0, length));
    if (copy instanceof Object[] elements) {
      for (Object element : elements) {
        addObject(element);
      }
    }
  }

  private void captureStaticFields(Class<?> type) {
    try {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          captureField(field, null);
        }
      }
    } catch (LinkageError e) {
      for (VarHandle field : StaticFields.listFields(type)) {
        Object value = field.get();
        addObject(value);
        if (field.isAccessModeSupported(VarHandle.AccessMode.SET)) {
          restoreActions.add(() -> field.set(value));
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void captureField(Field field, @Nullable Object owner) {
    Object value = readField(field, owner);
    if (!field.getType().isPrimitive()) {
      addObject(value);
    }
    if (!JdkContents.getCollectorFieldName(field.getDeclaringClass()).isEmpty()) {
      preconditions.add(() -> readField(field, owner) == value);
    } else if (isWritable(field)) {
      reserveBytes(FIELD_BYTES);
      restoreActions.add(() -> writeField(field, owner, value));
    }
  }

  /** Reflection can change a final field of the jar's objects, except a record's or a lambda's. */
  private boolean isWritable(Field field) {
    Class<?> type = field.getDeclaringClass();
    int modifiers = field.getModifiers();
    return !Modifier.isFinal(modifiers)
        || (!Modifier.isStatic(modifiers) && isInJar(type) && !type.isRecord() && !type.isHidden());
  }

  static @Nullable Object readField(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new InternalError("cannot read field=" + field, e);
    }
  }

  private static void writeField(Field field, @Nullable Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new InternalError("cannot write field=" + field, e);
    }
  }
}
