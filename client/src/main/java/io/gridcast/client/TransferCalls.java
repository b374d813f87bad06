package io.gridcast.client;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transfer.TransferResult;
import java.util.function.Consumer;

/** Sends the orders of {@code gridcast backup} and {@code restore}. It is not for applications. */
public final class TransferCalls {
  private TransferCalls() {}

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
        lease.getForks(),
        lease.getView(),
        placement);
  }
}
