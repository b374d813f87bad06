package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import io.gridcast.replica.budget.CallBudget;
import io.gridcast.replica.budget.FieldThreadLocal;
import io.gridcast.replica.budget.Probes;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.Provider;
import java.security.Security;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/**
 * Loads one application version. It prefers the jar's classes, which are instrumented, to those of
 * the class path, and supplies the budget to its own copy of {@link Probes}.
 */
final class ApplicationClassLoader extends URLClassLoader implements Supplier<CallBudget> {
  private static final String CLASS_SUFFIX = ".class";

  private final CallBudget budget = new CallBudget();
  private final Set<String> classNames = new TreeSet<>();
  private final int classCount;

  ApplicationClassLoader(Path jar) throws IOException {
    super(new URL[] {jar.toUri().toURL()}, ApplicationClassLoader.class.getClassLoader());
    try (JarFile file = new JarFile(jar.toFile(), false, JarFile.OPEN_READ, Runtime.version())) {
      file.versionedStream()
          .map(JarEntry::getName)
          .filter(name -> name.endsWith(CLASS_SUFFIX))
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .filter(name -> !isSharedWithReplica(name))
          .forEach(classNames::add);
      classCount =
          (int) file.stream().filter(entry -> entry.getName().endsWith(CLASS_SUFFIX)).count();
    }
    try (InputStream input = Probes.class.getResourceAsStream("Probes" + CLASS_SUFFIX)) {
      byte[] classFile = Objects.requireNonNull(input).readAllBytes();
      defineClass(Probes.class.getName(), classFile, 0, classFile.length);
    }
  }

  @Override
  public CallBudget get() {
    return budget;
  }

  /** Returns the number of the jar's classes, which is equal on every JDK. */
  int getClassCount() {
    return classCount;
  }

  /** Omits the state machines that the class path registers. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return name.endsWith(StateMachine.class.getName())
        ? findResources(name)
        : super.getResources(name);
  }

  /** Runs every initializer in a fixed order, so that none runs in a call at some members only. */
  void initializeClasses() {
    for (String className : classNames) {
      budget.startInitializer();
      try {
        Class.forName(className, true, this);
      } catch (ClassNotFoundException | SecurityException | Error e) {
        // Libraries have classes for absent dependencies. Each use throws the same LinkageError.
        budget.checkException(e);
        if (e instanceof ExceptionInInitializerError && e.getCause() != null) {
          System.err.println("the initializer of class=" + className + " threw " + e.getCause());
        }
      }
      budget.throwFatalError();
    }
  }

  /** Returns the providers of the jar's classes that are registered with the JVM. */
  List<Provider> listSecurityProviders() {
    return Stream.of(Security.getProviders())
        .filter(provider -> equals(provider.getClass().getClassLoader()))
        .toList();
  }

  /** Removes the references to the jar's classes that the JVM and the calling thread hold. */
  void releaseClasses() {
    listSecurityProviders().forEach(provider -> Security.removeProvider(provider.getName()));
    removeThreadLocalValues();
  }

  /** Clears the static thread-locals that the instrumenter has not replaced, for this thread. */
  void removeThreadLocalValues() {
    for (String className : classNames) {
      Class<?> type = findLoadedClass(className);
      try {
        for (Field field : type == null ? new Field[0] : type.getDeclaredFields()) {
          if (Modifier.isStatic(field.getModifiers())
              && ThreadLocal.class.isAssignableFrom(field.getType())
              && field.trySetAccessible()
              && field.get(null) instanceof ThreadLocal<?> local
              && !(local instanceof FieldThreadLocal)) {
            local.remove();
          }
        }
      } catch (IllegalAccessException | LinkageError | RuntimeException ignored) {
        // The class lacks a dependency, its initializer failed, or the jar overrides remove.
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!classNames.contains(name)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      try {
        return loaded != null ? loaded : getPlatformClassLoader().loadClass(name);
      } catch (ClassNotFoundException e) {
        return findClass(name);
      }
    }
  }

  private static boolean isSharedWithReplica(String className) {
    return Stream.of(StateMachine.class, Probes.class)
        .anyMatch(type -> className.startsWith(type.getPackageName() + "."));
  }
}
