package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.WormholePort;
import io.gridcast.simulator.check.CheckingStateMachine;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.storage.Disk;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResourceScenarioTest {
  @Test
  void heapAndDiskStopGrowingUnderSteadyLoad() {
    Scenario scenario = new Scenario();
    measureMeanUsage(scenario, 8);
    Usage initial = measureMeanUsage(scenario, 8);
    measureMeanUsage(scenario, 12);

    Usage later = measureMeanUsage(scenario, 8);

    scenario.waitForConvergence();
    assertThat(later.heapBytes()).isLessThan(initial.heapBytes() * 3 / 2);
    assertThat(later.batchLogBytes()).isPositive().isLessThan(initial.batchLogBytes() * 3 / 2);
  }

  /** A host erases an oversized directory on this evidence. */
  @Test
  void viewIsCheckpointedOnlyOnceFourOtherMembersHaveItsBatches() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
    BooleanSupplier isViewCheckpointed =
        () -> scenario.getStatus().diagnostics().shards().get(0).isViewCheckpointed();
    Fault partition = scenario.faults.partitionLinks(List.of(4, 5, 6));
    scenario.sendMessages(10);

    SimulatedReplica holder = scenario.getReplica(2);
    scenario.faults.orderRebuild(2, 0, 2);
    scenario.waitUntil("the removal", () -> !holder.getProcess().isAlive());
    for (int step = 0; step < 20; step++) {
      scenario.cell.runFor(5 * Nanos.MILLISECOND);
      assertThat(isViewCheckpointed.getAsBoolean()).isFalse();
    }
    partition.end();
    scenario.waitForConvergence();

    scenario.faults.fillDisk(2);
    scenario.faults.killReplica(0, 2);
    scenario.waitUntil("the exit", () -> !scenario.getStatus().shards().get(0).view().isMember(2));
    assertThat(scenario.cell.runUntil(isViewCheckpointed, 100 * Nanos.MILLISECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replyIsNotMultipliedByTheLinksOfItsClient(boolean linksClaimTheSession) {
    Scenario scenario = new Scenario();
    RawClient sender = scenario.createRawClient();
    List<RawClient> siblings = Stream.generate(sender::createSibling).limit(10).toList();
    byte[] frame = new ClientFrame.OpenSession(linksClaimTheSession ? 1 : 2, 0).encode();
    siblings.forEach(sibling -> sibling.sendFrame(6, frame));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);

    sender.sendRequest(List.of(0, 1, 2, 3), scenario.signUpdate(sender, 1, 0));
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(sender.getReplies()).hasSize(4);
    assertThat(siblings).flatMap(RawClient::getReplies).hasSize(linksClaimTheSession ? 1 : 0);
  }

  /** Each reply costs about 38 ms of an allowance whose burst is 400 ms. */
  @Test
  void manySessionsDoNotMultiplyTheBurstOfWorkOfTheirClient() {
    Scenario scenario = new Scenario();
    RawClient first = scenario.createRawClient();
    scenario.group.getHistory().addHostileClient(first.getId());
    List<RawClient> sessions = Stream.generate(first::createSibling).limit(30).toList();
    byte[] frame = new ClientFrame.DigestThreshold(ClientFrame.DigestThreshold.NONE).encode();
    sessions.forEach(client -> Faults.ALL_HOSTS.forEach(slot -> client.sendFrame(slot, frame)));
    scenario.runTraffic(83, Nanos.SECOND);
    Operation query = createLargeQuery(scenario, first);

    for (int index = 0; index < sessions.size(); index++) {
      for (int sequence = 1; sequence <= Limits.LARGE_REQUEST_WINDOW; sequence++) {
        sessions
            .get(index)
            .sendRequest(Faults.ALL_HOSTS, first.signRequest(index + 1, sequence, query));
      }
    }
    scenario.runTraffic(83, 200 * Nanos.MILLISECOND);

    assertThat(countAnsweredRequests(sessions)).isBetween(10L, 32L);
    scenario.runTraffic(83, 6 * Nanos.SECOND);
    assertThat(countAnsweredRequests(sessions)).isEqualTo(120);
  }

  @Test
  void storedRepliesCountAsWorkOfTheirClient() {
    assertThat(countFetchedReplies(5 * Nanos.MILLISECOND)).isBetween(20, 70);
  }

  @Test
  void storedRepliesThatAreFetchedAtOnceCountAsWorkOfTheirClient() {
    assertThat(countFetchedReplies(0)).isBetween(20, 70);
  }

  private static int countFetchedReplies(long intervalNanos) {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    SignedRequest request = client.signRequest(1, 1, createLargeQuery(scenario, client));
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.runTraffic(83, Nanos.SECOND);

    for (int count = 0; count < 200; count++) {
      client.sendFrame(0, new ClientFrame.OpenSession(1, 0).encode());
      client.sendFrame(0, new ClientFrame.FetchReply(1, request.getId(), true).encode());
      scenario.cell.runFor(intervalNanos);
    }
    scenario.runTraffic(83, Nanos.SECOND - 200 * intervalNanos);

    return client.getReplies().size() - Faults.ALL_HOSTS.size();
  }

  private static Operation createLargeQuery(Scenario scenario, RawClient client) {
    return scenario
        .group
        .getHistory()
        .createSubmission(
            new HistoryChecker.Sender(client.getId(), 1),
            Operation.Kind.QUERY,
            TestMessage.Action.PUT,
            CheckingStateMachine.LARGE_RESULT_KEY,
            new byte[0])
        .getOperation();
  }

  private static long countAnsweredRequests(List<RawClient> clients) {
    return clients.stream()
        .flatMap(client -> client.getReplies().stream())
        .map(ReplicaFrame.Reply::requestId)
        .distinct()
        .count();
  }

  @Test
  void joinerThatWithholdsItsSyncReportDoesNotGrowTheBatchLogsOfMembers() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(10, 200 * Nanos.SECOND);
    long steadyBytes = getBatchLogBytes(scenario);
    ReplicaWrapper withoutSyncedCalls =
        new ReplicaWrapper() {
          @Override
          public ReplicaHandler createCore(
              ReplicaSettings settings,
              ReplicaPorts ports,
              Function<ReplicaPorts, ReplicaHandler> factory) {
            WormholePort wormhole =
                call -> {
                  if (!(call instanceof WormholeCall.Synced)) {
                    ports.wormhole().send(call);
                  }
                };
            return factory.apply(ports.withWormhole(wormhole));
          }
        };
    scenario.shard.setWrapperFactory(
        replica -> replica.getSlot() == 2 ? withoutSyncedCalls : ReplicaWrapper.NONE);
    scenario.faults.killReplica(0, 2);

    // The join timeout doubles with each attempt. These rounds last through the longest one.
    for (int round = 0; round < 93; round++) {
      scenario.runTraffic(10, 20 * Nanos.SECOND);
      assertThat(getBatchLogBytes(scenario)).isLessThan(2 * steadyBytes);
    }
  }

  @Test
  void floodOfCallsDoesNotScaleTheControlChannelsLoad() {
    long bytesAtLowRate = measureControlBytes(10, true);
    long bytesAtHighRate = measureControlBytes(100, true);

    assertThat(bytesAtHighRate).isLessThan(bytesAtLowRate * 5 / 4).isLessThan(1_000_000);
  }

  @Test
  void floodOfCallsWithSingleVotesDoesNotScaleTheControlChannelsLoad() {
    assertThat(measureControlBytes(100, false)).isLessThan(measureControlBytes(10, false) * 5 / 4);
  }

  private record Usage(long heapBytes, long batchLogBytes) {}

  /**
   * Each round ends with a suspension, which makes the round's batches obsolete. Single samples of
   * the heap differ by a factor of up to 2.
   */
  private static Usage measureMeanUsage(Scenario scenario, int roundCount) {
    long heapBytes = 0;
    long batchLogBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      scenario.runTraffic(100, 2 * Nanos.SECOND);
      scenario.faults.suspendAllMachines(TimeUnit.MINUTES.toNanos(1));
      heapBytes += scenario.getReplica(3).estimateHeapBytes();
      batchLogBytes += getBatchLogBytes(scenario);
    }
    return new Usage(heapBytes / roundCount, batchLogBytes / roundCount);
  }

  private static long getBatchLogBytes(Scenario scenario) {
    Disk disk = scenario.getReplica(3).getDirectory().getFiles();
    return disk.listFiles().stream()
        .filter(name -> name.startsWith("batches-"))
        .mapToLong(name -> disk.openFile(name).getSize())
        .sum();
  }

  /** Returns the bytes of one second in which 2 members make that many calls each millisecond. */
  private static long measureControlBytes(int callsPerMillisecond, boolean hasSecondVotes) {
    Scenario scenario = new Scenario();
    List<SimulatedReplica> hostiles =
        List.of(scenario.compromiseReplica(5), scenario.compromiseReplica(6));
    SeededRandom random = scenario.environment.getRandom().split();
    long initialBytes = scenario.environment.getControlChannel().getSentBytes();
    for (int call = 0; call < 1000 * callsPerMillisecond; call++) {
      Digest digest = new Digest(call, 0, 0, 0);
      WormholeCall flood =
          random.chooseElement(
              List.of(
                  scenario.createVote(digest),
                  new WormholeCall.CheckpointVote(new Checkpoint(random.nextInt(16), digest)),
                  new WormholeCall.Accusation(random.nextInt(5), 1, AccusationReason.SLOW),
                  new WormholeCall.CertificateRequest(digest)));
      hostiles.forEach(hostile -> hostile.injectCall(flood));
      // With a second vote, both rates exceed the budget.
      if (hasSecondVotes && flood instanceof WormholeCall.Vote) {
        WormholeCall vote = scenario.createVote(new Digest(call, 1, 0, 0));
        hostiles.forEach(hostile -> hostile.injectCall(vote));
      }
      scenario.cell.runFor(Nanos.MILLISECOND / callsPerMillisecond);
    }
    return scenario.environment.getControlChannel().getSentBytes() - initialBytes;
  }
}
