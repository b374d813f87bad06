package io.gridcast.provisioning.config;

import java.util.List;

/**
 * The operating system's confinement of replicas.
 *
 * @param controlNamespace the name, under /run/netns, of the control channel's network namespace
 * @param firstUserId the start of the unused user IDs from which each replica gets its own
 * @param replicaMemoryMib the limit on a replica process's private writable memory
 * @param waivers the checks that a host omits at its start
 * @param reimage what evicts root from a host with a separate wormhole
 */
public record IsolationSpec(
    String controlNamespace,
    int firstUserId,
    int replicaMemoryMib,
    List<Waiver> waivers,
    ReimageSpec reimage) {
  public static final IsolationSpec DEFAULT =
      new IsolationSpec("gridcast-control", 1_900_000_000, 4096);

  public IsolationSpec(
      String controlNamespace, int firstUserId, int replicaMemoryMib, Waiver... waivers) {
    this(controlNamespace, firstUserId, replicaMemoryMib, List.of(waivers), ReimageSpec.DEFAULT);
  }
}
