package io.gridcast.replica.budget;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of everything that a newly loaded application can reach from its fields. Restoring it
 * has the effect of loading the application again, but keeps its compiled code.
 */
public final class InstanceSnapshot {
  /** Bounds the memory of the copy, and the time of a restore. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int OBJECT_BYTES = 128;

  /** One field, array or container. */
  private record Part(BooleanSupplier isUnchanged, Runnable restoreAction) {}

  private final List<Part> variables = new ArrayList<>();
  private final List<Part> containers = new ArrayList<>();
  private final ArrayDeque<Object> pendingObjects = new ArrayDeque<>();
  private Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private long byteCount;
  private @Nullable String obstacle;

  /** Runs methods of the application's collections, so it needs an initializer's budget. */
  public InstanceSnapshot(List<Class<?>> initializedClasses, Object application) {
    try {
      for (Class<?> type : initializedClasses) {
        captureStaticFields(type);
      }
      addObject(application);
      while (obstacle == null && !pendingObjects.isEmpty()) {
        captureObject(pendingObjects.poll());
      }
    } catch (RuntimeException | LinkageError e) {
      obstacle = e.toString(); // A field's class is absent, or a collection cannot be read.
    }
    visitedObjects = Set.of();
    pendingObjects.clear();
    if (obstacle != null) {
      variables.clear();
      containers.clear();
    }
  }

  /** Returns why the application cannot be restored, or null. */
  public @Nullable String getObstacle() {
    return obstacle;
  }

  /** Returns false if the application must be loaded again. It needs an initializer's budget. */
  public boolean restoreContent() {
    if (obstacle != null) {
      return false;
    }
    // A key's hash depends on its fields, and refilling a container of the jar can change fields.
    restoreParts(variables);
    restoreParts(containers);
    try {
      boolean isRestored = containers.stream().allMatch(part -> part.isUnchanged.getAsBoolean());
      restoreParts(variables);
      return isRestored;
    } catch (RuntimeException e) {
      return false; // For example, a sublist of a list that has changed.
    }
  }

  private static void restoreParts(List<Part> parts) {
    for (Part part : parts) {
      try {
        if (!part.isUnchanged.getAsBoolean()) {
          part.restoreAction.run();
        }
      } catch (RuntimeException ignored) {
        // An unmodifiable view follows its backing collection, or else fails the later check.
      }
    }
  }

  private void addObject(@Nullable Object value) {
    if (value != null && Proxy.isProxyClass(value.getClass())) {
      addObject(Proxy.getInvocationHandler(value));
    } else if (value != null && !JdkContents.isLeaf(value) && visitedObjects.add(value)) {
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
      return;
    }
    List<Class<?>> ownClasses = new ArrayList<>();
    Class<?> type = value.getClass();
    for (; !type.getModule().isNamed(); type = type.getSuperclass()) {
      ownClasses.add(type);
    }
    if (!JdkContents.isStateless(type) && !(value instanceof UnseededRandom)) {
      JdkContents.Content content = JdkContents.findContent(value);
      if (content == null) {
        obstacle = "a field holds an object of class=" + type.getName();
        return;
      }
      List<?> elements = content.reader().get();
      reserveBytes((long) ValueSizes.REFERENCE_BYTES * elements.size());
      elements.forEach(this::addObject);
      addObject(JdkContents.findComparator(value));
      containers.add(
          new Part(
              () -> areSame(elements, content.reader().get()),
              () -> content.writer().accept(elements)));
    }
    ownClasses.forEach(ownClass -> captureFields(ownClass, value));
  }

  private void captureArray(Object array) {
    if (!reserveBytes(ValueSizes.getBytes(array))) {
      return;
    }
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    variables.add(new Part(() -> false, () -> System.arraycopy(copy, 0, array, 0, length)));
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
          variables.add(new Part(() -> false, () -> field.set(value)));
        }
      }
    }
  }

  /** Captures the static fields if {@code owner} is null. */
  private void captureFields(Class<?> type, @Nullable Object owner) {
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (owner == null)
          && field.getType() != InsertionOrder.class) {
        field.setAccessible(true);
        Object value = readField(field, owner);
        addObject(value);
        if (!Modifier.isFinal(field.getModifiers())) {
          reserveBytes(OBJECT_BYTES);
          variables.add(new Part(() -> false, () -> writeField(field, owner, value)));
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

  /** Compares by identity, apart from values that a reader boxes or copies anew. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(List<?> expected, List<?> actual) {
    boolean areSame = expected.size() == actual.size();
    for (int index = 0; areSame && index < expected.size(); index++) {
      Object element = expected.get(index);
      areSame =
          element == actual.get(index)
              || (JdkContents.isScalar(element) && Objects.equals(element, actual.get(index)));
    }
    return areSame;
  }
}
