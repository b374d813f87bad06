package io.gridcast.replica.ordering;

import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.peers.Peers;

/** The parts of the ordering that exist once in a shard, and that all its groups use. */
final class ShardResources {
  final ReplicaContext context;
  final Authenticator authenticator;
  final Ordering.Commits commits;
  final BacklogGate gate = new BacklogGate();
  final GroupTable groups = new GroupTable();
  final RequestPool.Index requestIndex = new RequestPool.Index();
  final Contention contention = new Contention();
  final BulkLimiter bulkLimiter;
  final ProposalSchedule schedule;
  final Voter voter;
  final DirectVoter directVoter;

  /** The answered requests of all groups, against the shard's rate of direct votes. */
  final RateMeter requestRate = new RateMeter();

  /** The local clock minus the agreed time, as of the newest entry. */
  long clockOffsetNanos;

  ShardResources(
      ReplicaContext context, Peers peers, Authenticator authenticator, Ordering.Commits commits) {
    this.context = context;
    this.authenticator = authenticator;
    this.commits = commits;
    schedule = new ProposalSchedule(context, peers, groups);
    bulkLimiter = new BulkLimiter(context.getLoadMeter()::getCongestionFactor);
    voter = new Voter(context);
    directVoter = new DirectVoter(context, voter, groups);
  }
}
