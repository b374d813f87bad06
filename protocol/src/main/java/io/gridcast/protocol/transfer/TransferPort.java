package io.gridcast.protocol.transfer;

import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.function.Consumer;

/** Has an administrator's orders applied by their groups. */
public interface TransferPort {
  /** What became of an order. */
  sealed interface Answer {}

  /** A result on which 3 members agree, with what the client's lease said when it arrived. */
  record Reply(
      TransferResult result,
      long timestampMicros,
      HistoryId historyId,
      GroupOrigin origin,
      List<Fork> forks,
      View view,
      Placement placement)
      implements Answer {}

  /** Unless {@code isRefusal}, sending the order again may succeed. */
  record Failure(String message, boolean isRefusal) implements Answer {}

  /** Calls {@code listener} once, on any thread. */
  void submitOrder(int group, TransferOrder order, Consumer<Answer> listener);
}
