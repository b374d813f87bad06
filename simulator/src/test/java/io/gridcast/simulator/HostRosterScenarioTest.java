package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.HostPort;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Restarts a group whose hosts hold revocations that its state lacks, as after a format. */
class HostRosterScenarioTest {
  private final Scenario scenario = new Scenario();
  private final RawClient revokedClient = scenario.createRawClient();

  @Test
  void revokedKeyGetsNoVoteBeforeTheRosterHasCommitted() {
    List<RosterUpdate> roster = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      roster.add(signRevocation(0, ClientId.ofSubstation(500 + index)));
    }
    roster.add(signRevocation(0, revokedClient.getId()));
    SignedRequest request = scenario.signUpdate(revokedClient, 1, 0);
    restartShard(slot -> roster);

    scenario.waitUntil(
        "the hostile proposer",
        () -> scenario.shard.getReplica(6).filter(scenario.shard::isMember).isPresent());
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      digests.add(scenario.injectProposal(6, Faults.ALL_HOSTS, request));
      scenario.cell.runFor(20 * Nanos.MILLISECOND);
    }

    assertClientIsRefused(request);
    assertThat(digests).allMatch(digest -> scenario.countCommits(digest) == 0);
  }

  @Test
  void differentUpdatesOfARevokedAdministratorDoNotBlockItsRevocation() {
    List<RosterUpdate> common =
        List.of(
            signRevocation(0, new ClientId(Role.ADMINISTRATOR, 1)),
            signRevocation(0, revokedClient.getId()));

    restartShard(
        slot ->
            List.of(
                signRevocation(1, ClientId.ofSubstation(500 + slot)),
                common.get(0),
                common.get(1)));

    assertClientIsRefused(scenario.signUpdate(revokedClient, 1, 0));
  }

  /** Of 5 members, the 3 with the roster would refuse each other's batches with that request. */
  @Test
  void pendingRequestOfTheRevokedClientDoesNotBlockARosterThatArrivesLater() {
    List<RosterUpdate> roster = new ArrayList<>();
    restartShard(slot -> slot < 3 ? roster : List.of());
    scenario.waitForConvergence();
    List.of(5, 6).forEach(scenario.faults::killWormhole);
    scenario.cell.runFor(5 * Nanos.SECOND);
    List.of(3, 4).forEach(slot -> scenario.faults.pauseReplica(0, slot));
    SignedRequest request = scenario.signUpdate(revokedClient, 1, 0);
    revokedClient.sendRequest(List.of(0, 1, 2), request);
    scenario.cell.runFor(Nanos.SECOND);

    roster.add(signRevocation(0, revokedClient.getId()));
    scenario.cell.runFor(2 * Nanos.SECOND);
    List.of(3, 4).forEach(slot -> scenario.faults.killReplica(0, slot));
    scenario.cell.runFor(3 * Nanos.SECOND);

    assertClientIsRefused(request);
  }

  private void assertClientIsRefused(SignedRequest request) {
    scenario.cell.runFor(2 * Nanos.SECOND);
    revokedClient.sendRequest(List.of(0, 1, 2), request);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    assertThat(revokedClient.getReplies())
        .extracting(ReplicaFrame.Reply::status)
        .containsOnly(ReplicaFrame.Status.REVOKED);
  }

  private RosterUpdate signRevocation(int administratorIndex, ClientId client) {
    ClientId administrator = new ClientId(Role.ADMINISTRATOR, administratorIndex);
    scenario.group.getHistory().addHostileClient(administrator);
    Signer signer = scenario.environment.getKeys().createSigner();
    return RosterUpdate.signEntries(
            List.of(new RosterEntry(client, 100, false)),
            scenario.group.issueCredential(administrator, signer.getKey()),
            signer)
        .get(0);
  }

  private void restartShard(IntFunction<List<RosterUpdate>> rosterBySlot) {
    scenario.shard.setWrapperFactory(
        replica ->
            new ReplicaWrapper() {
              @Override
              public ReplicaHandler createCore(
                  ReplicaSettings settings,
                  ReplicaPorts ports,
                  Function<ReplicaPorts, ReplicaHandler> factory) {
                return factory.apply(replaceRoster(ports, rosterBySlot.apply(replica.getSlot())));
              }
            });
    List<SimulatedReplica> predecessors = scenario.shard.getReplicas();
    predecessors.forEach(SimulatedReplica::kill);
    scenario.waitUntil(
        "a quorum of successors",
        () ->
            scenario.shard.getReplicas().stream().filter(scenario.shard::isMember).count()
                >= Thresholds.QUORUM);
  }

  private static ReplicaPorts replaceRoster(ReplicaPorts ports, List<RosterUpdate> roster) {
    return new ReplicaPorts(
        ports.key(),
        ports.network(),
        ports.wormhole(),
        ports.batchLog(),
        ports.shardStore(),
        ports.verifier(),
        ports.backgroundExecutor(),
        ports.clock(),
        ports.threadClock(),
        ports.random(),
        new HostPort() {
          @Override
          public List<RosterUpdate> readRosterUpdates(int group) {
            return roster;
          }
        });
  }
}
