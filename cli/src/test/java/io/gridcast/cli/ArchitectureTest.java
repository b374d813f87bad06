package io.gridcast.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.gridcast");

  private static final String[] CORE_PACKAGES = {
    "io.gridcast.wormhole.core",
    "io.gridcast.wormhole.log",
    "io.gridcast.protocol",
    "io.gridcast.replica",
    "io.gridcast.replica.batchlog",
    "io.gridcast.replica.clients",
    "io.gridcast.replica.delivery",
    "io.gridcast.replica.execution",
    "io.gridcast.replica.ordering",
    "io.gridcast.replica.peers",
    "io.gridcast.replica.storage.tree",
    "io.gridcast.grid.application"
  };

  @Test
  void wormholeAndApiDependOnTheJdkAlone() {
    for (String module : List.of("io.gridcast.wormhole..", "io.gridcast.api..")) {
      classes()
          .that()
          .resideInAPackage(module)
          .should()
          .onlyDependOnClassesThat()
          .resideInAnyPackage(module, "java..", "javax..", "jdk..", "org.jspecify..", "")
          .check(PRODUCT);
    }
  }

  @Test
  void dependenciesPointInward() {
    checkDependencies("protocol", "api", "wormhole.api");
    checkDependencies("replica", "api", "wormhole.api", "protocol");
    checkDependencies("client", "api", "wormhole.api", "protocol");
    checkDependencies("grid", "api", "wormhole.api", "protocol", "client");
    checkDependencies("deployment", "api", "wormhole", "protocol", "client", "replica", "grid");
    checkDependencies(
        "cli",
        "api",
        "wormhole",
        "protocol",
        "client",
        "replica",
        "grid",
        "deployment",
        "monitoring",
        "upgrade");
  }

  @Test
  void coresHaveNoSocketFileThreadClockOrRandomSource() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.channels..", "java.nio.file..", "javax.net..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, SecureRandom.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(PRODUCT);
  }

  @Test
  void durationsIncludeSuspendedTime() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.gridcast.wormhole..",
            "io.gridcast.protocol..",
            "io.gridcast.replica..",
            "io.gridcast.client..",
            "io.gridcast.grid..")
        .and()
        .doNotHaveSimpleName("BootClock")
        .should()
        .accessTargetWhere(target(name("nanoTime")))
        .because("BootClock.getNanos() also runs while the machine is suspended")
        .check(PRODUCT);
  }

  private static void checkDependencies(String module, String... allowedModules) {
    String[] allowedPackages =
        Stream.concat(Stream.of(module), Stream.of(allowedModules))
            .map(name -> "io.gridcast." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.gridcast..").and(resideOutsideOfPackages(allowedPackages)))
        .check(PRODUCT);
  }
}
