package io.gridcast.wormhole.config;

/**
 * One of the two sets of resources that a host has for a group's replicas: a socket, a directory, a
 * user, ports and control groups. A successor uses the set that its predecessor does not.
 */
public record ReplicaEndpoint(int group, int index) {
  public String getDirectoryName() {
    return "group-" + group + (index == 0 ? "" : "_" + index);
  }

  public ReplicaEndpoint getOther() {
    return new ReplicaEndpoint(group, 1 - index);
  }

  @Override
  public String toString() {
    return group + "_" + index;
  }
}
