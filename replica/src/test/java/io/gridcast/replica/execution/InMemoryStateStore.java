package io.gridcast.replica.execution;

import io.gridcast.storage.CacheMissException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.NonBlockingReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** A state that counts its scans, and whose rows can be damaged or absent from the cache. */
public final class InMemoryStateStore extends MemoryStateStore {
  boolean isDamaged;
  public int scanCount;

  /** Whether each piece of repeatable work misses once at each key. */
  boolean isCold;

  int missCount;

  private final Set<byte[]> loadedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private boolean isRepeatable;

  @Override
  public NonBlockingReader createNonBlockingReader() {
    return new NonBlockingReader() {
      @Override
      public <T> T tryRead(Supplier<T> work) {
        isRepeatable = isCold;
        try {
          T result = work.get();
          loadedKeys.clear();
          return result;
        } catch (CacheMissException e) {
          return null;
        } finally {
          isRepeatable = false;
        }
      }

      @Override
      public boolean isLoading() {
        return false;
      }
    };
  }

  @Override
  public void endRepeatableWork(Runnable reads) {
    if (isRepeatable) {
      reads.run();
      isRepeatable = false;
    }
  }

  private void loadKey(byte[] key) {
    if (isRepeatable && loadedKeys.add(key)) {
      missCount++;
      throw new CacheMissException();
    }
  }

  @Override
  public byte[] get(byte[] key) {
    if (isDamaged && key[0] == StateKeys.getApplicationKey(new byte[0])[0]) {
      throw new DamagedStateException("damaged by the test");
    }
    loadKey(key);
    return super.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    scanCount++;
    loadKey(fromKey);
    return super.scan(fromKey, toKey, maxCount);
  }
}
