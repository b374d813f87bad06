package io.gridcast.simulator.attack;

import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets hostile members repeat every vote of a correct member, as an attacker who knows all results
 * can. Any record that 2 correct members have built may then commit, and several of one round do.
 */
public final class VoteEcho {
  private VoteEcho() {}

  public static void install(Environment environment, SimulatedShard shard) {
    Set<WormholeCall> echoedVotes = new HashSet<>();
    shard.setCallListener(
        (voter, call) -> {
          if (call instanceof WormholeCall.Vote && !voter.isHostile() && echoedVotes.add(call)) {
            for (SimulatedReplica replica : shard.getReplicas()) {
              if (replica.isHostile() && shard.isMember(replica)) {
                environment.addCoverage("VOTE_ECHO", 1);
                replica.injectCall(call);
              }
            }
          }
        });
  }
}
