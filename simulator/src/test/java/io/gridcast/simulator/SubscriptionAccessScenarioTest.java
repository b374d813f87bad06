package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.StreamId;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client subscribes without locating the stream, so only the members' own checks apply. */
class SubscriptionAccessScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deniesASubstationTheGroupStreamAndARevokedKeyItsOutbox(boolean isVerified) {
    Scenario scenario = new Scenario(CellSettings.DEFAULT, 1, isVerified);
    try (scenario.environment) {
      RawClient substation = scenario.createRawClient();
      RawClient administrator = scenario.createHostileClient(new ClientId(Role.ADMINISTRATOR, 0));
      assertThat(countDenials(scenario, substation, StreamId.GROUP))
          .isEqualTo(Thresholds.SLOT_COUNT);
      assertThat(countDenials(scenario, substation, StreamId.OUTBOX)).isZero();

      RosterEntry revocation = new RosterEntry(substation.getId(), 100, false);
      administrator.sendRequest(
          Faults.ALL_HOSTS, administrator.signRequest(1, 1, revocation.toOperation()));
      scenario.cell.runFor(Nanos.SECOND);

      assertThat(countDenials(scenario, substation, StreamId.OUTBOX))
          .isEqualTo(Thresholds.SLOT_COUNT);
    }
  }

  private static int countDenials(Scenario scenario, RawClient client, StreamId stream) {
    byte[] frame = new ClientFrame.Subscribe(stream, 1, true, 1 << 16).encode();
    Faults.ALL_HOSTS.forEach(slot -> client.sendFrame(slot, frame));
    scenario.cell.runFor(Nanos.SECOND);
    return Collections.frequency(client.getDeniedStreams(), stream);
  }
}
