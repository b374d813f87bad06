package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Claims in the form of release 0.2.0. It is in this package for access to the scripted group. */
class NumberOnlyClaimTest extends LoopbackFixture {
  private static final GridEvent.CommandIssued ISSUED =
      new GridEvent.CommandIssued(
          1,
          0,
          1_900_000_000_000_000L,
          new Command(3, PointId.ofNumber(1), Command.Action.SELECT, Command.Type.SINGLE, 1));

  @Test
  void addsIdentityOfCommandThatWasDeliveredBeforeAnyGridClientExisted()
      throws InterruptedException {
    byte[] receipt = new CommandClaim.Receipt(CommandClaim.Status.EXPIRED, 1, 0).encode();
    byte[] answer = GridResults.encodeList(List.of(new CommandRevocation(1, false).encode()));
    runInGroup(
        () -> {
          group.application =
              operation ->
                  new Outcome(true, operation.kind() == Operation.Kind.QUERY ? answer : receipt);
          group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, ISSUED.encode());
        });
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore calls = new Semaphore(0);
    client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, event -> calls.release());
    calls.acquire();

    new GridClient(client).submitUpdate(new CommandClaim(1)).join();

    Operation claim =
        callGroup(
            () ->
                group.appliedOperations.stream()
                    .filter(operation -> operation.kind() == Operation.Kind.UPDATE)
                    .findFirst()
                    .orElseThrow());
    assertThat(GridUpdate.decode(claim.payload()))
        .isEqualTo(
            new CommandClaim(1).withAddedIdentity(ISSUED.expiryMicros(), ISSUED.computeChecksum()));
  }
}
