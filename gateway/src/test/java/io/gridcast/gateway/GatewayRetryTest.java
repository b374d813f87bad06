package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.NEGATIVE_CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.replaceCause;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The results of a series of equal commands after one was abandoned during a backlog. */
class GatewayRetryTest extends ConfirmationFixture {
  /**
   * The outstation processes commands sequentially. It confirms the retry 3 s after the abandoned
   * command, which is more than the confirmation timeout after the retry's write.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationFromSequentialOutstationDoesNotDecideNextRetry(boolean isRetryAbandoned)
      throws Exception {
    confirmationTimeout = Duration.ofSeconds(5);
    GatewayProcess process = startActiveGateway();
    outstation.responder = command -> List.of(ScriptedOutstation.createAsdu(1, 3, 7, "00"));
    fillReceiveWindow(process);
    issueCommand(7, Action.DIRECT_OPERATE);
    issueCommand(7, Duration.ofSeconds(10));
    waitUntil(() -> outstation.commands.size() == 2);
    long refusedNumber = issueCommand(7, Duration.ofSeconds(isRetryAbandoned ? 10 : 600));
    waitUntil(() -> outstation.commands.size() == (isRetryAbandoned ? 3 : 2));
    issueCommand(8, Action.DIRECT_OPERATE);
    process.pointResultGate.complete(null);
    String request = outstation.commands.get(0);
    for (int count = 0; count < 2; count++) {
      Thread.sleep(3_000);
      outstation.sendEvents(replaceCause(request, CONFIRMATION));
    }
    waitUntil(() -> outstation.commands.size() >= 3);
    Thread.sleep(1_000);
    outstation.sendEvents(replaceCause(request, NEGATIVE_CONFIRMATION));

    assertThat(awaitStatus(refusedNumber)).isEqualTo(Status.FAILED);
    assertThat(outstation.connectionCount).hasValue(1);
  }

  /** Each command ends the wait of its predecessor before the confirmation timeout. */
  @Test
  void periodicCommandSucceedsAgainAfterBacklog() throws Exception {
    confirmationTimeout = Duration.ofSeconds(3);
    GatewayProcess process = abandonUnconfirmedCommand(Action.DIRECT_OPERATE);
    issueCommand(7, Action.DIRECT_OPERATE);
    waitUntilLogged("ignoring the late confirmation");
    int initialWriteCount = outstation.commands.size();
    process.pointResultGate.complete(null);
    List<Long> numbers = new ArrayList<>();
    for (int count = 0; count < 14; count++) {
      numbers.add(issueCommand(7, Duration.ofSeconds(4)));
      Thread.sleep(1_000);
    }

    assertThat(awaitStatus(numbers.get(numbers.size() - 1))).isEqualTo(Status.SUCCEEDED);
    assertThat(numbers.stream().map(number -> findResult(number).status()))
        .filteredOn(status -> status == Status.SUCCEEDED || status == Status.UNKNOWN)
        .hasSize(outstation.commands.size() - initialWriteCount);
    assertThat(outstation.connectionCount).hasValue(1);
  }
}
