package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.simulator.runtime.SimulatedProcess;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes every call to {@code delegate}, and each appended batch to {@code appendListener} too. As
 * in a real replica, a sync delays the later calls to the wormhole, but not {@code process}.
 */
record ObservedBatchLog(
    BatchLog delegate, SimulatedProcess process, BiConsumer<Digest, byte[]> appendListener)
    implements BatchLog {
  @Override
  public void append(Digest digest, byte[] batch) {
    appendListener.accept(digest, batch);
    delegate.append(digest, batch);
  }

  @Override
  public boolean contains(Digest digest) {
    return delegate.contains(digest);
  }

  @Override
  public byte @Nullable [] read(Digest digest) {
    return delegate.read(digest);
  }

  @Override
  public boolean retryFailedRead(Consumer<Digest> consumer) {
    return delegate.retryFailedRead(consumer);
  }

  @Override
  public boolean scanPredecessor(Predicate<Digest> isMissing, BiConsumer<Digest, byte[]> consumer) {
    return delegate.scanPredecessor(isMissing, consumer);
  }

  @Override
  public void sync() {
    process.runOnWriter(delegate::sync);
  }

  @Override
  public boolean isWriting() {
    long delayNanos = process.getWriterDelayNanos();
    if (delayNanos > 0) {
      process.sendEvent(process, delayNanos, () -> {});
    }
    return delayNanos > 0;
  }

  @Override
  public boolean truncate(Predicate<Digest> isNeeded, int maxCount) {
    return delegate.truncate(isNeeded, maxCount);
  }
}
