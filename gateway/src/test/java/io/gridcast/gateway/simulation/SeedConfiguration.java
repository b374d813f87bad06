package io.gridcast.gateway.simulation;

import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * What a seed selects before its run begins.
 *
 * @param faultProbability the probability of a fault in each 100 ms
 */
record SeedConfiguration(
    OutstationVariant variant,
    Set<GatewayOption> gatewayOptions,
    Load load,
    boolean hasClockSteps,
    int uplinkDelayMillis,
    double faultProbability) {
  /** The cyclic telemetry beside the alarm points. */
  enum Load {
    IDLE,
    BURSTS,
    SATURATED
  }

  static SeedConfiguration drawConfiguration(Random random) {
    boolean hasClockSteps = random.nextInt(5) == 0;
    Set<Deviation> deviations = EnumSet.noneOf(Deviation.class);
    Set<GatewayOption> options = EnumSet.noneOf(GatewayOption.class);
    addWithProbability(random, 1 / 2.0, deviations, Deviation.BUFFERED_SCANS);
    addWithProbability(random, 1 / 2.0, deviations, Deviation.QUEUED_RESPONSES);
    addWithProbability(random, 1 / 2.0, deviations, Deviation.NO_TERMINATIONS);
    addWithProbability(random, 1 / 3.0, deviations, Deviation.UNMIRRORED_TIME_TAG);
    addWithProbability(random, 1 / 8.0, deviations, Deviation.ONE_CONNECTION);
    addWithProbability(random, 1 / 2.0, options, GatewayOption.TIME_TAGGED_COMMANDS);
    addWithProbability(random, 1 / 3.0, options, GatewayOption.FEEDBACK);
    if (!deviations.contains(Deviation.NO_TERMINATIONS)) {
      addWithProbability(random, 1 / 3.0, options, GatewayOption.AWAIT_TERMINATION);
    }
    Confirmations confirmations = Confirmations.SINGLE;
    if (random.nextBoolean()) {
      addWithProbability(random, 1 / 2.0, options, GatewayOption.SINGLE_CONFIRMATIONS);
    } else {
      confirmations = random.nextBoolean() ? Confirmations.REPEATED : Confirmations.EVENT_QUEUE;
    }
    return new SeedConfiguration(
        new OutstationVariant(
            drawElement(random, List.of(EventBuffer.values())),
            hasClockSteps ? TimeTags.EXACT : drawElement(random, List.of(TimeTags.values())),
            confirmations,
            drawElement(random, List.of(3, 6, 12)),
            deviations),
        options,
        drawElement(random, List.of(Load.IDLE, Load.IDLE, Load.BURSTS, Load.SATURATED)),
        hasClockSteps,
        drawElement(random, List.of(100, 100, 300)),
        drawElement(random, List.of(0.001, 0.003, 0.01)));
  }

  static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  SeedConfiguration withVariant(OutstationVariant value) {
    return new SeedConfiguration(
        value, gatewayOptions, load, hasClockSteps, uplinkDelayMillis, faultProbability);
  }

  SeedConfiguration withGatewayOptions(Set<GatewayOption> value) {
    return new SeedConfiguration(
        variant, value, load, hasClockSteps, uplinkDelayMillis, faultProbability);
  }

  SeedConfiguration withGatewayOption(GatewayOption option) {
    Set<GatewayOption> union = EnumSet.of(option);
    union.addAll(gatewayOptions);
    return withGatewayOptions(union);
  }

  private static <T> void addWithProbability(
      Random random, double probability, Set<T> set, T element) {
    if (random.nextDouble() < probability) {
      set.add(element);
    }
  }
}
