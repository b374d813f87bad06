package io.gridcast.gateway;

import static io.gridcast.gateway.ScriptedOutstation.CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.replaceCause;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.PointId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Commands whose confirmations a full receive window may hold back. */
abstract class ConfirmationFixture extends ScriptedGatewayFixture {
  static Command createCommand(Action action) {
    return new Command(3, PointId.ofNumber(7), action, Command.Type.SINGLE, 1);
  }

  /** The outstation confirms each later command. The receive window stays full. */
  GatewayProcess abandonUnconfirmedCommand(Action action) throws Exception {
    GatewayProcess process = startActiveGateway();
    outstation.responder =
        command ->
            outstation.commands.size() == 1
                ? List.of(ScriptedOutstation.createAsdu(1, 3, 7, "00"))
                : List.of(replaceCause(command, CONFIRMATION));
    fillReceiveWindow(process);
    long abandonedNumber = issueCommand(7, action);
    assertThat(awaitStatus(issueCommand(8, confirmationTimeout.plusSeconds(3))))
        .isEqualTo(Status.SUCCEEDED);
    assertThat(findResult(abandonedNumber).status()).isEqualTo(Status.UNKNOWN);
    return process;
  }

  long issueCommand(int address, Duration lifetime) {
    return issueCommand(
        new Command(3, PointId.ofNumber(address), Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
            .withLifetime((int) lifetime.toMillis()));
  }

  void fillReceiveWindow(GatewayProcess process) {
    process.pointResultGate = new CompletableFuture<>();
    outstation.sendEvents(
        IntStream.range(1, 12)
            .mapToObj(address -> ScriptedOutstation.createAsdu(1, 20, address, "01"))
            .toArray(String[]::new));
  }
}
