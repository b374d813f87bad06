package io.gridcast.host;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Runs every host of a deployment on this machine. No process outlives it or this JVM. */
public final class LocalCell implements AutoCloseable {
  private static final String INITIALIZED_MARKER = "initialized";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Deployment deployment;
  private final Isolation isolation;
  private final List<Host> hosts = new CopyOnWriteArrayList<>();

  private LocalCell(Deployment deployment, Isolation isolation) {
    this.deployment = deployment;
    this.isolation = isolation;
  }

  /** Creates a development deployment on free ports, and waits until every replica is a member. */
  public static LocalCell startNew(Path directory, int groupCount, Duration timeout)
      throws IOException, InterruptedException {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(groupCount));
    Deployment deployment =
        Deployment.createDevelopment(directory, Inventory.createLocal(groupCount, basePort), null);
    LocalCell cell = start(deployment, LaunchOptions.DEFAULT, Isolation.createLocal());
    try {
      cell.waitUntilReady(timeout);
      return cell;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cell.close();
      throw e;
    }
  }

  /** Starts the wormholes, initializing them on the first run. It closes {@code isolation}. */
  public static LocalCell start(Deployment deployment, LaunchOptions options, Isolation isolation)
      throws IOException {
    LocalCell cell = new LocalCell(deployment, isolation);
    try {
      cell.startHosts(options);
      return cell;
    } catch (IOException | RuntimeException e) {
      cell.close();
      throw e;
    }
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public Isolation getIsolation() {
    return isolation;
  }

  /** Returns the hosts in the inventory's order, which in one cell is slot order. */
  public List<Host> getHosts() {
    return List.copyOf(hosts);
  }

  public DeploymentStatus getStatus() throws IOException {
    return StatusCollector.collectStatus(deployment.getHostBundles());
  }

  /** Waits for {@link DeploymentStatus#isReady}. */
  public DeploymentStatus waitUntilReady(Duration timeout)
      throws IOException, InterruptedException {
    return waitForStatus(DeploymentStatus::isReady, timeout);
  }

  /** Returns the first status that satisfies {@code condition}, or throws after the timeout. */
  public DeploymentStatus waitForStatus(Predicate<DeploymentStatus> condition, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      DeploymentStatus status = getStatus();
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "timeout after %s s with %s; logs are in %s"
                .formatted(
                    timeout.toSeconds(),
                    status.describeProgress(),
                    deployment.getDirectory().resolve("hosts/*/state/logs")));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  @Override
  public void close() throws IOException {
    Host.stopHosts(hosts);
    isolation.close();
    for (Host host : hosts) {
      host.close();
    }
  }

  private void startHosts(LaunchOptions options) throws IOException {
    for (HostBundle bundle : deployment.getHostBundles()) {
      hosts.add(Host.open(bundle, deployment.getWormholeBundle(bundle.host()), options, isolation));
    }
    Path marker = deployment.getDirectory().resolve(INITIALIZED_MARKER);
    if (!Files.exists(marker)) {
      for (Host host : hosts) {
        if (!Host.hasCellLog(host.findWormholeBundle().orElseThrow())) {
          host.initialize();
        }
      }
      FileTrees.writePrivateFile(marker, "");
    }
    for (Host host : hosts) {
      host.start();
    }
    for (Host host : hosts) {
      host.waitUntilStarted();
    }
  }
}
