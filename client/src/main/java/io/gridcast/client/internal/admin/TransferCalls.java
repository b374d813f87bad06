package io.gridcast.client.internal.admin;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.link.CellPlacement;
import io.gridcast.client.internal.link.RedialLimiter;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Verifier;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Sends the orders of {@code gridcast backup} and {@code restore}. It is not for applications. */
public final class TransferCalls {
  private TransferCalls() {}

  /** Creates an administrator's core that uses {@code shard}, wherever the group is placed. */
  public static ClientCore createPinnedCore(
      GroupAccess access,
      Placement placement,
      int shard,
      ClientSettings settings,
      Network network,
      Signer signer,
      Verifier verifier,
      RandomGenerator random,
      long nowNanos) {
    CellPlacement cell = new CellPlacement(access.descriptor().authorityKey(), verifier);
    cell.pinGroup(placement, access.getGroup(), shard);
    return new ClientCore(
        access,
        settings,
        network,
        signer,
        verifier,
        random,
        new RedialLimiter(nowNanos),
        cell,
        nowNanos);
  }

  /** Calls {@code listener} on the client's I/O thread, if the client has a placement. */
  public static void readPlacement(GroupClient client, Consumer<Placement> listener) {
    client.postTask(core -> Optional.ofNullable(core.findPlacement()).ifPresent(listener));
  }

  /** Calls {@code listener} on the client's I/O thread. */
  public static void submitOrder(
      GroupClient client, TransferOrder order, Consumer<TransferPort.Answer> listener) {
    if (!client.postTask(core -> submitOrder(core, order, BootClock.getNanos(), listener))) {
      listener.accept(new TransferPort.Failure("the client is closed", true));
    }
  }

  public static void submitOrder(
      ClientCore core, TransferOrder order, long nowNanos, Consumer<TransferPort.Answer> listener) {
    core.submit(
        new Operation(Operation.Kind.TRANSFER, order.encode()),
        SendOptions.DEFAULT.withUrgent(true),
        nowNanos,
        new ResultListener() {
          @Override
          public void onResult(Result result) {
            listener.accept(createAnswer(core, result));
          }

          @Override
          public void onFailure(GridcastException failure) {
            listener.accept(
                new TransferPort.Failure(
                    String.valueOf(failure.getMessage()),
                    failure instanceof RejectedException || failure instanceof RevokedException));
          }
        });
  }

  private static TransferPort.Answer createAnswer(ClientCore core, Result result) {
    Lease lease = core.getLease();
    GroupOrigin origin = lease.findOrigin();
    Placement placement = core.findPlacement();
    if (origin == null
        || placement == null
        || result.position().historyNumber() != lease.getHistoryCount()) {
      return new TransferPort.Failure("the group's history changed during the call", false);
    }
    return new TransferPort.Reply(
        Decoder.decode(result.value(), TransferResult::readFrom),
        result.timestampMicros(),
        lease.getHistoryId(),
        origin,
        lease.getBranches().forks(),
        lease.getView(),
        placement);
  }
}
