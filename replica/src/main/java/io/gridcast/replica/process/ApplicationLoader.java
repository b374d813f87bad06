package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import io.gridcast.replica.budget.CallBudget;
import io.gridcast.replica.budget.MeteredApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds a replica's {@link StateMachine} through {@link ServiceLoader}. */
public final class ApplicationLoader {
  private ApplicationLoader() {}

  /**
   * Returns an instance of the only state machine that {@code jar} registers, with a budget on each
   * call. The calling thread needs a stack of {@link CallBudget#STACK_BYTES}.
   */
  public static StateMachine load(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("application=" + jar + " is not a file");
    }
    ApplicationClassLoader loader = new ApplicationClassLoader(jar);
    loader.initializeClasses();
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
      CallBudget budget = loader.get();
      budget.startInitializer();
      return new MeteredApplication(candidates.get(0).get(), budget);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a StateMachine from application=" + jar + ": " + e, e);
    }
  }
}
