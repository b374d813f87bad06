package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.SignedRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Prices requests in nanoseconds of their client's limiter: a client may cause the group one second
 * of cost per second. All replicas compute the same cost, so a batch's validity can depend on it.
 */
public final class RequestCosts {

  private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long REQUESTS_PER_SECOND = 400;
  private static final long OPERATIONS_PER_SECOND = 50_000;
  private static final long SUBSTATION_BYTES_PER_SECOND = 8 << 20;
  private static final long OTHER_BYTES_PER_SECOND = 64 << 20;
  private static final long CONTENDED_OPERATIONS_PER_SECOND = 5_000;
  private static final long CONTENDED_COMMANDS_PER_SECOND = 15_000;
  private static final long PENALIZED_REQUESTS_PER_SECOND = 100;
  private static final long PENALIZED_BYTES_PER_SECOND = 2 << 20;

  /** A nanosecond of applying costs this many: a client gets a fifth of the thread. */
  private static final int WORK_PRICE = 5;

  private static final int CONTENDED_SUBSTATION_WORK_PRICE = 20;

  private static final int MAX_LIGHT_OPERATIONS = 8;
  private static final int MAX_LIGHT_BYTES = 4096;

  private final Map<GroupClientId, Long> shareNanos = new HashMap<>();

  /** Returns the cost by the limit that {@code signed} uses most of. */
  static long getCostNanos(SignedRequest signed, boolean isContended) {
    long bytesPerSecond =
        signed.request().getClient().role() == Role.SUBSTATION
            ? SUBSTATION_BYTES_PER_SECOND
            : OTHER_BYTES_PER_SECOND;
    long contendedOperationsPerSecond =
        isCommand(signed) ? CONTENDED_COMMANDS_PER_SECOND : CONTENDED_OPERATIONS_PER_SECOND;
    return Math.max(
        NANOS_PER_SECOND / REQUESTS_PER_SECOND,
        Math.max(
            NANOS_PER_SECOND
                * signed.request().operations().size()
                / (isContended ? contendedOperationsPerSecond : OPERATIONS_PER_SECOND),
            NANOS_PER_SECOND * signed.getEncodedSize() / bytesPerSecond));
  }

  /** Returns the cost under contention for a client that has just exceeded its limiter. */
  static long getPenalizedCostNanos(SignedRequest signed) {
    return Math.max(
        getCostNanos(signed, true),
        Math.max(
            NANOS_PER_SECOND / PENALIZED_REQUESTS_PER_SECOND,
            NANOS_PER_SECOND * signed.getEncodedSize() / PENALIZED_BYTES_PER_SECOND));
  }

  /** Returns the cost of a light request. */
  static long getMinCostNanos(boolean isPenalized) {
    return NANOS_PER_SECOND / (isPenalized ? PENALIZED_REQUESTS_PER_SECOND : REQUESTS_PER_SECOND);
  }

  /** Returns whether it is urgent, and from a role that may send commands. */
  public static boolean isCommand(SignedRequest signed) {
    return signed.request().urgent() && signed.request().getClient().role() != Role.SUBSTATION;
  }

  static boolean isLight(SignedRequest signed) {
    return signed.getEncodedSize() <= MAX_LIGHT_BYTES
        && signed.request().operations().size() <= MAX_LIGHT_OPERATIONS;
  }

  /** Returns the cost of {@code workNanos} of applying. */
  static long getWorkCostNanos(ClientId client, long workNanos, boolean isContended) {
    return workNanos
        * (isContended && client.role() == Role.SUBSTATION
            ? CONTENDED_SUBSTATION_WORK_PRICE
            : WORK_PRICE);
  }

  /** Counts {@code signed} toward one batch, unless that would exceed its client's share. */
  public boolean tryAddRequest(SignedRequest signed) {
    return tryAddCost(signed, getCostNanos(signed, false));
  }

  /** A client's first request always fits. */
  boolean tryAddCost(SignedRequest signed, long costNanos) {
    GroupClientId client = GroupClientId.getSender(signed);
    long usedNanos = shareNanos.getOrDefault(client, 0L);

    if (usedNanos > 0 && usedNanos + costNanos > OrderingLimits.MAX_BATCH_SHARE_NANOS) {
      return false;
    }
    shareNanos.put(client, usedNanos + costNanos);
    return true;
  }
}
