package io.gridcast.replica.clients;

import io.gridcast.api.ClientId;
import java.util.HashMap;
import java.util.Map;

/** Counts one sample's slow commands, without those that one client or one group can cause. */
final class SlowCommandCounter {
  private final Map<ClientId, Integer> countsBySender = new HashMap<>();
  private final Map<Integer, Integer> countsByGroup = new HashMap<>();
  private int totalCount;
  private int maxSenderCount;
  private int maxGroupCount;

  void addCommand(int group, ClientId sender) {
    totalCount++;
    maxSenderCount = Math.max(maxSenderCount, countsBySender.merge(sender, 1, Integer::sum));
    maxGroupCount = Math.max(maxGroupCount, countsByGroup.merge(group, 1, Integer::sum));
  }

  /** Omits the sender with the most, or such a group if {@code groupCount} is above 1. */
  int getTrimmedCount(int groupCount) {
    return totalCount - Math.max(maxSenderCount, groupCount > 1 ? maxGroupCount : 0);
  }
}
