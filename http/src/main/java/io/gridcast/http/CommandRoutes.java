package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.CommandWaiter;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.json.CommandValue;
import io.gridcast.json.GridJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpStatus;

/** Sends, reads and cancels a command. */
final class CommandRoutes {
  private static final String PREFIX = "/v1/substations/{substation}";

  /** Each holds a thread and a connection, and polls its group. */
  private static final int MAX_WAITING_REQUESTS = 256;

  private final GroupCalls calls;
  private final Semaphore waitPermits = new Semaphore(MAX_WAITING_REQUESTS);

  CommandRoutes(GroupCalls calls) {
    this.calls = calls;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route("POST", PREFIX + "/commands", this::sendCommand, "wait"),
        new Route("GET", PREFIX + "/commands/{command}", this::describeCommand),
        new Route("DELETE", PREFIX + "/commands/{command}", this::cancelCommand, "operator"));
  }

  private void sendCommand(Exchange exchange) throws IOException, InterruptedException {
    Command command = parseCommand(exchange);
    if (!exchange.getQueryFlag("wait")) {
      exchange.sendJson(formatReceipt(command, commitCommand(exchange, command)));
      return;
    }
    if (!waitPermits.tryAcquire()) {
      throw new Refusal(
          HttpStatus.TOO_MANY_REQUESTS_429,
          "not sent: " + MAX_WAITING_REQUESTS + " requests already wait for a result");
    }
    try {
      KeyedCommand.Receipt receipt = commitCommand(exchange, command);
      exchange.sendJson(putResult(formatReceipt(command, receipt), command, receipt.command()));
    } finally {
      waitPermits.release();
    }
  }

  /** The command is committed, so no failure may become a status that means "not applied". */
  private ObjectNode putResult(ObjectNode json, Command command, Command.Receipt receipt)
      throws InterruptedException {
    String detail;
    try {
      Optional<CommandResult> result =
          new CommandWaiter(calls.getGridClient(command.substation()))
              .waitForResult(command, receipt, refusal -> json.put("refusal", refusal));
      if (result.isPresent()) {
        return GridJson.putUpdate(json, result.get());
      }
      detail = CommandWaiter.describeLoss(receipt);
    } catch (RuntimeException e) {
      detail = "its result cannot be read: " + Refusal.fromFailure(e).getMessage();
    }
    return json.put("type", "result")
        .put("status", Values.formatEnum(CommandResult.Status.UNKNOWN))
        .put("detail", detail);
  }

  private KeyedCommand.Receipt commitCommand(Exchange exchange, Command command) {
    String key = exchange.findHeader("Idempotency-Key");
    if (key != null && !key.matches("\\p{Print}{1," + KeyedCommand.MAX_KEY_BYTES + "}")) {
      throw new IllegalArgumentException(
          "Idempotency-Key must have 1 to "
              + KeyedCommand.MAX_KEY_BYTES
              + " printable ASCII characters");
    }
    return calls.callSubstation(
        command.substation(),
        grid ->
            key == null
                ? grid.sendCommand(command)
                    .thenApply(plain -> new KeyedCommand.Receipt(plain, false))
                : grid.sendKeyedCommand(new KeyedCommand(key, command)));
  }

  private ObjectNode formatReceipt(Command command, KeyedCommand.Receipt receipt) {
    return calls
        .createObject(command.substation())
        .put("substation", command.substation())
        .put("command", receipt.command().commandNumber())
        .put("expiry", Values.formatTime(receipt.command().expiryMicros()))
        .put("checksum", receipt.command().checksum())
        .put("duplicate", receipt.isDuplicate());
  }

  private static Command parseCommand(Exchange exchange) {
    JsonNode body =
        exchange.parseObject("point", "value", "command_type", "action", "expiry_s", "operator");
    String type = body.hasNonNull("command_type") ? JsonFields.getText(body, "command_type") : null;
    Command.Action action =
        body.hasNonNull("action")
            ? Values.parseEnum(
                "action", JsonFields.getText(body, "action"), Command.Action.values())
            : Command.Action.DIRECT_OPERATE;
    return CommandValue.parseValue(JsonFields.getScalarText(body, "value"), "command_type", type)
        .createCommand(exchange.getSubstation(), JsonFields.getPoint(body), action)
        .withLifetime(
            RequestFields.parseMillis(
                body, "expiry_s", Command.DEFAULT_LIFETIME_MILLIS, Command.MAX_LIFETIME_MILLIS))
        .withOperator(RequestFields.parseOperator(body));
  }

  private void describeCommand(Exchange exchange) throws IOException {
    CommandState state = readCommand(exchange);
    long epochMicros = calls.getGroupClient(exchange.getSubstation()).getEpochMicros();
    ObjectNode json =
        GridJson.putGridEvent(calls.createObject(exchange.getSubstation()), state.issued())
            .put("claimed", state.mayBeClaimed(epochMicros));
    if (!state.refusal().isEmpty()) {
      json.put("refusal", state.refusal());
    }
    exchange.sendJson(state.result() == null ? json : GridJson.putUpdate(json, state.result()));
  }

  private void cancelCommand(Exchange exchange) throws IOException {
    CommandCancellation cancellation =
        new CommandCancellation(
            readCommand(exchange).issued(), RequestFields.parseQueryOperator(exchange));
    calls.applyUpdate(cancellation);
    exchange.sendJson(
        GridJson.putUpdate(calls.createObject(cancellation.substation()), cancellation));
  }

  private CommandState readCommand(Exchange exchange) {
    int substation = exchange.getSubstation();
    long number = exchange.getPathNumber("command");
    return calls
        .callSubstation(substation, grid -> grid.readCommand(substation, number))
        .orElseThrow(
            () ->
                new Refusal(
                    HttpStatus.NOT_FOUND_404,
                    "substation-" + substation + " has no retained command " + number));
  }
}
