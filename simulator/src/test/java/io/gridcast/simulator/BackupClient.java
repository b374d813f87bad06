package io.gridcast.simulator;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.admin.TransferCalls;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.Disk;
import io.gridcast.storage.backup.ShardBackup;
import io.gridcast.storage.backup.ShardRestore;
import io.gridcast.storage.backup.ShardTransfer;
import io.gridcast.storage.backup.TransferException;
import io.gridcast.storage.lsm.OfflineCheckpoint;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client process without checkers. An administrator's can also run a backup or a restore. */
final class BackupClient implements TransferPort {
  final SimulatedProcess process;
  final ClientCore core;
  long lastTransferId;
  private final Scenario scenario;
  private final Signer signer;
  private @Nullable ShardTransfer transfer;
  private @Nullable String refusal;

  BackupClient(Scenario scenario, ClientId id) {
    this.scenario = scenario;
    Environment environment = scenario.environment;
    signer = environment.getKeys().createSigner();
    process =
        new SimulatedProcess(
            environment.getScheduler(),
            environment.getMachine(Thresholds.SLOT_COUNT),
            id.toString());
    core =
        new ClientCore(
            new GroupAccess(
                scenario.group.issueCredential(id, signer.getKey()),
                scenario.group.getDescriptor()),
            ClientSettings.createDefault(environment.getSettings().getHedgeDelayNanos()),
            environment
                .getLinks()
                .createNetwork(process, signer.getKey(), scenario.shard::getAddress),
            signer,
            environment.getKeys(),
            new SplittableRandom(environment.getRandom().nextLong()),
            process.getMonotonicNanos());
    process.setPoller(this::poll);
  }

  @Override
  public void submitOrder(int group, TransferOrder order, Consumer<Answer> listener) {
    lastTransferId = order.transferId();
    process.submitEvent(
        () -> TransferCalls.submitOrder(core, order, process.getMonotonicNanos(), listener));
  }

  /** Returns the result of one operation, or throws its failure. */
  Result callGroup(Operation operation) {
    List<Object> outcomes = new ArrayList<>();
    ResultListener listener =
        new ResultListener() {
          @Override
          public void onResult(Result result) {
            outcomes.add(result);
          }

          @Override
          public void onFailure(GridcastException failure) {
            outcomes.add(failure);
          }
        };
    process.submitEvent(
        () -> core.submit(operation, SendOptions.DEFAULT, process.getMonotonicNanos(), listener));
    scenario.waitUntil("an outcome", () -> !outcomes.isEmpty());
    if (outcomes.get(0) instanceof GridcastException failure) {
      throw failure;
    }
    return (Result) outcomes.get(0);
  }

  ShardBackup startBackup(Disk disk) {
    ShardBackup backup =
        new ShardBackup(
            createConnection(disk),
            this,
            List.of(scenario.group.getDescriptor()),
            scenario.environment.getRandom()::nextLong,
            process.getMonotonicNanos());
    transfer = backup;
    process.requestPoll();
    return backup;
  }

  ShardRestore startRestore(Disk disk, GroupSnapshot snapshot) {
    OfflineCheckpoint files =
        OfflineCheckpoint.openCheckpoint(
            disk,
            snapshot.group(),
            snapshot.root(),
            scenario.environment.getLsmOptions(),
            Runnable::run);
    ShardRestore restore =
        new ShardRestore(
            createConnection(disk),
            this,
            List.of(new ShardRestore.Source(snapshot, files)),
            scenario.environment.getRandom().nextLong(),
            process.getMonotonicNanos());
    transfer = restore;
    process.requestPoll();
    return restore;
  }

  /** Returns why the transfer was refused, or null once it is complete. */
  @Nullable String waitForTransfer() {
    scenario.waitUntil(
        "the transfer", () -> refusal != null || Objects.requireNonNull(transfer).isComplete());
    process.kill();
    return refusal;
  }

  ShardConnection createConnection(Disk disk) {
    Network network =
        scenario
            .environment
            .getLinks()
            .createNetwork(process, signer.getKey(), scenario.shard::getTransferAddress);
    Runnable wake = () -> process.submitEvent(() -> {});
    return new ShardConnection(
        scenario.environment.getLsmOptions(),
        new StatePorts(disk, null, network, process::submitEvent, wake, wake, 0));
  }

  private long poll(long nowNanos) {
    long deadlineNanos = core.poll(nowNanos);
    try {
      return transfer == null ? deadlineNanos : Math.min(deadlineNanos, transfer.poll(nowNanos));
    } catch (TransferException e) {
      refusal = e.getMessage();
      process.kill();
      return Long.MAX_VALUE;
    }
  }
}
