package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.util.TimeZone;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoubleCommand.DoubleCommandState;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeDoublePointWithQuality.DoublePointInformation;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

/** Uses {@code gridcast outstation} through j60870, an independent controlling station. */
class OutstationCommandTest implements ConnectionEventListener {
  private static final Pattern ENDPOINT = Pattern.compile("--outstation 127\\.0\\.0\\.1:(\\d+)");

  private final BlockingQueue<ASdu> received = new LinkedBlockingQueue<>();

  @Test
  void answersInterrogationAndOpensBreaker() throws Exception {
    try (CommandRun run = startOutstation("--trip-interval", "0");
        Connection connection =
            new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
                .setPort(getPort(run))
                .build()) {
      connection.startDataTransfer(this);
      connection.interrogation(
          1, CauseOfTransmission.ACTIVATION, new IeQualifierOfInterrogation(20));
      InformationObject voltage = takeObject(CauseOfTransmission.INTERROGATED_BY_STATION);
      assertThat(voltage.getInformationObjectAddress()).isEqualTo(100);
      assertThat(((IeShortFloat) voltage.getInformationElements()[0][0]).getValue())
          .isBetween(109f, 111f);
      takeObject(CauseOfTransmission.ACTIVATION_TERMINATION);

      long sendMillis = System.currentTimeMillis();
      connection.doubleCommand(
          1,
          CauseOfTransmission.ACTIVATION,
          2001,
          new IeDoubleCommand(DoubleCommandState.OFF, 0, false));
      takeObject(CauseOfTransmission.ACTIVATION_CON);
      InformationObject report = takeObject(CauseOfTransmission.SPONTANEOUS);
      InformationElement[] elements = report.getInformationElements()[0];
      assertThat(report.getInformationObjectAddress()).isEqualTo(501);
      assertThat(((IeDoublePointWithQuality) elements[0]).getDoublePointInformation())
          .isEqualTo(DoublePointInformation.OFF);
      assertThat(((IeTime56) elements[1]).getTimestamp(1970, TimeZone.getTimeZone("UTC")))
          .isBetween(sendMillis, System.currentTimeMillis());
      run.waitForNotice("execute: type=double, address=2001, value=off, response=positive");
    }
  }

  @Test
  void printsGatewayCommandsThatMatchItsOptions() throws Exception {
    try (CommandRun run =
        startOutstation(
            "--event-buffer=per-gateway",
            "--common-address=7",
            "--k=6",
            "--confirmations=repeated",
            "--deviation=unmirrored-time-tag,no-terminations")) {
      assertThat(run.getLines())
          .filteredOn(line -> line.contains("gridcast gateway"))
          .hasSize(2)
          .doesNotHaveDuplicates()
          .allSatisfy(
              line ->
                  assertThat(line)
                      .endsWith(
                          "--alarm 500-599 --allow-late-commands --confirmations may-repeat --feedback"
                              + " 2001=501,2002=502,2003=503,2020=520 --common-address 7 --w 4"));
    }
  }

  @Test
  void namesPortThatIsInUse() throws Exception {
    try (CommandRun first = startOutstation();
        CommandRun second = new CommandRun("outstation --listen 127.0.0.1:" + getPort(first))) {
      second
          .expectExitCode(2)
          .waitForNotice("cannot listen on host=127.0.0.1, port=" + getPort(first));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--event-buffer=ring, --event-buffer='ring'",
    "--deviation=slow, --deviation='slow'",
    "--common-address=0, commonAddress=0",
    "--k=0, k=0",
    "--trip-interval=-1, --trip-interval"
  })
  void refusesInvalidOption(String option, String expectedMessage) throws Exception {
    try (CommandRun run = new CommandRun("outstation --listen 127.0.0.1:0", option)) {
      run.expectExitCode(2).waitForNotice(expectedMessage);
    }
  }

  @Override
  public void newASdu(ASdu asdu) {
    received.add(asdu);
  }

  @Override
  public void connectionClosed(IOException cause) {}

  @Override
  public void dataTransferStateChanged(boolean stopped) {}

  /** Skips to the next ASDU with {@code cause}, and returns its first object. */
  private InformationObject takeObject(CauseOfTransmission cause) throws InterruptedException {
    ASdu asdu;
    do {
      asdu = received.take();
      assertThat(asdu.isNegativeConfirm()).isFalse();
    } while (asdu.getCauseOfTransmission() != cause);
    return asdu.getInformationObjects()[0];
  }

  static CommandRun startOutstation(String... options) throws InterruptedException {
    return new CommandRun("outstation --listen 127.0.0.1:0", options)
        .waitForNotice("waiting for a gateway");
  }

  static int getPort(CommandRun run) {
    Matcher matcher = ENDPOINT.matcher(String.join("\n", run.getLines()));
    assertThat(matcher.find()).isTrue();
    return Integer.parseInt(matcher.group(1));
  }
}
