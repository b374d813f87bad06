package io.gridcast.worker;

import io.gridcast.api.StateMachine;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.StaticObjects;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds a jar's {@link StateMachine} through {@link ServiceLoader}. */
public final class ApplicationLoader {
  /** The defaults differ between JDK versions, and in JDK 17 allow 50,000,000 characters. */
  private static final Map<String, String> XML_LIMITS =
      Map.of(
          "jdk.xml.entityExpansionLimit", "2500",
          "jdk.xml.entityReplacementLimit", "100000",
          "jdk.xml.totalEntitySizeLimit", "100000",
          "jdk.xml.maxGeneralEntitySizeLimit", "100000",
          "jdk.xml.maxParameterEntitySizeLimit", "15000",
          "jdk.xml.elementAttributeLimit", "10000",
          "jdk.xml.maxElementDepth", "1000",
          "javax.xml.accessExternalDTD", "");

  private ApplicationLoader() {}

  /**
   * Initializes the classes of {@code jar}, and returns an instance of the only state machine that
   * it registers. An instrumented jar needs a stack of {@link CallBudget#STACK_BYTES}.
   */
  public static StateMachine load(Path jar) throws IOException {
    return loadDirectory(jar, "");
  }

  /** Like {@link #load}, for the part of an image's jar that a worker runs. */
  public static StateMachine loadVerifiedPart(Path jar) throws IOException {
    boolean isExtended = ExecutionMode.readMode(jar) == ExecutionMode.EXTENDED;
    return loadDirectory(jar, isExtended ? ExecutionMode.VERIFIED_PREFIX : "");
  }

  private static StateMachine loadDirectory(Path jar, String prefix) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("application=" + jar + " is not a file");
    }
    XML_LIMITS.forEach(System::setProperty);
    ApplicationClassLoader loader = new ApplicationClassLoader(jar, prefix);
    List<Class<?>> classes = loader.initializeClasses();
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
      CallBudget.INSTANCE.startInitializer();
      StateMachine application = candidates.get(0).get();
      if (!prefix.isEmpty() || ExecutionMode.readMode(jar) == ExecutionMode.VERIFIED) {
        StaticObjects.assignHashes(application, classes);
      }
      return application;
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a StateMachine from application=" + jar + ": " + e, e);
    }
  }
}
