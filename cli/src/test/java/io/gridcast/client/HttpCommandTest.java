package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpCommandTest extends FleetFixture {
  private static final Command COMMAND =
      new Command(0, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);

  /** Any other status would tell the client that it can safely send the command again. */
  @ParameterizedTest
  @CsvSource({"true,no longer has command 1", "false,cannot be read"})
  void committedCommandWithoutAReadableResultIsUnknown(boolean isAnswered, String detail)
      throws IOException {
    AtomicBoolean isCommitted = new AtomicBoolean();
    runInGroup(
        () ->
            group.application =
                operation -> {
                  if (operation.kind() == Operation.Kind.UPDATE) {
                    isCommitted.set(true);
                    long expiryMicros = group.getCellMicros() + 10_000_000;
                    return new Outcome(true, new Command.Receipt(1, expiryMicros).encode());
                  }
                  return isAnswered || !isCommitted.get()
                      ? new Outcome(true, GridResults.encodeOptional(null))
                      : new Outcome(false, "refused".getBytes(UTF_8));
                });
    HttpURLConnection request = createRequest("substations/0/commands?wait=true");
    request.setDoOutput(true);
    request.getOutputStream().write("{\"point\": 1, \"value\": \"on\"}".getBytes(UTF_8));

    try (InputStream body = request.getInputStream()) {
      assertThat(new String(body.readAllBytes(), UTF_8))
          .contains("\"command\":1", "\"status\":\"unknown\"", detail);
    }
  }

  /** A restore may have withdrawn the claim of a command from an earlier epoch. */
  @ParameterizedTest
  @CsvSource({
    "-1,,'',true",
    "-1,UNKNOWN,'',true",
    "-1,EXPIRED,'',false",
    "-1,,crew,false",
    "0,,'',false"
  })
  void undecidedCommandOfAnEarlierEpochCountsAsClaimed(
      long epochOffsetMicros, CommandResult.Status status, String refusal, boolean isClaimed)
      throws IOException {
    runInGroup(
        () -> {
          group.epochMicros = group.getCellMicros() - 1_000_000;
          long expiryMicros =
              group.epochMicros + epochOffsetMicros + COMMAND.lifetimeMillis() * 1000L;
          GridEvent.CommandIssued issued = new GridEvent.CommandIssued(1, 0, expiryMicros, COMMAND);
          CommandResult result = status == null ? null : new CommandResult(1, status, "");
          byte[] state = new CommandState(issued, false, result, refusal).encode();
          group.application = operation -> new Outcome(true, GridResults.encodeOptional(state));
        });

    try (InputStream body = createRequest("substations/0/commands/1").getInputStream()) {
      assertThat(new String(body.readAllBytes(), UTF_8)).contains("\"claimed\":" + isClaimed);
    }
  }
}
