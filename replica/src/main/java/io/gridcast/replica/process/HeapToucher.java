package io.gridcast.replica.process;

import java.util.Arrays;

/**
 * Has the kernel map the initial heap in the background, since page faults double the pause of a
 * collection. AlwaysPreTouch would also touch each later expansion, inside a pause.
 */
final class HeapToucher {
  static final String ENABLED_PROPERTY = "gridcast.touchHeap";

  /** Each array takes one region of G1, which reclaims it without copying it. */
  private static final int ARRAY_BYTES = (2 << 20) - 1024;

  /** Covers a busy shard's initial heap, less 48 MiB for the starting replica. */
  private static final int ARRAY_COUNT = (JvmProfile.BUSY_INITIAL_HEAP_MIB - 48) / 2;

  private HeapToucher() {}

  static void touchHeap() {
    byte[][] arrays = new byte[ARRAY_COUNT][];
    // One allocation of all would hold up safepoints.
    Arrays.setAll(arrays, index -> new byte[ARRAY_BYTES]);
  }
}
