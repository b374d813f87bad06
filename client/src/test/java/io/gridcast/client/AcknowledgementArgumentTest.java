package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledgements of events and cursors that differ from those that the listener was given. */
class AcknowledgementArgumentTest extends LoopbackFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesEventWhosePayloadTheListenerHasChanged(boolean isConsumer) {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(1));
    CompletableFuture<Event> received = new CompletableFuture<>();
    EventListener listener =
        event -> {
          Arrays.fill(event.payload(), (byte) 0);
          received.complete(event);
        };
    if (isConsumer) {
      client.consumeOutbox(StreamStart.OLDEST, listener);
    } else {
      client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, listener);
      client.acknowledge(List.of(received.join())).join();
    }

    assertThat(waitForAcknowledged()).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({
    "v2/[0-9a-f]+, v2/0123456789abcdef",
    "/0/console, /1/console",
    "console-0, console-1",
    "OUTBOX, ROLE"
  })
  void acknowledgesNoCursorOfAnotherStream(String pattern, String replacement) {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(1));
    StreamCursor own =
        StreamCursor.create(bundle.getGroup(0), group.historyId, StreamId.OUTBOX, 1)
            .advancePast(callGroup(() -> group.events.get(0)));
    StreamCursor other = StreamCursor.parse(own.toString().replaceFirst(pattern, replacement));

    assertThatThrownBy(client.acknowledge(other)::join)
        .hasCauseInstanceOf(InvalidCursorException.class);
    client.acknowledge(own).join();
    assertThat(callGroup(() -> List.copyOf(group.appliedOperations))).hasSize(1);
  }
}
