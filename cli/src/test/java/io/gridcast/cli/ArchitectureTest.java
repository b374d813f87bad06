package io.gridcast.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  /** Every line of the wormhole is trusted. Move code out of it before raising this. */
  private static final long MAX_WORMHOLE_LINE_COUNT = 13_227;

  private static final String PROTOCOL_MODULES = "api base wormhole.api protocol";
  private static final String PROVISIONING_MODULES =
      PROTOCOL_MODULES + " wormhole storage worker replica client grid provisioning";

  private static final String[] CORE_PACKAGES = {
    "io.gridcast.wormhole.core",
    "io.gridcast.wormhole.link",
    "io.gridcast.wormhole.log",
    "io.gridcast.protocol",
    "io.gridcast.provisioning.move",
    "io.gridcast.replica",
    "io.gridcast.replica.backup",
    "io.gridcast.replica.batchlog",
    "io.gridcast.replica.clients",
    "io.gridcast.replica.delivery",
    "io.gridcast.replica.execution..",
    "io.gridcast.replica.ordering",
    "io.gridcast.replica.peers",
    "io.gridcast.replica.rounds",
    "io.gridcast.storage.backup",
    "io.gridcast.storage.lsm",
    "io.gridcast.storage.memtable",
    "io.gridcast.storage.table",
    "io.gridcast.grid.application"
  };

  @Test
  void wormholeAndApiDependOnTheJdkAlone() {
    for (String module : List.of("io.gridcast.[wormhole|base]..", "io.gridcast.api..")) {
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
  void wormholeStartsAndKillsNoProcess() {
    noClasses()
        .that()
        .resideInAnyPackage("io.gridcast.wormhole..", "io.gridcast.base..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ProcessBuilder.class, Process.class)
        .orShould()
        .accessTargetWhere(target(nameMatching("exec|destroy|destroyForcibly")))
        .because("the untrusted agent supervises the replicas")
        .check(PRODUCT);
  }

  @Test
  void wormholeStaysWithinItsLineLimit() throws IOException {
    long lineCount = 0;
    try (Stream<Path> files = Files.walk(Path.of("../wormhole/src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        lineCount += Files.readAllLines(file).size();
      }
    }
    assertThat(lineCount).as("trusted lines").isBetween(1L, MAX_WORMHOLE_LINE_COUNT);
  }

  @Test
  void dependenciesPointInward() {
    checkDependencies("base", "");
    checkDependencies("worker", "replica.budget api base");
    checkDependencies("protocol", "api base wormhole.api");
    checkDependencies("storage", PROTOCOL_MODULES);
    checkDependencies("replica", PROTOCOL_MODULES + " storage worker");
    checkDependencies("client", PROTOCOL_MODULES);
    checkDependencies("grid", PROTOCOL_MODULES + " client");
    for (String part : List.of("application", "extension", "message")) {
      checkDependencies(
          "grid." + part, PROTOCOL_MODULES + " grid.application grid.extension grid.message");
    }
    checkDependencies("gateway", PROTOCOL_MODULES + " client grid");
    checkDependencies("json", PROTOCOL_MODULES + " client grid");
    checkDependencies("provisioning", PROVISIONING_MODULES);
    checkDependencies("monitoring", PROVISIONING_MODULES);
    checkDependencies("host", PROVISIONING_MODULES + " monitoring");
    checkDependencies("cli", PROVISIONING_MODULES + " monitoring host gateway json http upgrade");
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
            "io.gridcast.base..",
            "io.gridcast.storage..",
            "io.gridcast.worker..",
            "io.gridcast.gateway..",
            "io.gridcast.client..",
            "io.gridcast.grid..")
        .and()
        .doNotHaveSimpleName("BootClock")
        .should()
        .accessTargetWhere(target(name("nanoTime")))
        .because("BootClock.getNanos() also runs while the machine is suspended")
        .check(PRODUCT);
  }

  private static void checkDependencies(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of((module + " " + allowedModules).split(" "))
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
