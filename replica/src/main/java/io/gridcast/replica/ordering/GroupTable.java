package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The groups of a shard, by id and in the order of their addition. */
final class GroupTable {
  private final List<GroupOrdering> groups = new ArrayList<>();
  private final Map<Integer, GroupOrdering> groupsById = new HashMap<>();

  void addGroup(int id, GroupOrdering group) {
    groups.add(group);
    groupsById.put(id, group);
  }

  List<GroupOrdering> getGroups() {
    return groups;
  }

  /** Returns the group of a request whose credential the {@link Authenticator} has accepted. */
  GroupOrdering getGroup(SignedRequest signed) {
    return Objects.requireNonNull(groupsById.get(signed.request().credential().group()));
  }
}
