package io.gridcast.storage.memtable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges sorted layers of the state. The newest layer that has a key decides its value. */
public final class LayeredScan {
  private final List<Layer> layers = new ArrayList<>();

  /** Adds a layer that is older than those added before. */
  public void addLayer(Iterator<Map.Entry<byte[], byte[]>> entries) {
    layers.add(new Layer(entries));
  }

  /** Returns the next key with its value or tombstone, or null at the end. */
  public Map.@Nullable Entry<byte[], byte[]> takeEntry() {
    Map.Entry<byte[], byte[]> first = findFirstEntry();
    if (first != null) {
      for (Layer layer : layers) {
        layer.skipKey(first.getKey());
      }
    }
    return first;
  }

  private Map.@Nullable Entry<byte[], byte[]> findFirstEntry() {
    Map.Entry<byte[], byte[]> first = null;
    for (Layer layer : layers) {
      Map.Entry<byte[], byte[]> head = layer.peekEntry();
      if (head != null
          && (first == null || Arrays.compareUnsigned(head.getKey(), first.getKey()) < 0)) {
        first = head;
      }
    }
    return first;
  }

  private static final class Layer {
    private final Iterator<Map.Entry<byte[], byte[]>> entries;
    private Map.@Nullable Entry<byte[], byte[]> head;

    Layer(Iterator<Map.Entry<byte[], byte[]>> entries) {
      this.entries = entries;
    }

    Map.@Nullable Entry<byte[], byte[]> peekEntry() {
      if (head == null && entries.hasNext()) {
        head = entries.next();
      }
      return head;
    }

    void skipKey(byte[] key) {
      if (head != null && Arrays.equals(head.getKey(), key)) {
        head = null;
      }
    }
  }
}
