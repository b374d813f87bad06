package io.gridcast.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.StateMachine;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A message that {@code publish} can send. */
public sealed interface Publication {
  /** Submits the message. The result is described when it is printed, since a grant expires. */
  CompletableFuture<Supplier<ObjectNode>> submitTo(GridClient grid);

  /** A message for the grid application. */
  record Update(GridUpdate<?> update) implements Publication {
    @Override
    public CompletableFuture<Supplier<ObjectNode>> submitTo(GridClient grid) {

      return grid.submitUpdate(update)
          .thenApply(committed -> () -> describeResult(grid, committed));
    }

    private static ObjectNode describeResult(GridClient grid, Committed<?> committed) {
      ObjectNode json = JsonText.createObject().put("log_index", committed.position().logIndex());
      if (committed.value() instanceof PointUpdate.Receipt receipt) {
        json.put("version", receipt.version());
      } else if (committed.value() instanceof CommandClaim.Receipt receipt) {
        json.put("claim", Values.formatEnum(grid.revalidateClaim(receipt).status()));
        if (!receipt.refusal().isEmpty()) {
          json.put("refusal", receipt.refusal());
        }
      } else if (committed.value() instanceof CommandResult.Receipt receipt) {
        json.put("result", Values.formatEnum(receipt));
      }
      return json;
    }
  }

  /** A message for the group stream alone. */
  record Multicast(byte[] payload) implements Publication {
    public Multicast {
      if (payload.length > StateMachine.MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            "messageBytes=" + payload.length + " exceeds " + StateMachine.MAX_PAYLOAD_BYTES);
      }
    }

    @Override
    public CompletableFuture<Supplier<ObjectNode>> submitTo(GridClient grid) {
      return grid.getGroupClient()
          .multicast(payload, grid.getSendOptions())
          .thenApply(result -> () -> JsonText.createObject().put("log_index", result.logIndex()));
    }
  }
}
