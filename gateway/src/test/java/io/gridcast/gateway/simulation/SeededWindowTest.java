package io.gridcast.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.LinkParameters;
import org.junit.jupiter.api.Test;

/** Repeats seeds of {@link SeededGatewayTest} with the default w, which exceeds a k of 3 or 6. */
class SeededWindowTest {
  private static final int SEED_COUNT = Integer.getInteger("gateway.seedCount", 500) / 5;

  @Test
  void holdsEveryOracleWithDefaultReceiveWindow() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SeededRun run = new SeededRun(seed, configuration -> configuration);
      run.simulation.receiveWindow = LinkParameters.DEFAULT.receiveWindow();
      assertThat(run.runSimulation()).as("seed=%d", seed).isEmpty();
    }
  }
}
