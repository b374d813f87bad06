package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The writes and confirmations of one connection, which tell whether a confirmation is ambiguous.
 */
final class CommandLedger {
  private static final int MAX_ENTRY_COUNT = 1024;

  /** By {@link Asdu#getCommandKey}. No count is 0. */
  private final Map<String, Integer> unansweredCounts = new HashMap<>();

  /** Likewise, the confirmed executes whose awaited termination may still arrive. */
  private final Map<String, Integer> unterminatedCounts = new HashMap<>();

  // The last requests and responses by their content, time tags included. The oldest is first.
  private final Set<String> requests = new LinkedHashSet<>();
  private final Set<String> responses = new LinkedHashSet<>();

  /** Returns whether a response to an earlier command that equals {@code asdu} is outstanding. */
  boolean isUnanswered(Asdu asdu) {
    return unansweredCounts.containsKey(asdu.getCommandKey())
        || unterminatedCounts.containsKey(asdu.getCommandKey());
  }

  boolean hasUnansweredCommand() {
    return !unansweredCounts.isEmpty() || !unterminatedCounts.isEmpty();
  }

  boolean isFull() {
    return unansweredCounts.size() + unterminatedCounts.size() >= MAX_ENTRY_COUNT;
  }

  /** Returns whether no earlier request or response had this content and time tag. */
  boolean isUnique(Asdu request) {
    return !mirrorsRequest(request) && !responses.contains(request.getContentKey());
  }

  boolean mirrorsRequest(Asdu asdu) {
    return requests.contains(asdu.getContentKey());
  }

  void recordWrite(Asdu request) {
    unansweredCounts.merge(request.getCommandKey(), 1, Integer::sum);
    addContent(requests, request);
  }

  /** Returns whether a write that equals {@code confirmation} was unanswered. */
  boolean recordConfirmation(Asdu confirmation) {
    addContent(responses, confirmation);
    return decrementCount(unansweredCounts, confirmation.getCommandKey());
  }

  void expectTermination(Asdu confirmation) {
    unterminatedCounts.merge(confirmation.getCommandKey(), 1, Integer::sum);
  }

  void recordTermination(Asdu termination) {
    decrementCount(unterminatedCounts, termination.getCommandKey());
  }

  /** Returns whether the count was positive. */
  private static boolean decrementCount(Map<String, Integer> counts, String key) {
    Integer previousCount = counts.remove(key);
    if (previousCount != null && previousCount > 1) {
      counts.put(key, previousCount - 1);
    }
    return previousCount != null;
  }

  private static void addContent(Set<String> contents, Asdu asdu) {
    contents.add(asdu.getContentKey());
    if (contents.size() > MAX_ENTRY_COUNT) {
      contents.remove(contents.iterator().next());
    }
  }
}
