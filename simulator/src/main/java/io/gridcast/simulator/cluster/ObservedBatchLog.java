package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.replica.batchlog.BatchLog;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes every call to {@code delegate}, and each appended batch to {@code appendListener} too. */
record ObservedBatchLog(BatchLog delegate, BiConsumer<Digest, byte[]> appendListener)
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
    delegate.sync();
  }

  @Override
  public boolean truncate(Predicate<Digest> isNeeded, int maxCount) {
    return delegate.truncate(isNeeded, maxCount);
  }
}
