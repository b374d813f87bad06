package io.gridcast.worker;

import io.gridcast.api.StateMachine;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.Probes;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/** Loads one application version. It prefers the jar's classes to those of the class path. */
final class ApplicationClassLoader extends URLClassLoader {
  private static final String CLASS_SUFFIX = ".class";

  private final Set<String> classNames = new TreeSet<>();

  /** {@code prefix} is the directory of the jar that holds the classes, or empty. */
  ApplicationClassLoader(Path jar, String prefix) throws IOException {
    super(new URL[] {createUrl(jar, prefix)}, ApplicationClassLoader.class.getClassLoader());
    try (JarFile file = new JarFile(jar.toFile(), false, JarFile.OPEN_READ, Runtime.version())) {
      file.versionedStream()
          .map(JarEntry::getName)
          .filter(name -> name.startsWith(prefix) && name.endsWith(CLASS_SUFFIX))
          .map(name -> name.substring(prefix.length()))
          .filter(name -> !name.startsWith(ExecutionMode.VERIFIED_PREFIX))
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .filter(name -> !isSharedWithReplica(name))
          .forEach(classNames::add);
    }
  }

  /** Omits the state machines that the class path registers. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return name.endsWith(StateMachine.class.getName())
        ? findResources(name)
        : super.getResources(name);
  }

  /**
   * Runs every initializer in a fixed order, so that none runs in a call at some members only.
   * Returns the classes whose initializer has succeeded.
   */
  List<Class<?>> initializeClasses() {
    List<Class<?>> classes = new ArrayList<>();
    for (String className : classNames) {
      CallBudget.INSTANCE.startInitializer();
      try {
        classes.add(Class.forName(className, true, this));
      } catch (ClassNotFoundException | SecurityException | Error e) {
        // Libraries have classes for absent dependencies. Each use throws the same LinkageError.
        if (e instanceof ExceptionInInitializerError && e.getCause() != null) {
          System.err.println("the initializer of class=" + className + " threw " + e.getCause());
        }
      }
    }
    return classes;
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

  private static URL createUrl(Path jar, String prefix) throws IOException {
    return (prefix.isEmpty() ? jar.toUri() : URI.create("jar:" + jar.toUri() + "!/" + prefix))
        .toURL();
  }

  private static boolean isSharedWithReplica(String className) {
    return Stream.of(StateMachine.class, Probes.class)
        .anyMatch(type -> className.startsWith(type.getPackageName() + "."));
  }
}
