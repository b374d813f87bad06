package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds a replica's {@link StateMachine} through {@link ServiceLoader}. */
final class ApplicationLoader {
  private ApplicationLoader() {}

  /** Returns an instance of the only state machine that {@code jar} registers. */
  static StateMachine load(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("application=" + jar + " is not a file");
    }
    ClassLoader loader =
        new URLClassLoader(
            new URL[] {jar.toUri().toURL()}, ApplicationLoader.class.getClassLoader());
    try {
      List<ServiceLoader.Provider<StateMachine>> candidates =
          ServiceLoader.load(StateMachine.class, loader).stream().toList();
      if (candidates.size() != 1) {
        throw new IllegalArgumentException(
            "application="
                + jar
                + " must register one StateMachine in META-INF/services, found "
                + candidates.stream().map(candidate -> candidate.type().getName()).toList());
      }
      return candidates.get(0).get();
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a StateMachine from application=" + jar + ": " + e, e);
    }
  }
}
