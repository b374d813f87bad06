package io.gridcast.replica;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The arrival times of the ordered requests that have no reply yet, in the order of the log. */
final class RequestArrivals {
  private final Map<Long, Long> arrivalNanosById = new LinkedHashMap<>();

  void addArrival(long requestId, long arrivalNanos) {
    arrivalNanosById.put(requestId, arrivalNanos);
  }

  /**
   * Returns null for a request that did not arrive at this member. Replies keep the log's order, so
   * earlier requests are removed too: a restore or a move has dropped them.
   */
  @Nullable Long takeArrivalNanos(long requestId) {
    Long arrivalNanos = arrivalNanosById.get(requestId);
    Iterator<Long> requestIds = arrivalNanosById.keySet().iterator();
    for (boolean isRemoved = arrivalNanos == null; !isRemoved; requestIds.remove()) {
      isRemoved = requestIds.next() == requestId;
    }
    return arrivalNanos;
  }
}
