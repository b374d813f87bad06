package io.gridcast.wormhole.config;

/**
 * One of the two sets of resources that a host has for a shard's replicas: a socket, a directory, a
 * user, ports and control groups. A successor uses the set that its predecessor does not.
 */
public record ReplicaEndpoint(int shard, int index) {
  public String getDirectoryName() {
    return "shard-" + shard + (index == 0 ? "" : "_" + index);
  }

  public ReplicaEndpoint getOther() {
    return new ReplicaEndpoint(shard, 1 - index);
  }

  @Override
  public String toString() {
    return shard + "_" + index;
  }
}
