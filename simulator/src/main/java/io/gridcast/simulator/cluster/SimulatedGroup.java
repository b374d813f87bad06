package io.gridcast.simulator.cluster;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;

/** One group of a shard: what its clients are given, and the checker of what they see. */
public final class SimulatedGroup {
  private final SimulatedShard shard;
  private final Signer authority;
  private final GroupDescriptor descriptor;
  private final GroupOrigin origin;
  private final HistoryChecker history;

  SimulatedGroup(
      SimulatedShard shard,
      Signer authority,
      GroupDescriptor descriptor,
      GroupOrigin origin,
      HistoryChecker history) {
    this.shard = shard;
    this.authority = authority;
    this.descriptor = descriptor;
    this.origin = origin;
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

  public GroupOrigin getOrigin() {
    return origin;
  }

  public HistoryChecker getHistory() {
    return history;
  }

  public Credential issueCredential(ClientId client, VerificationKey key) {
    return issueCredential(getId(), client, key);
  }

  /** Returns a credential of this group's authority for any {@code group}. */
  public Credential issueCredential(int group, ClientId client, VerificationKey key) {
    return Credential.issue(authority, group, client, 1, key);
  }

  @Override
  public String toString() {
    return "g" + getId();
  }
}
