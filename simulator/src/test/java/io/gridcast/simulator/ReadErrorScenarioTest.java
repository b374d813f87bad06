package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads of some of the replicas' files fail. */
class ReadErrorScenarioTest {
  private final Scenario scenario = new Scenario();

  @ParameterizedTest
  @ValueSource(strings = {"batches-", "state-"})
  void groupReturnsWithinSecondsAfterTransientReadErrors(String namePrefix) {
    for (int count = 0; count < 2; count++) {
      long index = scenario.shard.getLog().getCheckpoint().index();
      scenario.workload.setRate(30);
      scenario.waitUntil(
          "a checkpoint", () -> scenario.shard.getLog().getCheckpoint().index() > index);
    }
    scenario.waitForConvergence();
    scenario.sendMessages(10);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    setUnreadable(namePrefix, true);
    outages.forEach(Fault::end);
    scenario.cell.runFor(10 * Nanos.SECOND);
    assertThat(countMembers()).as("memberCount during the errors").isZero();

    setUnreadable(namePrefix, false);
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(countMembers()).isEqualTo(Thresholds.SLOT_COUNT);
    scenario.sendMessages(10);
    scenario.waitForConvergence();
  }

  @Test
  void hostileFetchesBlockAMemberOnABadSectorForOnePercentOfTheTime() {
    long readNanos = 100 * Nanos.MILLISECOND;
    AtomicInteger readCount = new AtomicInteger();
    scenario.shard.setWrapperFactory(
        replica ->
            wrapRetriesOfReads(
                () -> {
                  readCount.incrementAndGet();
                  replica.getProcess().blockFor(readNanos);
                }));
    scenario.rebuildSlot(1);
    SimulatedReplica attacker = scenario.compromiseReplica(0);
    byte[] fetch = new PeerFrame.Fetch(new Digest(1, 2, 3, 4)).encode();

    for (int second = 0; second < 20; second++) {
      scenario
          .environment
          .getLinks()
          .getLinks(attacker.getProcess())
          .forEach(link -> link.send(fetch));
      scenario.cell.runFor(Nanos.SECOND);
    }

    assertThat(readCount.get()).isEqualTo(2);
  }

  /** Each retry of a failed read runs {@code read}, and fails again. */
  private static ReplicaWrapper wrapRetriesOfReads(Runnable read) {
    return new ReplicaWrapper() {
      @Override
      public ReplicaHandler createCore(
          ReplicaSettings settings,
          ReplicaPorts ports,
          Function<ReplicaPorts, ReplicaHandler> factory) {
        InvocationHandler handler =
            (proxy, method, arguments) -> {
              if (method.getName().equals("retryFailedRead")) {
                read.run();
              }
              return method.invoke(ports.batchLog(), arguments);
            };
        BatchLog log =
            (BatchLog)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {BatchLog.class}, handler);
        return factory.apply(
            new ReplicaPorts(
                ports.key(),
                ports.network(),
                ports.wormhole(),
                log,
                ports.shardStore(),
                ports.verifier(),
                ports.backgroundExecutor(),
                ports.clock(),
                ports.threadClock(),
                ports.random(),
                ports.host()));
      }
    };
  }

  private void setUnreadable(String namePrefix, boolean isUnreadable) {
    for (SimulatedHost host : scenario.cell.getHosts()) {
      host.getReplicaDirectories(0)
          .forEach(directory -> directory.getFiles().setUnreadable(namePrefix, isUnreadable));
    }
  }

  private long countMembers() {
    return scenario.shard.getReplicas().stream().filter(scenario.shard::isMember).count();
  }
}
