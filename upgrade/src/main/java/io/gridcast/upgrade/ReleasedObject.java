package io.gridcast.upgrade;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;

/**
 * An object or a class of an earlier release, reached by reflection. The release's own code reads
 * its formats and applies its rules, so this module repeats none of them.
 */
record ReleasedObject(Object value) {
  static ReleasedObject loadClass(ClassLoader loader, String relativeName) {
    try {
      return new ReleasedObject(loader.loadClass("io.gridcast." + relativeName));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the earlier release's jars lack class=" + relativeName, e);
    }
  }

  ReleasedObject createInstance(Object... arguments) {
    Constructor<?> constructor =
        findExecutable(getType().getDeclaredConstructors(), getType().getName(), arguments);
    return wrapResult(() -> constructor.newInstance(unwrapAll(arguments)));
  }

  ReleasedObject createProxy(InvocationHandler handler) {
    return new ReleasedObject(
        Proxy.newProxyInstance(getType().getClassLoader(), new Class<?>[] {getType()}, handler));
  }

  /** Returns this object if the method returns nothing. */
  ReleasedObject callMethod(String name, Object... arguments) {
    Method method = findExecutable(getType().getDeclaredMethods(), name, arguments);
    return wrapResult(
        () -> Objects.requireNonNullElse(method.invoke(value, unwrapAll(arguments)), value));
  }

  boolean callPredicate(String methodName, Object... arguments) {
    return (boolean) callMethod(methodName, arguments).value;
  }

  /** Calls this class's {@code readFrom}. */
  ReleasedObject decodeValue(byte[] bytes) {
    return callMethod(
        "readFrom", loadCodec(getType().getClassLoader(), "Decoder").createInstance(bytes));
  }

  /** Returns the class {@code Encoder} or {@code Decoder}, which release 0.4.0 has moved. */
  static ReleasedObject loadCodec(ClassLoader loader, String name) {
    boolean hasBase = loader.getResource("io/gridcast/base/" + name + ".class") != null;
    return loadClass(loader, (hasBase ? "base." : "wormhole.api.") + name);
  }

  ReleasedObject getField(String name) {
    return findField(name).orElseThrow();
  }

  /** Returns nothing if the field is null. */
  Optional<ReleasedObject> findField(String name) {
    ReleasedObject result =
        wrapResult(
            () -> {
              Field field = getType().getDeclaredField(name);
              field.setAccessible(true);
              return Optional.ofNullable(field.get(value));
            });
    return ((Optional<?>) result.value).map(ReleasedObject::new);
  }

  long getLong(String fieldName) {
    return ((Number) getField(fieldName).value).longValue();
  }

  List<ReleasedObject> listElements() {
    Collection<?> elements =
        value instanceof Map<?, ?> map
            ? map.values()
            : value instanceof Object[] array ? List.of(array) : (Collection<?>) value;
    return elements.stream().map(ReleasedObject::new).toList();
  }

  Class<?> getType() {
    return value instanceof Class<?> type ? type : value.getClass();
  }

  private static <T extends Executable> T findExecutable(
      T[] candidates, String name, Object[] arguments) {
    T executable =
        Arrays.stream(candidates)
            .filter(
                candidate ->
                    candidate.getName().equals(name)
                        && candidate.getParameterCount() == arguments.length)
            .findAny()
            .orElseThrow(
                () -> new IllegalStateException("the earlier release's jars lack method=" + name));
    executable.setAccessible(true);
    return executable;
  }

  private static Object[] unwrapAll(Object[] arguments) {
    return Arrays.stream(arguments)
        .map(argument -> argument instanceof ReleasedObject object ? object.value : argument)
        .toArray();
  }

  private static ReleasedObject wrapResult(Callable<Object> call) {
    try {
      return new ReleasedObject(call.call());
    } catch (Exception e) {
      throw new IllegalStateException(
          "the earlier release's code failed: " + Objects.requireNonNullElse(e.getCause(), e), e);
    }
  }
}
