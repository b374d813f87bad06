package io.gridcast.cli.operations;

import io.gridcast.host.Sandbox;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Keeps a command in the foreground until a signal ends the JVM. */
final class Foreground {
  private static final int JDK_ABSENCE_TIMEOUT_SECONDS = 3;

  private Foreground() {}

  /** Closes {@code resource} on SIGINT and SIGTERM, so that its processes are gone by the exit. */
  static void closeOnExit(AutoCloseable resource) {
    Runnable hook =
        () -> {
          try {
            resource.close();
          } catch (Exception e) {
            System.err.println("gridcast: stopping failed: " + e.getMessage());
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "gridcast-shutdown"));
  }

  /**
   * Some packages install each JDK version in a new directory. No process can start from the old
   * one then, so this JVM exits, and the service manager's restart finds the new JDK.
   */
  static void exitOnJdkRemoval(Consumer<String> log) {
    Path java = Path.of(Sandbox.JAVA_PROGRAM);
    Runnable watcher =
        () -> {
          int absentSeconds = 0;
          while (absentSeconds < JDK_ABSENCE_TIMEOUT_SECONDS) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            absentSeconds = Files.notExists(java) ? absentSeconds + 1 : 0;
          }
          log.accept("exiting: java=" + java + " was removed; start again to use the new JDK");
          System.exit(1);
        };
    Thread thread = new Thread(watcher, "gridcast-jdk-watcher");
    thread.setDaemon(true);
    thread.start();
  }

  static int waitForSignal() throws InterruptedException {
    new CountDownLatch(1).await();
    return 0;
  }

  static void waitUntilReady(List<HostBundle> hosts, Consumer<String> log)
      throws InterruptedException {
    waitForStatus(hosts, DeploymentStatus::isReady, log).getAlarms().stream()
        .filter(alarm -> alarm.alarm().type() == AlarmType.FORK)
        .map(StatusTable::formatAlarm)
        .forEach(log);
  }

  /** Waits without a timeout, and reports what is outstanding every few seconds. */
  static DeploymentStatus waitForStatus(
      List<HostBundle> hosts, Predicate<DeploymentStatus> condition, Consumer<String> log)
      throws InterruptedException {
    long reportIntervalNanos = TimeUnit.SECONDS.toNanos(10);
    long nextReportNanos = System.nanoTime() + reportIntervalNanos;
    while (true) {
      DeploymentStatus status = StatusCollector.collectStatus(hosts);
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - nextReportNanos > 0) {
        nextReportNanos += reportIntervalNanos;
        log.accept("waiting: " + status.describeProgress());
        status.getAlarms().stream().limit(3).map(StatusTable::formatAlarm).forEach(log);
      }
      Thread.sleep(100);
    }
  }
}
