package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.process.ClientGroupPort;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway's acknowledgements. It is in this package for access to the scripted group. */
class ClientGroupPortTest extends LoopbackFixture {
  private static final class DeliveryCounter implements OutboxObserver {
    final Semaphore deliveries = new Semaphore(0);

    @Override
    public void onCallStart(Event event) {}

    @Override
    public void onCallEnd() {
      deliveries.release();
    }
  }

  private ClientGroupPort port;
  private Semaphore deliveries;

  @BeforeEach
  void subscribePort() throws IOException {
    GroupClient client = runtime.connect(bundle, 0);
    deliveries = client.getOutboxObserver(DeliveryCounter.class, DeliveryCounter::new).deliveries;
    port = new ClientGroupPort(client, SendOptions.DEFAULT);
    port.forwardCommands((sequence, event) -> {}, line -> {});
  }

  /** A replay executes the logged acknowledgement again, on the new version's events. */
  @Test
  void loggedAcknowledgementCoversNoEventThatReplayHasChanged() throws InterruptedException {
    deliverEvents(4);
    port.acknowledgeOutbox(3).join();

    replaceEventPayload(2);

    assertThat(waitForAcknowledged()).containsExactly(1L, 3L);
  }

  @Test
  void acknowledgesEachEventOnce() throws InterruptedException {
    deliverEvents(4);
    port.acknowledgeOutbox(2).join();
    runInGroup(group.appliedOperations::clear);

    port.acknowledgeOutbox(2).join();
    port.acknowledgeOutbox(4).join();

    assertThat(waitForAcknowledged()).containsExactly(3L, 4L);
  }

  @Test
  void formerStandbyAcknowledgesTheLast256Events() throws InterruptedException {
    deliverEvents(300);
    port.acknowledgeOutbox(300).join();

    assertThat(waitForAcknowledged()).hasSize(256).startsWith(45L).endsWith(300L);
  }

  @Test
  void expiredEventsDisplaceNoLiveOne() throws InterruptedException {
    deliverEvents(1);
    runInGroup(
        () -> {
          for (int count = 0; count < 300; count++) {
            group.emitEvent(group.events.get(0).kind(), group.getCellMicros() - 1, new byte[1]);
          }
        });
    deliveries.acquire(300);
    port.acknowledgeOutbox(1).join();

    assertThat(callGroup(() -> List.copyOf(group.appliedOperations)))
        .anyMatch(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE);
    assertThat(waitForAcknowledged()).containsExactly(1L);
  }

  private void deliverEvents(int eventCount) throws InterruptedException {
    runInGroup(() -> group.emitEvents(eventCount));
    deliveries.acquire(eventCount);
  }
}
