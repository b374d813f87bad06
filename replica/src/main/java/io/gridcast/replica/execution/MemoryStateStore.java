package io.gridcast.replica.execution;

import io.gridcast.storage.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A state without checkpoints, for the test kit and for tests. */
public class MemoryStateStore implements StateStore {
  public final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private long writtenBytes;

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    // A stream of the entry set would first count the whole range.
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(
                entries.subMap(fromKey, toKey).entrySet().iterator(), Spliterator.ORDERED),
            false)
        .limit(maxCount)
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    entries.put(key, value);
    writtenBytes += value.length;
  }

  @Override
  public void delete(byte[] key) {
    entries.remove(key);
  }

  @Override
  public long getStateBytes() {
    return 0;
  }

  @Override
  public long getMemtableBytes() {
    return writtenBytes;
  }

  @Override
  public long getDeviceReadCount() {
    return 0;
  }

  @Override
  public long getSkippedKeyCount() {
    return 0;
  }

  @Override
  public BooleanSupplier startPrefetch(List<byte[]> keys, boolean hasCommand) {
    return () -> true;
  }

  @Override
  public byte @Nullable [] pollCompactionRecord() {
    return null;
  }

  @Override
  public void applyCompactionRecord(byte[] record) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isWriteThrottled() {
    return false;
  }

  @Override
  public boolean isWriteReserveExhausted() {
    return false;
  }

  @Override
  public boolean canStartCheckpoint() {
    return false;
  }

  @Override
  public void startCheckpoint(long index, long liveBytes) {
    throw new UnsupportedOperationException();
  }
}
