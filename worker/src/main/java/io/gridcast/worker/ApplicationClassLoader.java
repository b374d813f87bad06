package io.gridcast.worker;

import io.gridcast.api.StateMachine;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.MeteredStreams;
import io.gridcast.worker.budget.Probes;
import io.gridcast.worker.budget.SecurityProviders;
import io.gridcast.worker.budget.StableValues;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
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

  /** Each instance has its own copy of these classes, whose fields are reset with the jar's. */
  private static final List<String> STATEFUL_PROBES =
      List.of(StableValues.class.getName(), SecurityProviders.class.getName());

  private static final List<String> OTHER_PROBES =
      List.of(Probes.class.getName(), MeteredStreams.class.getName());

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

  /**
   * Runs every initializer in a fixed order, so that none runs in a call at some members only.
   * Returns the classes whose initializers succeeded.
   */
  List<Class<?>> initializeClasses() {
    List<Class<?>> classes = new ArrayList<>();
    for (String className : Stream.concat(STATEFUL_PROBES.stream(), classNames.stream()).toList()) {
      budget.startInitializer();
      try {
        classes.add(Class.forName(className, true, this));
      } catch (ClassNotFoundException | SecurityException | Error e) {
        // Libraries have classes for absent dependencies. Each use throws the same LinkageError.
        budget.checkException(e);
        if (e instanceof ExceptionInInitializerError && e.getCause() != null) {
          System.err.println("the initializer of class=" + className + " threw " + e.getCause());
        }
      }
      budget.throwFatalError();
    }
    return classes;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String outerName = name.substring(0, (name + "$").indexOf('$'));
    if (STATEFUL_PROBES.contains(outerName) || OTHER_PROBES.contains(outerName)) {
      return loadProbeClass(name);
    } else if (!classNames.contains(name)) {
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

  private Class<?> loadProbeClass(String name) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String resource = "/" + name.replace('.', '/') + CLASS_SUFFIX;
      try (InputStream input = Probes.class.getResourceAsStream(resource)) {
        if (input == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] classFile = input.readAllBytes();
        return defineClass(name, classFile, 0, classFile.length);
      } catch (IOException e) {
        // A VirtualMachineError ends the replica. Any other would become the result of a call.
        throw new InternalError("cannot read class=" + name, e);
      }
    }
  }

  private static boolean isSharedWithReplica(String className) {
    return Stream.of(StateMachine.class, Probes.class)
        .anyMatch(type -> className.startsWith(type.getPackageName() + "."));
  }
}
