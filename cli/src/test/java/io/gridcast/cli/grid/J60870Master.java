package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeBinaryCounterReading;
import org.openmuc.j60870.ie.IeBinaryStateInformation;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeNormalizedValue;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.IeValueWithTransientState;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

/** A master on the independent j60870 library, which keeps the last value of each point. */
final class J60870Master implements AutoCloseable, ConnectionEventListener {
  static final TimeZone UTC = TimeZone.getTimeZone("UTC");

  /** {@code timeMillis} is 0 without a time tag. */
  record Reading(
      int commonAddress, int address, int typeId, double value, boolean isGood, long timeMillis) {}

  private final Connection connection;
  private final Consumer<Reading> listener;
  private final Map<List<Integer>, Reading> readings = new ConcurrentHashMap<>();
  private final BlockingQueue<ASdu> responses = new LinkedBlockingQueue<>();

  J60870Master(int port, Consumer<Reading> listener) throws IOException {
    this.listener = listener;
    connection =
        new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
            .setPort(port)
            .setMaxIdleTime(120_000)
            .setMaxTimeNoAckReceived(60_000)
            .build();
    connection.startDataTransfer(this);
  }

  Reading getReading(int commonAddress, int address) {
    assertThat(connection.isClosed()).as("isClosed").isFalse();
    return readings.getOrDefault(
        List.of(commonAddress, address), new Reading(commonAddress, address, 0, 0, false, 0));
  }

  void interrogateStation(int commonAddress) throws Exception {
    InformationObject station = new InformationObject(0, new IeQualifierOfInterrogation(20));
    assertThat(sendRequest(ASduType.C_IC_NA_1, commonAddress, station)).isTrue();
    takeTermination();
  }

  /** Returns whether the confirmation is positive. */
  boolean sendRequest(ASduType type, int commonAddress, InformationObject object) throws Exception {
    connection.send(
        new ASdu(
            type, false, CauseOfTransmission.ACTIVATION, false, false, 0, commonAddress, object));
    ASdu response = takeResponse();
    assertThat(response.getTypeIdentification()).isEqualTo(type);
    assertThat(response.getCauseOfTransmission()).isEqualTo(CauseOfTransmission.ACTIVATION_CON);
    assertThat(response.getInformationObjects()[0]).hasToString(object.toString());
    return !response.isNegativeConfirm();
  }

  void takeTermination() throws InterruptedException {
    assertThat(takeResponse().getCauseOfTransmission())
        .isEqualTo(CauseOfTransmission.ACTIVATION_TERMINATION);
  }

  @Override
  public void newASdu(ASdu asdu) {
    if (asdu.getTypeIdentification().getId() >= ASduType.C_SC_NA_1.getId()) {
      responses.add(asdu);
      return;
    }
    for (InformationObject object : asdu.getInformationObjects()) {
      Reading reading = decodeObject(asdu, object);
      listener.accept(reading);
      readings.put(List.of(reading.commonAddress(), reading.address()), reading);
    }
  }

  @Override
  public void connectionClosed(IOException cause) {}

  @Override
  public void dataTransferStateChanged(boolean stopped) {}

  @Override
  public void close() {
    connection.close();
  }

  private ASdu takeResponse() throws InterruptedException {
    return Objects.requireNonNull(responses.poll(90, TimeUnit.SECONDS), "no response");
  }

  private static Reading decodeObject(ASdu asdu, InformationObject object) {
    double value = Double.NaN;
    boolean isGood = true;
    long timeMillis = 0;
    for (InformationElement element : object.getInformationElements()[0]) {
      if (element instanceof IeSinglePointWithQuality point) {
        value = point.isOn() ? 1 : 0;
        isGood = !point.isInvalid() && !point.isNotTopical();
      } else if (element instanceof IeDoublePointWithQuality point) {
        value = point.getDoublePointInformation().ordinal();
        isGood = !point.isInvalid() && !point.isNotTopical();
      } else if (element instanceof IeBinaryCounterReading counter) {
        value = counter.getCounterReading();
        isGood = counter.getFlags().isEmpty();
      } else if (element instanceof IeQuality quality) {
        isGood = !quality.isInvalid() && !quality.isNotTopical();
      } else if (element instanceof IeShortFloat number) {
        value = number.getValue();
      } else if (element instanceof IeNormalizedValue number) { // Or a scaled one.
        value = number.getUnnormalizedValue();
      } else if (element instanceof IeValueWithTransientState step) {
        value = step.getValue();
      } else if (element instanceof IeBinaryStateInformation bits) {
        value = Integer.toUnsignedLong(bits.getValue());
      } else if (element instanceof IeTime56 time) {
        timeMillis = time.getTimestamp(1970, UTC);
      }
    }
    return new Reading(
        asdu.getCommonAddress(),
        object.getInformationObjectAddress(),
        asdu.getTypeIdentification().getId(),
        value,
        isGood,
        timeMillis);
  }
}
