package io.gridcast.replica.execution;

import io.gridcast.storage.DamagedStateException;
import java.util.List;
import java.util.Map;

/** A state that counts its scans, and whose application rows can be damaged. */
public final class InMemoryStateStore extends MemoryStateStore {
  boolean isDamaged;
  public int scanCount;

  @Override
  public byte[] get(byte[] key) {
    if (isDamaged && key[0] == StateKeys.getApplicationKey(new byte[0])[0]) {
      throw new DamagedStateException("damaged by the test");
    }
    return super.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    scanCount++;
    return super.scan(fromKey, toKey, maxCount);
  }
}
