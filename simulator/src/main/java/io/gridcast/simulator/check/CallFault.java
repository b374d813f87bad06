package io.gridcast.simulator.check;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a verified application does wrong in one update. The update's padding selects it, and a
 * direct version ignores it.
 */
public enum CallFault {
  /** Each execution has another result and other writes. */
  RANDOM_VALUE,
  /** Each execution has one of two results, so either may get a quorum, or none. */
  RANDOM_BIT,
  HANG,
  HANG_AT_SOME_MEMBERS,
  /** The worker exits without a report. */
  CRASH,
  /** The call exceeds its steps, so it is rejected and its worker is replaced. */
  ABORT,
  /** It takes 20 to 150 ms of CPU time. */
  SLOW,
  /** Its record has a chunk. */
  LARGE;

  public byte[] getPadding() {
    return ("fault=" + name()).getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns the fault that {@code payload} selects, if any. */
  public static @Nullable CallFault findIn(byte[] payload) {
    for (CallFault fault : values()) {
      byte[] padding = fault.getPadding();
      int offset = payload.length - padding.length;
      if (offset >= 0
          && Arrays.equals(payload, offset, payload.length, padding, 0, padding.length)) {
        return fault;
      }
    }
    return null;
  }
}
