package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Consoles with requests of 250 KiB attack the latency of other clients, with seed 1. */
class WithheldBatchScenarioTest {
  private final AttackedGroup shard = new AttackedGroup(false);
  private final Scenario scenario = shard.scenario;

  /** Only {@code holderCount} correct members get each batch, so the others must fetch it. */
  @ParameterizedTest
  @CsvSource({"true, 1, 2, 0", "false, 8, 2, 0", "false, 8, 2, 1"})
  void largeBatchesThatTwoProposersWithholdDelayNobody(
      boolean staysEarly, int consoleCount, int holderCount, int rotationStep) {
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    List<RawClient> consoles = createConsoles(consoleCount);
    Map<Digest, Integer> proposersByOpenDigest = new LinkedHashMap<>();
    int batchCount = 0;
    scenario.workload.setRate(100);
    for (int step = 0; step < 400; step++) {
      proposersByOpenDigest.keySet().removeIf(digest -> scenario.countCommits(digest) > 0);
      for (int slot : AttackedGroup.HOSTILE_SLOTS) {
        if (Collections.frequency(proposersByOpenDigest.values(), slot) < 4) {
          SignedRequest request =
              signLargeRequest(
                  consoles.get(batchCount % consoleCount),
                  batchCount / consoleCount + (staysEarly ? 2 : 1));
          int firstHolder = rotationStep * batchCount++;
          List<Integer> holders =
              IntStream.range(0, holderCount)
                  .mapToObj(index -> 2 + (firstHolder + 3 * index) % 5)
                  .toList();
          EncodedBatch batch = EncodedBatch.createProposal(slot, 1_000_000, List.of(request));
          proposersByOpenDigest.put(scenario.injectProposal(slot, holders, batch), slot);
        }
        for (Digest digest : proposersByOpenDigest.keySet()) {
          scenario.getReplica(slot).injectCall(scenario.createVote(digest));
        }
      }
      scenario.cell.runFor(2 * Nanos.MILLISECOND);
    }
    scenario.workload.setRate(0);

    assertThat(batchCount - proposersByOpenDigest.size()).as("committed batches").isGreaterThan(20);
    scenario.assertTimely();
  }

  @Test
  void conflictingBodiesDelayNoOtherClient() {
    List<RawClient> consoles = createConsoles(2);
    for (RawClient console : consoles) {
      Faults.ALL_HOSTS.forEach(
          slot -> console.sendFrame(slot, new ClientFrame.OpenSession(1, 0).encode()));
    }
    scenario.workload.setRate(100);
    for (int sequence = 1; sequence <= 40; sequence++) {
      for (RawClient console : consoles) {
        SignedRequest small =
            console.signRequest(1, sequence, new Operation(Operation.Kind.UPDATE, new byte[1]));
        SignedRequest large = signLargeRequest(console, sequence);
        for (int slot : Faults.ALL_HOSTS) {
          console.sendFrame(
              slot, ClientFrame.CompactSubmit.compress(slot == 0 ? small : large, true).encode());
        }
      }
      scenario.cell.runFor(16 * Nanos.MILLISECOND);
    }
    scenario.workload.setRate(0);

    assertThat(consoles.get(0).getReplies()).isNotEmpty();
    scenario.assertTimely();
  }

  private List<RawClient> createConsoles(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> scenario.createHostileClient(ClientId.ofConsole(100 + index)))
        .toList();
  }

  private static SignedRequest signLargeRequest(RawClient console, long sequence) {
    Operation[] operations = new Operation[4];
    Arrays.fill(operations, new Operation(Operation.Kind.UPDATE, new byte[64_000]));
    return console.signRequest(1, sequence, operations);
  }
}
