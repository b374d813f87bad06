package io.gridcast.gateway.simulation;

import io.gridcast.gateway.CommandSettings;
import io.gridcast.gateway.GatewaySettings;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.CommandEncoder.SetPointFormat;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.Quality;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * An outstation, two gateway machines and a group on simulated time. The gateway's core, the grid
 * application and the outstation are the shipped ones. The oracles run at every tick.
 */
final class Simulation {
  static final int CONFIRMATION_TIMEOUT_MILLIS = 10_000;
  private static final int TOPICAL_MILLIS = 4000;

  final Random random;
  final OutstationVariant variant;
  final Set<GatewayOption> gatewayOptions;
  final BitSet alarmAddresses = new BitSet();
  final SimulatedClock clock = new SimulatedClock();
  final Findings findings = new Findings(clock);
  final AlarmOracle alarmOracle = new AlarmOracle(findings);
  final CommandOracle commandOracle = new CommandOracle(this);
  final SimulatedGroup group = new SimulatedGroup(this);
  final SimulatedSubstation substation;
  final List<SimulatedGateway> gateways;

  /** The points whose every change is reported, so that their good values must be recent. */
  final Set<Integer> reportedAddresses =
      new TreeSet<>(
          List.of(
              SimulatedSubstation.STATUS,
              SimulatedSubstation.SCANNED_STATUS,
              SimulatedSubstation.BREAKER));

  /** Runs in each tick, after the gateways and before the outstation. */
  Runnable workload = () -> {};

  SetPointFormat setPointFormat = SetPointFormat.FLOAT;
  ZoneId timeZone = ZoneOffset.UTC;

  /** The w of gateways that start from now on. */
  int receiveWindow;

  Simulation(Random random, OutstationVariant variant, Set<GatewayOption> gatewayOptions) {
    this.random = random;
    this.variant = variant;
    this.gatewayOptions = gatewayOptions;
    receiveWindow = 2 * variant.sendWindow() / 3;
    alarmAddresses.set(500, 600);
    substation = new SimulatedSubstation(this, variant);
    gateways = List.of(new SimulatedGateway(this, 0), new SimulatedGateway(this, 1));
  }

  GatewaySettings createGatewaySettings() {
    LinkParameters defaults = LinkParameters.DEFAULT;
    return new GatewaySettings(
        InetSocketAddress.createUnresolved("simulated", 2404),
        new LinkParameters(
            defaults.connectTimeout(),
            defaults.acknowledgementTimeout(),
            defaults.acknowledgementDelay(),
            defaults.idleTimeout(),
            defaults.sendWindow(),
            receiveWindow),
        new CommandEncoder(
            SimulatedSubstation.COMMON_ADDRESS,
            setPointFormat,
            gatewayOptions.contains(GatewayOption.TIME_TAGGED_COMMANDS),
            timeZone),
        alarmAddresses,
        Duration.ofSeconds(900),
        new CommandSettings(
            Duration.ofMillis(CONFIRMATION_TIMEOUT_MILLIS),
            gatewayOptions.contains(GatewayOption.AWAIT_TERMINATION),
            gatewayOptions.contains(GatewayOption.SINGLE_CONFIRMATIONS),
            Duration.ofSeconds(10),
            gatewayOptions.contains(GatewayOption.FEEDBACK)
                ? Map.of(
                    SimulatedSubstation.BREAKER_COMMAND,
                    PointId.ofNumber(SimulatedSubstation.BREAKER))
                : Map.of(),
            !gatewayOptions.contains(GatewayOption.CLAIM_EACH_COMMAND)));
  }

  void advanceTick() {
    clock.advanceTick();
    group.fireDueTimers();
    int firstIndex = random.nextInt(2);
    gateways.get(firstIndex).advanceTick();
    gateways.get(1 - firstIndex).advanceTick();
    workload.run();
    gateways.forEach(gateway -> gateway.socket.deliverInput());
    substation.outstation.advanceTime(clock.getMillis());
    gateways.forEach(gateway -> gateway.socket.collectOutput());
    alarmOracle.checkAcknowledgements();
    reportedAddresses.forEach(this::checkQuality);
  }

  /** Returns whether {@code condition} became true within {@code timeoutMillis}. */
  boolean advanceUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = clock.getMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (clock.getMillis() >= deadlineMillis) {
        return false;
      }
      advanceTick();
    }
    return true;
  }

  void advanceTime(long durationMillis) {
    advanceUntil(() -> false, durationMillis);
  }

  /** Returns whether the point reads with the outstation's present value and quality. */
  boolean matchesOutstation(int address) {
    PointValue expected = substation.outstation.getPoint(address);
    return group
        .readPoint(PointId.ofNumber(address))
        .filter(state -> state.value() == expected.value())
        .filter(state -> state.quality().bits() == expected.qualityBits())
        .isPresent();
  }

  /** Runs the checks that need the gateways to have committed all that they hold. */
  void checkFinalState() {
    alarmOracle.checkCompleteness(variant.eventBuffer() != EventBuffer.NONE);
    commandOracle.checkResults(group.getResults());
  }

  private void checkQuality(int address) {
    PointState state = group.readPoint(PointId.ofNumber(address)).orElse(null);
    if (state != null && !state.quality().hasFlag(Quality.Flag.NOT_TOPICAL)) {
      findings.checkCondition(
          substation.wasTrueSince(
              address, state.value(), state.quality().bits(), clock.getMillis() - TOPICAL_MILLIS),
          Oracle.STALE_GOOD_VALUE,
          state);
    }
  }
}
