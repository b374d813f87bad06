package io.gridcast.http;

import io.gridcast.base.BootClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * At the connection limit, closes the connections that have not shown the token. Each byte resets
 * the idle timeout, so they could otherwise keep out the token's holders for good.
 */
final class AnonymousConnections implements Connection.Listener {
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Map<Connection, Long> openedNanos = new ConcurrentHashMap<>();
  private final AtomicInteger openCount = new AtomicInteger();
  private final int maxOpenCount;

  AnonymousConnections(int maxOpenCount) {
    this.maxOpenCount = maxOpenCount;
  }

  @Override
  public void onOpened(Connection connection) {
    openCount.incrementAndGet();
    openedNanos.put(connection, BootClock.getNanos());
  }

  @Override
  public void onClosed(Connection connection) {
    openCount.decrementAndGet();
    openedNanos.remove(connection);
  }

  void markAuthenticated(Connection connection) {
    openedNanos.remove(connection);
  }

  /** Repeats until {@code scheduler} stops. */
  void closeOverdueConnections(Scheduler scheduler) {
    if (openCount.get() >= maxOpenCount) {
      long cutoffNanos = BootClock.getNanos() - GRACE_NANOS;
      openedNanos.forEach(
          (connection, startNanos) -> {
            if (startNanos < cutoffNanos) {
              connection.getEndPoint().close();
            }
          });
    }
    scheduler.schedule(() -> closeOverdueConnections(scheduler), 1, TimeUnit.SECONDS);
  }
}
