package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.NEGATIVE_CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.replaceCause;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The results of commands while the receive window stays full. */
class GatewayBusyLinkTest extends ConfirmationFixture {
  /** The receive window stays full, as under steady telemetry. */
  @Test
  @ExpectedFailure("busy-link-keeps-retries-unknown")
  void secondRetryOfUnconfirmedSelectSucceedsWhileReceiveWindowStaysFull() throws Exception {
    confirmationTimeout = Duration.ofSeconds(1);
    abandonUnconfirmedCommand(Action.SELECT);
    issueCommand(7, Action.SELECT);
    Thread.sleep(2 * confirmationTimeout.toMillis());
    long number = issueCommand(createCommand(Action.SELECT).withLifetime(4_000));
    issueCommand(9, Duration.ofSeconds(6));

    assertThat(awaitStatus(number)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  @ExpectedFailure("busy-link-withholds-repeated-result")
  void repeatedRefusalHasResultWhileReceiveWindowStaysFull() throws Exception {
    confirmationTimeout = Duration.ofSeconds(1);
    GatewayProcess process = startActiveGateway();
    outstation.responder = command -> List.of(replaceCause(command, NEGATIVE_CONFIRMATION));
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    fillReceiveWindow(process);
    long number = issueCommand(7, Action.DIRECT_OPERATE);
    waitUntil(() -> outstation.commands.size() == 2);
    Thread.sleep(3 * confirmationTimeout.toMillis());

    assertThat(findResult(number)).isNotNull();
    assertThat(findResult(number).status()).isEqualTo(Status.FAILED);
  }

  /** A reset would discard the events of an outstation without a buffer. */
  @Test
  void retryWhoseConfirmationIsIgnoredKeepsAlarmsBehindBacklog() throws Exception {
    confirmationTimeout = Duration.ofSeconds(1);
    outstation.buffersEvents = false;
    GatewayProcess process = abandonUnconfirmedCommand(Action.SELECT);
    issueCommand(7, Action.SELECT);
    waitUntilLogged("ignoring the late confirmation");
    outstation.sendWindow = 1;
    outstation.sendEvents(
        ScriptedOutstation.createAsdu(1, 3, 500, "01"),
        ScriptedOutstation.createAsdu(1, 3, 500, "00"));
    Thread.sleep(2 * confirmationTimeout.toMillis());
    outstation.sendWindow = Integer.MAX_VALUE;
    process.pointResultGate.complete(null);

    assertWithinTimeout("both alarms are raised", () -> listAlarms().size() == 2);
    assertThat(outstation.connectionCount).hasValue(1);
  }
}
