package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.SignedRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Prices requests in nanoseconds of their client's allowance: a client may cause the group one
 * second of cost per second. All replicas compute the same cost, so a batch's validity can depend
 * on it.
 */
public final class RequestCosts {
  /** What one client's requests may cost in one batch. It bounds how long they hold up others. */
  private static final long MAX_BATCH_SHARE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long REQUESTS_PER_SECOND = 400;
  private static final long OPERATIONS_PER_SECOND = 50_000;
  private static final long SUBSTATION_BYTES_PER_SECOND = 8 << 20;
  private static final long OTHER_BYTES_PER_SECOND = 64 << 20;
  private static final long CONTENDED_OPERATIONS_PER_SECOND = 5_000;
  private static final long CONTENDED_COMMANDS_PER_SECOND = 15_000;
  private static final long PENALIZED_REQUESTS_PER_SECOND = 100;
  private static final long PENALIZED_BYTES_PER_SECOND = 2 << 20;
  private static final int MAX_LIGHT_OPERATIONS = 8;
  private static final int MAX_LIGHT_BYTES = 4096;

  private final Map<ClientId, Long> shareNanos = new HashMap<>();

  /** Returns the cost by the limit that {@code signed} uses most of; see {@link Contention}. */
  static long getCostNanos(SignedRequest signed, boolean isContended) {
    long bytesPerSecond =
        signed.request().getClient().role() == Role.SUBSTATION
            ? SUBSTATION_BYTES_PER_SECOND
            : OTHER_BYTES_PER_SECOND;
    long contendedOperationsPerSecond =
        hasPriority(signed) ? CONTENDED_COMMANDS_PER_SECOND : CONTENDED_OPERATIONS_PER_SECOND;
    return Math.max(
        NANOS_PER_SECOND / REQUESTS_PER_SECOND,
        Math.max(
            NANOS_PER_SECOND
                * signed.request().operations().size()
                / (isContended ? contendedOperationsPerSecond : OPERATIONS_PER_SECOND),
            NANOS_PER_SECOND * signed.getEncodedSize() / bytesPerSecond));
  }

  /** Returns the cost under contention for a client that has just exceeded its allowance. */
  static long getPenalizedCostNanos(SignedRequest signed) {
    return Math.max(
        getCostNanos(signed, true),
        Math.max(
            NANOS_PER_SECOND / PENALIZED_REQUESTS_PER_SECOND,
            NANOS_PER_SECOND * signed.getEncodedSize() / PENALIZED_BYTES_PER_SECOND));
  }

  /** Returns whether it is urgent, and from a role that may send commands. */
  static boolean hasPriority(SignedRequest signed) {
    return signed.request().urgent() && signed.request().getClient().role() != Role.SUBSTATION;
  }

  static boolean isLight(SignedRequest signed) {
    return signed.getEncodedSize() <= MAX_LIGHT_BYTES
        && signed.request().operations().size() <= MAX_LIGHT_OPERATIONS;
  }

  /**
   * Returns whether a client that has {@code usedNanos} in a batch may add more. Its first request
   * always fits.
   */
  static boolean fitsShare(long usedNanos, long costNanos) {
    return usedNanos == 0 || usedNanos + costNanos <= MAX_BATCH_SHARE_NANOS;
  }

  /** Counts {@code signed} toward one batch, unless that would exceed its client's share. */
  public boolean tryAddRequest(SignedRequest signed) {
    ClientId client = signed.request().getClient();
    long usedNanos = shareNanos.getOrDefault(client, 0L);
    long costNanos = getCostNanos(signed, false);
    if (!fitsShare(usedNanos, costNanos)) {
      return false;
    }
    shareNanos.put(client, usedNanos + costNanos);
    return true;
  }
}
