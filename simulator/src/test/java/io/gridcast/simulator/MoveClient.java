package io.gridcast.simulator;

import io.gridcast.client.ClientSettings;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.admin.PlacementExchange;
import io.gridcast.client.internal.admin.TransferCalls;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.link.Network;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SharedPlacement;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.Disk;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of an administrator's command, which publishes placements and may move a group. */
final class MoveClient {
  final SimulatedProcess process;

  /** The process pauses when its move first is in this step. */
  GroupMove.@Nullable Step pauseStep;

  private final Scenario scenario;
  private final Environment environment;
  private final SharedPlacement placements;
  private final Signer signer;
  private final GroupAccess access;
  private final List<LongUnaryOperator> pollers = new ArrayList<>();

  MoveClient(Scenario scenario) {
    this(scenario, scenario.group);
  }

  MoveClient(Scenario scenario, SimulatedGroup group) {
    this.scenario = scenario;
    environment = scenario.environment;
    placements = environment.findSharedPlacement().orElseThrow();
    signer = environment.getKeys().createSigner();
    access =
        new GroupAccess(
            group.issueCredential(BackupCell.ADMINISTRATOR, signer.getKey()),
            group.getDescriptor());
    process =
        new SimulatedProcess(
            environment.getScheduler(),
            environment.getMachine(Thresholds.SLOT_COUNT),
            "administrator");
    process.setPoller(
        nowNanos ->
            List.copyOf(pollers).stream()
                .mapToLong(poller -> poller.applyAsLong(nowNanos))
                .min()
                .orElse(Long.MAX_VALUE));
  }

  /** Starts or continues the move that the newest placement has for its group. */
  GroupMove startMove() {
    GroupAssignment assignment =
        Objects.requireNonNull(placements.getNewest().findAssignment(access.getGroup()));
    Disk disk = new SimulatedDirectory(DiskDevice.createFaultless());
    GroupMove move =
        new GroupMove(
            assignment,
            access.descriptor(),
            new GroupMove.Cell(
                scenario.cell.getShards().stream().map(SimulatedShard::getId).toList(),
                shard -> connectShard(shard, disk),
                this::publishAssignment),
            environment.getRandom()::nextLong,
            process.getMonotonicNanos());
    pollers.add(
        0,
        nowNanos -> {
          long deadlineNanos = move.poll(nowNanos);
          if (move.getStep() == pauseStep) {
            pauseStep = null;
            process.pause();
          }
          return deadlineNanos;
        });
    return move;
  }

  private BooleanSupplier publishAssignment(GroupAssignment assignment, List<Integer> shards) {
    placements.signAssignment(assignment);
    List<BooleanSupplier> offers = shards.stream().map(this::offerPlacement).toList();
    return () -> offers.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  BooleanSupplier offerPlacement(int shard) {
    PlacementExchange exchange =
        new PlacementExchange(
            createNetwork(scenario.cell.getShard(shard)::getAddress),
            access,
            environment.getKeys(),
            placements.getNewest());
    pollers.add(nowNanos -> exchange.isComplete() ? Long.MAX_VALUE : exchange.poll(nowNanos));
    process.requestPoll();
    return exchange::isComplete;
  }

  private GroupMove.Shard connectShard(int id, Disk disk) {
    SimulatedShard shard = scenario.cell.getShard(id);
    ClientCore core =
        TransferCalls.createPinnedCore(
            access,
            placements.getNewest(),
            id,
            ClientSettings.createDefault(environment.getSettings().getHedgeDelayNanos()),
            createNetwork(shard::getAddress),
            signer,
            environment.getKeys(),
            new SplittableRandom(environment.getRandom().nextLong()),
            process.getMonotonicNanos());
    pollers.add(core::poll);
    Runnable wake = () -> process.submitEvent(() -> {});
    return new GroupMove.Shard(
        new ShardConnection(
            environment.getLsmOptions(),
            new StatePorts(
                disk,
                null,
                createNetwork(shard::getTransferAddress),
                process::submitEvent,
                wake,
                wake,
                0)),
        (group, order, listener) ->
            TransferCalls.submitOrder(core, order, process.getMonotonicNanos(), listener));
  }

  private Network createNetwork(IntFunction<LinkNetwork.Address> addresses) {
    return environment.getLinks().createNetwork(process, signer.getKey(), addresses);
  }
}
