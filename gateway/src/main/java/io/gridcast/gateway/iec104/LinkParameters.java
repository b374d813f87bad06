package io.gridcast.gateway.iec104;

import java.time.Duration;
import java.util.List;

/**
 * The parameters of an IEC 60870-5-104 connection.
 *
 * @param connectTimeout t0
 * @param acknowledgementTimeout t1: how long a sent I or U frame may stay unacknowledged
 * @param acknowledgementDelay t2: the delay after which the acknowledgement of a received I frame
 *     is overdue
 * @param idleTimeout t3: the time without a received frame after which a test frame is sent
 * @param sendWindow k: sent I frames that may be unacknowledged
 * @param receiveWindow w: received I frames after which an acknowledgement is sent
 */
public record LinkParameters(
    Duration connectTimeout,
    Duration acknowledgementTimeout,
    Duration acknowledgementDelay,
    Duration idleTimeout,
    int sendWindow,
    int receiveWindow) {
  /** The standard's default values. */
  public static final LinkParameters DEFAULT =
      new LinkParameters(
          Duration.ofSeconds(30),
          Duration.ofSeconds(15),
          Duration.ofSeconds(10),
          Duration.ofSeconds(20),
          12,
          8);

  private static final int MAX_WINDOW = 32_767;

  public LinkParameters {
    for (Duration timer :
        List.of(connectTimeout, acknowledgementTimeout, acknowledgementDelay, idleTimeout)) {
      if (timer.toMillis() < 1 || timer.toHours() > 48) {
        throw new IllegalArgumentException(
            "timer=" + timer.toMillis() + " ms is outside 1 ms..48 h");
      }
    }
    if (acknowledgementDelay.compareTo(acknowledgementTimeout) >= 0) {
      throw new IllegalArgumentException(
          "t2="
              + acknowledgementDelay.toMillis()
              + " ms must be less than t1="
              + acknowledgementTimeout.toMillis()
              + " ms");
    }
    if (sendWindow < 1
        || sendWindow > MAX_WINDOW
        || receiveWindow < 1
        || receiveWindow > MAX_WINDOW) {
      throw new IllegalArgumentException(
          "k=" + sendWindow + " and w=" + receiveWindow + " must be in 1.." + MAX_WINDOW);
    }
  }
}
