package io.gridcast.simulator.cluster;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;

/** One group of a shard: what its clients are given, and the checker of what they see. */
public final class SimulatedGroup {
  private final SimulatedShard shard;
  private final Signer authority;
  private final GroupDescriptor descriptor;
  private final HistoryChecker history;

  SimulatedGroup(
      SimulatedShard shard, Signer authority, GroupDescriptor descriptor, HistoryChecker history) {
    this.shard = shard;
    this.authority = authority;
    this.descriptor = descriptor;
    this.history = history;
  }

  public int getId() {
    return descriptor.group();
  }

  public SimulatedShard getShard() {
    return shard;
  }

  public GroupDescriptor getDescriptor() {
    return descriptor;
  }

  public HistoryChecker getHistory() {
    return history;
  }

  public Credential issueCredential(ClientId client, VerificationKey key) {
    return Credential.issue(authority, getId(), client, 1, key);
  }

  @Override
  public String toString() {
    return "g" + getId();
  }
}
