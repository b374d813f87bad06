package io.gridcast.gateway.outstation;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The equipment behind {@code gridcast outstation}: a busbar with three feeders. The last feeder
 * has a transient fault at intervals, so that there are alarms without any command.
 */
public final class DemoSubstation implements Equipment, OutstationListener {
  public static final String POINT_LIST =
      """
      address    type       meaning
      100        float      busbar voltage in kV, every 2 s
      101        float      frequency in Hz, every 2 s
      111-113    float      current of feeders 1 to 3 in A, every 2 s
      501-503    double     position of breakers 1 to 3
      510        single     protection trip of feeder 3; its breaker recloses after 3 s
      520        single     transformer fan
      2001-2003  double     command for breakers 1 to 3; 2003 is refused during a trip
      2020       single     command for the fan
      2100       set-point  command for the busbar voltage, 100 to 120 kV
      """;
  public static final String ALARM_ADDRESSES = "500-599";

  private static final int FEEDER_COUNT = 3;
  private static final int VOLTAGE = 100;
  private static final int FREQUENCY = 101;
  private static final int FIRST_CURRENT = 111;
  private static final int FIRST_BREAKER = 501;
  private static final int FAULTY_BREAKER = FIRST_BREAKER + FEEDER_COUNT - 1;
  private static final int TRIP_SIGNAL = 510;
  private static final int FAN = 520;
  private static final int VOLTAGE_COMMAND = 2100;

  /** From the address of a switch's position to that of its command. */
  private static final int COMMAND_ADDRESS_OFFSET = 1500;

  private static final int BREAKER_OFF = 1;
  private static final int BREAKER_ON = 2;
  private static final int SCAN_INTERVAL_MILLIS = 2000;
  private static final int RECLOSE_DELAY_MILLIS = 3000;
  private static final int COMMAND_DELAY_MILLIS = 20;

  private final Outstation outstation;
  private final long tripIntervalMillis;
  private final RandomGenerator random;
  private final Consumer<String> log;
  private double voltageSetPoint = 110;
  private boolean hasStarted;
  private boolean hasLoggedOverflow;
  private long nextScanMillis;
  private long nextTripChangeMillis;

