package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.json.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @ParameterizedTest
  @CsvSource({
    "42,42",
    "42.0,42",
    "+007,7",
    "-0.0,0",
    "-.5,-0.5",
    "1.5E3,1500",
    "0.1,0.1",
    "0.00001,0.00001",
    "12345678901,12345678901",
    "1152921504606846976,1152921504606846976",
    "1180591620717411303424,1.1805916207174113e+21",
    "1.23456789e20,123456788999999995904",
    "2e23,2e+23",
    "-1e-9,-1e-9",
    "1.7976931348623157e308,1.7976931348623157e+308"
  })
  void printsNumberAsUsersExpect(String input, String expected) {
    assertThat(Values.formatNumber(Values.parseNumber(input))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NaN",
        "-Infinity",
        "1,5",
        "1 000",
        "0x10",
        "5f",
        "5d",
        "",
        "1e999",
        "1e-999",
        "9007199254740993",
        "9007199254740993.0",
        "18014398509481990",
        "9.007199254740993e15",
        "12345678901234567890.0",
        "5 kV"
      })
  void refusesNumberAndQuotesIt(String input) {
    assertThatThrownBy(() -> Values.parseNumber(input))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("value='" + input + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-31 06:30:00z",
        "2027-01-31T12:00:00+0530",
        "2027-01-31 12:00+05:30",
        "2027-01-31T05:30:00-01"
      })
  void acceptsCommonTimeFormats(String input) {
    assertThat(Values.formatTime(Values.parseTimeMicros(input))).isEqualTo("2027-01-31T06:30:00Z");
  }

  @Test
  void refusesImpossibleDate() {
    assertThatThrownBy(() -> Values.parseTimeMicros("2027-02-30T12:00:00Z"))
        .hasMessageContaining("2027-02-30");
  }

  @Test
  void requiresOffsetInTime() {
    assertThat(Values.formatTime(Values.parseTimeMicros("2027-01-31T12:00:00.000250+01:00")))
        .isEqualTo("2027-01-31T11:00:00.000250Z");
    assertThatThrownBy(() -> Values.parseTimeMicros("2027-01-31T12:00:00"))
        .hasMessageContaining("offset");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "publish --dir d --substation 0 7 1,5 | decimal separator",
        "publish --dir d --substation 0 7 -1,5 | decimal separator",
        "publish --dir d --substation 0 7 | missing parameter: VALUE",
        "publish --dir d --substation 0 --alrm 7 1 | --alrm",
        "publish --dir d 7 1 | --substation",
        "read --substation 0 7 | --dir D or --bundle FILE",
        "read --dir d --substation -1 7 | index=-1",
        "command --dir d --substation 0 7 1 --type double | not on or off",
        "command --dir d --substation 0 7 open | not on or off",
        "command --dir d --substation 0 7 on --expiry 0 | --expiry=0",
        "gateway --dir d --substation 0 --outstation a | --confirmations",
        "gateway --dir d --substation 0 --confirmations single --allow-late-commands --outstation a:b | --outstation='a:b'",
        "gateway --dir d --substation 0 --confirmations single --allow-late-commands --outstation a --t2 20 | less than t1",
        "gateway --dir d --substation 0 --confirmations single --allow-late-commands --outstation a --alarm 9-1 | --alarm='9-1'"
      })
  void refusesBadArgumentsInOneLine(String commandLine, String expectedCause) throws Exception {
    assertThat(new CommandRun(commandLine).expectExitCode(2).getErrors())
        .contains(expectedCause)
        .hasLineCount(1);
  }
}
