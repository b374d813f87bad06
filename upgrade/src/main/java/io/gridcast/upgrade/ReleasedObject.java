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
import java.util.concurrent.Callable;

/**
 * An object or a class of release 0.1.0, reached by reflection. The release's own code, which every
 * host has in its image, reads its formats, so this module repeats none of it.
 */
record ReleasedObject(Object value) {
  static ReleasedObject loadClass(ClassLoader loader, String relativeName) {
    try {
      return new ReleasedObject(loader.loadClass("io.gridcast." + relativeName));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(
          "the image is not of release 0.1.0: it lacks class=" + relativeName, e);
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

  ReleasedObject getField(String name) {
    return wrapResult(
        () -> {
          Field field = getType().getDeclaredField(name);
          field.setAccessible(true);
          return field.get(value);
        });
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
                () ->
                    new IllegalStateException(
                        "the image is not of release 0.1.0: it lacks method=" + name));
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
          "release 0.1.0 failed: " + Objects.requireNonNullElse(e.getCause(), e), e);
    }
  }
}