  /** A {@code tripIntervalMillis} of 0 disables the transient fault. */
  public DemoSubstation(
      int commonAddress,
      OutstationVariant variant,
      long tripIntervalMillis,
      RandomGenerator random,
      Consumer<String> log) {
    this.tripIntervalMillis = tripIntervalMillis;
    this.random = random;
    this.log = log;
    this.outstation = new Outstation(commonAddress, variant, this, this, random);
    for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
      outstation.setPoint(
          new PointValue(PointValue.Type.DOUBLE, FIRST_BREAKER + feeder, BREAKER_ON));
    }
    outstation.setPoint(new PointValue(PointValue.Type.SINGLE, TRIP_SIGNAL, 0));
    outstation.setPoint(new PointValue(PointValue.Type.SINGLE, FAN, 0));
    sampleMeasurements();
  }

  /** Returns the gateway's {@code --feedback} value for each switch. */
  public static List<String> listFeedbackPairs() {
    return IntStream.concat(IntStream.rangeClosed(FIRST_BREAKER, FAULTY_BREAKER), IntStream.of(FAN))
        .mapToObj(address -> (address + COMMAND_ADDRESS_OFFSET) + "=" + address)
        .toList();
  }

  public Outstation getOutstation() {
    return outstation;
  }

  public void advanceTime(long nowMillis) {
    if (!hasStarted) {
      hasStarted = true;
      nextScanMillis = nowMillis;
      nextTripChangeMillis = nowMillis + tripIntervalMillis;
    }
    if (tripIntervalMillis > 0 && nowMillis >= nextTripChangeMillis) {
      toggleTrip(nowMillis);
    }
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      sampleMeasurements();
      outstation.queueScan(VOLTAGE, FIRST_CURRENT + FEEDER_COUNT - 1);
    }
  }

  @Override
  public Decision decideCommand(ControlRequest request, long nowMillis) {
    Response response = chooseResponse(request);
    log.accept(
        "%s: type=%s, address=%d, value=%s, response=%s"
            .formatted(
                request.action(),
                request.type(),
                request.address(),
                describeValue(request),
                response)
            .toLowerCase(Locale.ROOT));
    return new Decision(response, COMMAND_DELAY_MILLIS);
  }

  @Override
  public void executeCommand(ControlRequest request, long nowMillis) {
    if (request.address() == VOLTAGE_COMMAND) {
      voltageSetPoint = request.value();
    } else {
      changeStatus(request.address() - COMMAND_ADDRESS_OFFSET, request.value(), nowMillis);
    }
  }

  @Override
  public void onLinkStarted(OutstationLink link) {
    hasLoggedOverflow = false;
    log.accept("connection " + link.getNumber() + " started data transfer");
  }

  @Override
  public void onLinkClosed(OutstationLink link, String reason) {
    log.accept("connection " + link.getNumber() + " ended: " + reason);
  }

  @Override
  public void onQueueOverflow() {
    if (!hasLoggedOverflow) {
      hasLoggedOverflow = true;
      log.accept("queueLength=" + SendQueues.MAX_QUEUE_LENGTH + ": discarding the oldest events");
    }
  }

  private Response chooseResponse(ControlRequest request) {
    int position = request.address() - COMMAND_ADDRESS_OFFSET;
    double value = request.value();
    boolean isKnown =
        switch (request.type()) {
          case SINGLE -> position == FAN;
          case DOUBLE -> position >= FIRST_BREAKER && position <= FAULTY_BREAKER;
          case SET_POINT -> request.address() == VOLTAGE_COMMAND;
        };
    if (!isKnown) {
      return Response.UNKNOWN_ADDRESS;
    }
    boolean isPermitted =
        switch (request.type()) {
          case SINGLE -> true;
          case DOUBLE ->
              (value == BREAKER_OFF || value == BREAKER_ON)
                  && !(position == FAULTY_BREAKER && isTripped());
          case SET_POINT -> value >= 100 && value <= 120;
        };
    return isPermitted ? Response.POSITIVE : Response.NEGATIVE;
  }

  private static String describeValue(ControlRequest request) {
    return switch (request.type()) {
      case SINGLE -> request.value() == 0 ? "off" : "on";
      case DOUBLE -> List.of("0", "off", "on", "3").get((int) request.value());
      case SET_POINT -> Float.toString((float) request.value());
    };
  }

  private boolean isTripped() {
    return outstation.getPoint(TRIP_SIGNAL).value() != 0;
  }

  /** A breaker that a command has opened carries no fault current, so it stays open. */
  private void toggleTrip(long nowMillis) {
    if (isTripped()) {
      changeStatus(TRIP_SIGNAL, 0, nowMillis);
      changeStatus(FAULTY_BREAKER, BREAKER_ON, nowMillis);
    } else if (outstation.getPoint(FAULTY_BREAKER).value() == BREAKER_ON) {
      changeStatus(TRIP_SIGNAL, 1, nowMillis);
      changeStatus(FAULTY_BREAKER, BREAKER_OFF, nowMillis);
    }
    nextTripChangeMillis = nowMillis + (isTripped() ? RECLOSE_DELAY_MILLIS : tripIntervalMillis);
  }

  private void changeStatus(int address, double value, long nowMillis) {
    PointValue point = outstation.getPoint(address);
    if (point.value() != value) {
      outstation.reportPoint(point.withValue(value), nowMillis);
    }
  }

  private void sampleMeasurements() {
    sampleMeasurement(VOLTAGE, voltageSetPoint, 0.003);
    sampleMeasurement(FREQUENCY, 50, 0.0006);
    for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
      boolean isClosed = outstation.getPoint(FIRST_BREAKER + feeder).value() == BREAKER_ON;
      sampleMeasurement(FIRST_CURRENT + feeder, isClosed ? 180 + 60 * feeder : 0, 0.04);
    }
  }

  private void sampleMeasurement(int address, double mean, double maxRelativeError) {
    double value = mean * (1 + random.nextDouble(-maxRelativeError, maxRelativeError));
    outstation.setPoint(
        new PointValue(PointValue.Type.FLOAT, address, Math.rint(value * 100) / 100));
  }
}
