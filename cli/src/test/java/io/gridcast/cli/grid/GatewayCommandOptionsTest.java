package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.gridcast.gateway.CommandSettings;
import io.gridcast.grid.message.PointId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class GatewayCommandOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "--await-termination; missing option: --confirmations",
        "--confirmations single; --time-tagged-commands or --allow-late-commands",
        "--allow-late-commands --confirmations twice; --confirmations",
        "--time-tagged-commands --time-tag-window 0; --time-tag-window",
        "--confirmations single --confirmation-timeout 0; --confirmation-timeout",
        "--confirmations single --feedback 2001; is not COMMAND=POINT",
        "--confirmations single --feedback 0=501; is not COMMAND=POINT",
        "--confirmations single --feedback 2001=16777216; is not COMMAND=POINT",
        "--confirmations single --feedback 2001=501,2001=502; names two points"
      })
  void refusesInvalidOptionsWithCause(String arguments, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseSettings(arguments))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void timeTaggedCommandsDefaultToMayRepeat() {
    assertThat(parseSettings("--time-tagged-commands").hasSingleConfirmations()).isFalse();
  }

  @Test
  void feedbackAcceptsNumberedAndNamedPoints() {
    assertThat(
            parseSettings(
                    "--allow-late-commands --confirmations may-repeat --feedback 1=501,2=100/float")
                .feedbackPoints())
        .isEqualTo(Map.of(1, PointId.ofNumber(501), 2, PointId.parse("100/float")));
  }

  private static CommandSettings parseSettings(String arguments) {
    return CommandLine.populateCommand(new GatewayCommandOptions(), arguments.split(" ", -1))
        .parseSettings();
  }
}
