package io.gridcast.replica.budget;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of everything that a newly loaded application can reach from its fields. Restoring it
 * has the effect of loading the application again, but keeps its compiled code.
 *
 * <p>It never calls the application, and writes only fields and arrays. The JDK's objects must be
 * on an allowlist of {@link JdkContents}, and are only compared.
 */
public final class InstanceSnapshot {
  /** Bounds the memory of the copy, and the time of a restore. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int OBJECT_BYTES = 128;

  private final List<Runnable> restoreActions = new ArrayList<>();

  /** Each checks that something which cannot be written is unchanged. */
  private final List<BooleanSupplier> preconditions = new ArrayList<>();

  private final ArrayDeque<Object> pendingObjects = new ArrayDeque<>();
  private Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private long byteCount;
  private @Nullable String obstacle;

  public InstanceSnapshot(List<Class<?>> initializedClasses, Object application) {
    try {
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

  private void addObject(@Nullable Object value) {
    if (value != null && !JdkContents.isLeaf(value) && visitedObjects.add(value)) {
      pendingObjects.add(value);
      reserveBytes(OBJECT_BYTES);
    }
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
    } else if (JdkContents.isContainer(value)) {
      List<?> content = JdkContents.readContent(value);
      reserveBytes((long) ValueSizes.REFERENCE_BYTES * content.size());
      content.forEach(this::addObject);
      preconditions.add(() -> areSame(content, JdkContents.readContent(value)));
    } else {
      Class<?> type = value.getClass();
      for (; !type.getModule().isNamed(); type = type.getSuperclass()) {
        captureFields(type, value);
      }
      if (!JdkContents.isStatelessSuperclass(type)) {
        obstacle = "a field holds an object of class=" + type.getName();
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
      captureFields(type, null);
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

  /** Captures the static fields if {@code owner} is null. */
  private void captureFields(Class<?> type, @Nullable Object owner) {
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (owner == null)) {
        field.setAccessible(true);
        Object value = readField(field, owner);
        addObject(value);
        if (!Modifier.isFinal(field.getModifiers())) {
          reserveBytes(OBJECT_BYTES);
          restoreActions.add(() -> writeField(field, owner, value));
        }
      }
    }
  }

  private static @Nullable Object readField(Field field, @Nullable Object owner) {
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

  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(List<?> expected, List<?> actual) {
    boolean areSame = expected.size() == actual.size();
    for (int index = 0; areSame && index < expected.size(); index++) {
      areSame = expected.get(index) == actual.get(index);
    }
    return areSame;
  }
}
