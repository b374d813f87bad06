package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.fuzz.Step;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The wormhole's commands and snapshots, and a whole cell under two hostile replicas. */
public final class CoreTargets {
  private static final int HOSTILE_COUNT = Thresholds.MAX_HOSTILE;

  private CoreTargets() {}

  public static List<FuzzTarget> listTargets() {
    return List.of(
        FuzzTarget.create(
                "log-commands", Samples.encodeSamples(Command.class), CoreTargets::checkCommands)
            .withException(MalformedDataException.class),
        FuzzTarget.create("snapshot-state", List.of(createSnapshot()), CoreTargets::checkSnapshot)
            .withException(MalformedDataException.class)
            .withAllocationMib(1),
        FuzzTarget.create("wormhole-core", createScripts(), CoreTargets::runScript)
            .withAllocationMib(1024));
  }

  private static void checkCommands(byte[] input) {
    Encoder encoder = new Encoder(input.length);
    Command.decodeAll(input).forEach(encoder::put);
    FuzzTarget.checkCanonical(input, encoder.toBytes());
  }

  private static byte[] createSnapshot() {
    CellState state = new CellState(event -> {});
    state.applyCommand(Samples.createSample(Command.Launch.class));
    state.applyCommand(Samples.createSample(Command.Rebuild.class));
    return encodeSnapshot(state);
  }

  private static void checkSnapshot(byte[] input) {
    byte[] encoded = encodeSnapshot(restoreSnapshot(input));
    FuzzTarget.checkCanonical(encoded, encodeSnapshot(restoreSnapshot(encoded)));
  }

  private static CellState restoreSnapshot(byte[] bytes) {
    CellState state = new CellState(event -> {});
    state.restoreSnapshot(new Decoder(bytes));
    return state;
  }

  private static byte[] encodeSnapshot(CellState state) {
    Encoder encoder = new Encoder(1024);
    encoder.put(state.captureSnapshot());
    return encoder.toBytes();
  }

  /** Both hostile replicas send each kind of call. The cell's first full view has number 14. */
  private static List<byte[]> createScripts() {
    List<byte[]> calls = new ArrayList<>(Samples.encodeSamples(WormholeCall.class));
    calls.add(new WormholeCall.Vote(2L * Thresholds.SLOT_COUNT, 0, Samples.DIGEST).encode());
    calls.add(new WormholeCall.Accusation(3, 1, AccusationReason.SLOW).encode());
    return calls.stream()
        .map(
            call ->
                Step.encodeScript(
                    List.of(new Step(0, call), new Step(1, call), new Step(2, new byte[] {9}))))
        .toList();
  }

  /**
   * The simulated cell checks agreement. Afterwards the correct members must be members and commit.
   */
  private static void runScript(byte[] input) {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    for (int slot = 0; slot < HOSTILE_COUNT; slot++) {
      cell.getReplica(0, slot).silent = true;
    }
    for (Step step : Step.parseScript(input)) {
      int slot = step.operation() % (HOSTILE_COUNT + 1);
      if (slot == HOSTILE_COUNT) {
        cell.voteForNextBatch(0);
        cell.runFor(step.getArgument() / 8);
      } else {
        sendCall(cell.hosts.get(slot), step.data());
        cell.runFor(1);
      }
    }
    long batchCount = cell.countBatches(0);
    cell.waitUntil(
        5000,
        () -> {
          cell.voteForNextBatch(0);
          return cell.countBatches(0) > batchCount;
        });
    for (int slot = HOSTILE_COUNT; slot < Thresholds.SLOT_COUNT; slot++) {
      assertThat(cell.getShard(0).slots().get(slot))
          .matches(
              state ->
                  state.incarnation() == 1
                      && state.suspicion().isEmpty()
                      && cell.getShard(0).view().isMember(state.slot()),
              "still a member");
    }
    for (LogEntry entry : cell.entries.get(0).values()) {
      if (entry instanceof LogEntry.BatchCommitted batch) {
        assertThat(batch.digest()).as("a committed digest").isIn(cell.votedDigests);
      }
    }
  }

  private static void sendCall(SimulatedHost host, byte[] data) {
    WormholeCall call;
    try {
      call = WormholeCall.readFrom(new Decoder(Arrays.copyOf(data, WormholeCall.FRAME_BYTES)));
    } catch (MalformedDataException e) {
      return; // The socket closes before such a call reaches the core.
    }
    host.scheduleEvent(
        0,
        () ->
            host.core.onReplicaCall(
                0, host.launches.get(host.launches.size() - 1).incarnation(), call));
  }
}
