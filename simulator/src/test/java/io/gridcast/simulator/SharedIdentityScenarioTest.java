package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.StreamId;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As many processes as may share one identity, beside other clients' small requests. */
class SharedIdentityScenarioTest {
  private static final int CALLS_PER_SECOND = 320;

  private record Client(SimulatedProcess process, ClientCore core) {}

  private Scenario scenario;
  private Environment environment;
  private final List<Client> clients = new ArrayList<>();
  private long maxLatencyNanos;
  private int callCount;
  private ClientId id = ClientId.ofSubstation(1000);
  private SendOptions options = SendOptions.DEFAULT;

  @Test
  void latencyRecoversFromBurstWhileRateIsWithinLimit() {
    startClients(new Scenario());
    sendMessages(CALLS_PER_SECOND / 4, 1);
    sendMessages(10 * CALLS_PER_SECOND, 1);
    sendMessages(CALLS_PER_SECOND, 13); // A penalty and its probation.
    maxLatencyNanos = 0;
    sendMessages(CALLS_PER_SECOND, 3);

    assertThat(maxLatencyNanos).isPositive().isLessThan(Scenario.DEADLINE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "10, 1", "10, 2", "20, 1"})
  void latencyRecoversFromBurstWithDistantHosts(int roundTripMillis, long seed) {
    int callsPerSecond = 280;
    startClients(new Scenario(CellSettings.DEFAULT.withRoundTripMillis(roundTripMillis), seed));
    sendMessages(callsPerSecond / 4, 2);
    sendMessages(callsPerSecond, 2);
    sendMessages(10 * callsPerSecond, 1);
    sendMessages(callsPerSecond, 13);
    maxLatencyNanos = 0;
    sendMessages(callsPerSecond, 3);

    assertThat(maxLatencyNanos).isPositive().isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void commandsOfManyProcessesNeedNoProposer() {
    id = ClientId.ofConsole(1000);
    options = SendOptions.DEFAULT.withUrgent(true);
    startClients(new Scenario(CellSettings.DEFAULT.withRoundTripMillis(20)));
    sendMessages(50, 2);
    long proposalCount = scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES);

    sendMessages(200, 2);

    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(proposalCount);
    assertThat(maxLatencyNanos).isPositive().isLessThan(Scenario.DEADLINE_NANOS);
  }

  private void startClients(Scenario started) {
    scenario = started;
    environment = started.environment;
    scenario.group.getHistory().addHostileClient(id); // The checkers do not know its messages.
    Signer signer = environment.getKeys().createSigner();
    GroupAccess access =
        new GroupAccess(
            scenario.group.issueCredential(id, signer.getKey()), scenario.group.getDescriptor());
    for (int index = 0; index < Limits.MAX_SESSIONS_PER_CLIENT; index++) {
      SimulatedProcess process =
          new SimulatedProcess(
              environment.getScheduler(),
              environment.getMachine(Thresholds.SLOT_COUNT),
              id + "." + index);
      ClientCore core =
          new ClientCore(
              access,
              ClientSettings.createDefault(environment.getSettings().getHedgeDelayNanos()),
              environment
                  .getLinks()
                  .createNetwork(process, signer.getKey(), scenario.shard::getAddress),
              signer,
              environment.getKeys(),
              new SplittableRandom(index),
              process.getMonotonicNanos());
      process.setPoller(core::poll);
      clients.add(new Client(process, core));
      scenario.cell.runFor(20 * Nanos.MILLISECOND);
    }
  }

  private void sendMessages(int callsPerSecond, int seconds) {
    for (int count = 0; count < callsPerSecond * seconds; count++) {
      if (count % (callsPerSecond / 10) == 0) {
        scenario
            .workload
            .getClients()
            .get(0)
            .submitMessage(
                Operation.Kind.UPDATE, TestMessage.Action.PUT, 1, new byte[0], SendOptions.DEFAULT);
      }
      Client client = clients.get(callCount++ % clients.size());
      long callNanos = environment.getNowNanos();
      ResultListener listener =
          new ResultListener() {
            @Override
            public void onResult(Result result) {
              maxLatencyNanos = Math.max(maxLatencyNanos, environment.getNowNanos() - callNanos);
            }

            @Override
            public void onFailure(GridcastException failure) {
              maxLatencyNanos = Long.MAX_VALUE;
            }
          };
      Operation operation = Operations.createLocate(StreamId.OUTBOX);
      client.process.submitEvent(
          () ->
              client.core.submit(operation, options, client.process.getMonotonicNanos(), listener));
      scenario.cell.runFor(Nanos.SECOND / callsPerSecond);
    }
  }
}
