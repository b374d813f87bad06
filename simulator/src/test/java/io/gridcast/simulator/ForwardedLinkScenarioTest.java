package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForwardedLinkScenarioTest {
  /** A client that finds another slot's key on a link sends only its hello and a lease request. */
  @Test
  void forwardedLinksDisplaceNoLinkThatIsInUse() {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    client.sendFrame(6, new ClientFrame.OpenSession(1, 0).encode());
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    for (int count = 0; count < 100; count++) {
      client
          .createSibling()
          .sendFrame(6, new ClientFrame.LeaseRequest(Digest.ZERO, false).encode());
    }
    scenario.cell.runFor(Nanos.SECOND);

    client.sendRequest(List.of(0, 1, 2, 3), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(client.getReplies()).as("the replies of slots 0 to 3, and 6").hasSize(5);
  }
}
