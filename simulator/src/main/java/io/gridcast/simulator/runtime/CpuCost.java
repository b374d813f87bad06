package io.gridcast.simulator.runtime;

/**
 * The CPU time of each kind of work, with the cold caches of a host that carries many groups. A
 * lone message adds up to about 0.3 ms at each replica.
 */
public enum CpuCost {
  /** A context switch, and the cache misses that follow it. */
  WAKE_UP(40_000, 0),
  /** One call of the selector and of the core's poll function. */
  POLL(10_000, 0),
  /** Reading, decrypting, hashing and decoding a frame of a link. */
  FRAME_RECEIVED(15_000, 2),
  FRAME_SENT(15_000, 1),
  /**
   * A frame between replicas that shares its system call and its TLS record with an earlier one.
   */
  FURTHER_FRAME(2_000, 2),
  /** Sending or receiving an authenticated datagram of the control channel. */
  DATAGRAM(8_000, 1),
  /** Sending or receiving a call or a notice on a wormhole's Unix socket. */
  LOCAL_MESSAGE(4_000, 0),
  SIGNATURE_CHECK(60_000, 0),
  /** Submitting a write or a flush to the device, without the wake-up at its completion. */
  DISK_REQUEST(15_000, 0),
  APPLIED_OPERATION(10_000, 1);

  private final long baseNanos;
  private final long nanosPerByte;

  CpuCost(long baseNanos, long nanosPerByte) {
    this.baseNanos = baseNanos;
    this.nanosPerByte = nanosPerByte;
  }

  long computeNanos(int byteCount) {
    return baseNanos + nanosPerByte * byteCount;
  }
}
