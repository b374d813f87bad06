package io.gridcast.replica.process;

import com.sun.management.ThreadMXBean;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.WormholePort;
import io.gridcast.wormhole.api.DataFileWatcher;
import io.gridcast.wormhole.api.WormholeCall;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Reports the counters that the process measures, since the core has no access to them. */
final class ProcessCounters {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IoThreads ioThreads;
  private final DataFileWatcher fileWatcher;
  private final WormholePort wormhole;
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final long[] reportedValues = new long[ReplicaCounter.values().length];
  private long nextReportNanos = Long.MIN_VALUE;

  ProcessCounters(IoThreads ioThreads, DataFileWatcher fileWatcher, WormholePort wormhole) {
    this.ioThreads = ioThreads;
    this.fileWatcher = fileWatcher;
    this.wormhole = wormhole;
  }

  /** Call it on the ordering thread. Each report wakes the wormhole, so totals are paced. */
  void reportChanges(long nowNanos) {
    reportValue(ReplicaCounter.DATA_FILE_STATE, fileWatcher.getState().ordinal());
    if (nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + INTERVAL_NANOS;
      reportValue(ReplicaCounter.SENT_BYTES, ioThreads.getSentBytes());
      reportValue(ReplicaCounter.ALLOCATED_BYTES, threads.getCurrentThreadAllocatedBytes());
    }
  }

  private void reportValue(ReplicaCounter counter, long value) {
    if (value != reportedValues[counter.ordinal()]) {
      reportedValues[counter.ordinal()] = value;
      wormhole.send(new WormholeCall.CounterReport(counter.ordinal(), value));
    }
  }
}
