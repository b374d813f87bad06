package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.COMMON_ADDRESS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.INTERROGATION_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.PointValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A point does not stay good after the gateway has learned that a report may be missing. */
class DataLossScenarioTest extends ScenarioFixture {
  private static final Asdu END_OF_INITIALIZATION =
      new Asdu(Asdu.TYPE_END_OF_INITIALIZATION, 1, 4, COMMON_ADDRESS, new byte[4]);
  private static final Asdu MALFORMED_REPORT =
      new Asdu(1, 2, Asdu.CAUSE_SPONTANEOUS, COMMON_ADDRESS, new byte[4]);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pointsAreNotTopicalWhileOutstationRefusesInterrogationAfterLoss(boolean isMalformed) {
    startSettledGateway(BUFFERED);
    substation.refusesInterrogations = true;
    setValue(INTERROGATION_ONLY, 1);
    substation.outstation.queueEvent(isMalformed ? MALFORMED_REPORT : END_OF_INITIALIZATION);
    advanceTime(4100);
    assertThat(isGood(INTERROGATION_ONLY)).isFalse();

    substation.refusesInterrogations = false;
    waitUntil(() -> isGood(INTERROGATION_ONLY), 30_000);
    assertThat(simulation.matchesOutstation(INTERROGATION_ONLY)).isTrue();
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void pointsAreNotTopicalWhileRepeatedLossDelaysInterrogation() {
    startSettledGateway(BUFFERED);
    for (int value = 1; value <= 8; value++) {
      setValue(INTERROGATION_ONLY, value);
      substation.outstation.queueEvent(MALFORMED_REPORT);
      advanceTime(4100);
      assertThat(isGood(INTERROGATION_ONLY))
          .isEqualTo(simulation.matchesOutstation(INTERROGATION_ONLY));
    }
  }

  @Test
  void pointThatInitializationHasRetypedDoesNotKeepGoodValue() {
    startSettledGateway(BUFFERED);
    substation.setPoint(new PointValue(PointValue.Type.SINGLE, INTERROGATION_ONLY, 1));
    substation.outstation.queueEvent(END_OF_INITIALIZATION);
    advanceTime(60_000);
    assertThat(isGood(INTERROGATION_ONLY))
        .isEqualTo(simulation.matchesOutstation(INTERROGATION_ONLY));
  }
}
