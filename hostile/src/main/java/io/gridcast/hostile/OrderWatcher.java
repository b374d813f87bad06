package io.gridcast.hostile;

import io.gridcast.base.BootClock;
import io.gridcast.replica.process.ReplicaLaunch;
import io.gridcast.replica.process.ReplicaProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the orders in a process's data directory to its replica, and writes its reports there. */
final class OrderWatcher implements Runnable {
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long REPORT_INTERVAL_MILLIS = 1000;

  /** How soon a report follows the first action of a kind, after the first moments of an order. */
  private static final long CHECK_INTERVAL_MILLIS = 250;

  private final ReplicaProcess process;
  private final ReplicaLaunch launch;
  private final HostileReplica replica;
  private final HostExhaustion exhaustion;
  private AttackOrder order = AttackOrder.NONE;
  private @Nullable AttackReport writtenReport;
  private @Nullable Thread tamperingThread;
  private long orderedAtNanos;
  private long nextReportNanos = BootClock.getNanos();

  OrderWatcher(ReplicaProcess process, HostileReplica replica) {
    this.process = process;
    this.launch = process.getLaunch();
    this.replica = replica;
    this.exhaustion = new HostExhaustion(launch, replica.getCounters());
  }

  @Override
  public void run() {
    WatchService watchService = openWatchService();
    try {
      while (true) {
        followOrder();
        writeReport();
        waitForChange(watchService);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void waitForChange(@Nullable WatchService watchService) throws InterruptedException {
    boolean isOrderNew =
        !order.isDormant()
            && BootClock.getNanos() - orderedAtNanos
                < TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS);
    if (watchService == null || isOrderNew) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      return;
    }
    WatchKey key =
        order.isDormant()
            ? watchService.take()
            : watchService.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    if (key != null) {
      key.pollEvents();
      key.reset();
    }
  }

  /** Returns null at the kernel's per-user limit on watches, which leaves polling. */
  private @Nullable WatchService openWatchService() {
    try {
      WatchService watchService = launch.directory().getFileSystem().newWatchService();
      launch.directory().register(watchService, StandardWatchEventKinds.ENTRY_CREATE);
      return watchService;
    } catch (IOException e) {
      return null;
    }
  }

  private void followOrder() throws IOException {
    AttackOrder newOrder =
        OrderChannel.readOrder(launch.directory(), launch.incarnation()).orElse(order);
    if (newOrder.equals(order)) {
      return;
    }
    order = newOrder;
    orderedAtNanos = BootClock.getNanos();
    if (order.hasKind(AttackKind.STOLEN_KEYS)) {
      new StolenKeys(launch.slot(), launch.incarnation(), process.getIdentity().formatPrivateKey())
          .write(launch.directory());
      replica.getCounters().countAction(AttackKind.STOLEN_KEYS);
    }
    exhaustion.setActive(order.hasKind(AttackKind.EXHAUST_HOST));
    setTampering(order.hasKind(AttackKind.TAMPER_FILES));
    replica.setOrder(order);
    process.getOrderingHandle().wake();
  }

  private void setTampering(boolean isActive) {
    if (isActive && tamperingThread == null) {
      Runnable tampering = new FileTampering(launch.directory(), replica.getCounters());
      tamperingThread = new Thread(tampering, "tamper-files");
      tamperingThread.setDaemon(true);
      tamperingThread.start();
    } else if (!isActive && tamperingThread != null) {
      tamperingThread.interrupt();
      tamperingThread = null;
    }
  }

  /**
   * An attack may end its process at once, so the first action of each kind is reported without a
   * wait.
   */
  private void writeReport() throws IOException {
    AttackReport report = replica.createReport(launch.incarnation());
    if (!report.equals(writtenReport)
        && (order.isDormant()
            || BootClock.getNanos() - nextReportNanos >= 0
            || countKinds(report) != countKinds(writtenReport))) {
      OrderChannel.writeReport(launch.directory(), report);
      writtenReport = report;
      nextReportNanos =
          BootClock.getNanos() + TimeUnit.MILLISECONDS.toNanos(REPORT_INTERVAL_MILLIS);
    }
  }

  private static long countKinds(@Nullable AttackReport report) {
    return report == null
        ? 0
        : report.actionCounts().values().stream().filter(count -> count > 0).count();
  }
}
