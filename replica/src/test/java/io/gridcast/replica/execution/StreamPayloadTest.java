package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Outcome;
import io.gridcast.replica.execution.stream.StreamKey;
import org.junit.jupiter.api.Test;

class StreamPayloadTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);

  private final ExecutorFixture fixture = new ExecutorFixture();

  @Test
  void replacesPayloadOfOnlyItsOwnUpdate() {
    fixture.commitUpdate(
        CLIENT, (message, transaction) -> transaction.setStreamPayload(new byte[] {7}));
    fixture.commitUpdate(CLIENT, (message, transaction) -> {});

    assertThat(fixture.readStream(StreamKey.GROUP))
        .map(Event::payload)
        .containsExactly(new byte[] {7}, new byte[0]);
  }

  @Test
  void appendedUpdatesPrecedeTheOwnUpdate() {
    fixture.commitUpdate(
        CLIENT,
        (message, transaction) -> {
          transaction.appendStreamUpdate(new byte[] {1});
          transaction.appendStreamUpdate(new byte[] {2});
        });

    assertThat(fixture.readStream(StreamKey.GROUP))
        .allMatch(event -> event.kind() == Event.Kind.UPDATE && CLIENT.equals(event.sender()))
        .map(Event::payload)
        .containsExactly(new byte[] {1}, new byte[] {2}, new byte[0]);
  }

  @Test
  void rejectionKeepsItsEffectsOnRequestAndStaysOutOfTheStream() {
    Outcome outcome =
        fixture.commitUpdate(
            CLIENT,
            (message, transaction) -> {
              transaction.put(new byte[] {1}, new byte[] {2});
              transaction.keepEffectsOnRejection();
              throw new RejectedMessageException("tagged");
            });

    assertThat(outcome.succeeded()).isFalse();
    assertThat(outcome.value()).asString().isEqualTo("tagged");
    assertThat(fixture.store.get(StateKeys.getApplicationKey(new byte[] {1}))).containsExactly(2);
    assertThat(fixture.readStream(StreamKey.GROUP)).isEmpty();
  }

  @Test
  void exceededLimitDiscardsTheEffectsThatARejectionWouldKeep() {
    Outcome outcome =
        fixture.commitUpdate(
            CLIENT,
            (message, transaction) -> {
              transaction.put(new byte[] {1}, new byte[] {2});
              transaction.keepEffectsOnRejection();
              transaction.get(new byte[Transaction.MAX_KEY_BYTES + 1]);
            });

    assertThat(outcome.succeeded()).isFalse();
    assertThat(fixture.store.get(StateKeys.getApplicationKey(new byte[] {1}))).isNull();
  }

  @Test
  void rejectsOversizedPayload() {
    byte[] payload = new byte[StateMachine.MAX_PAYLOAD_BYTES + 1];
    Outcome outcome =
        fixture.commitUpdate(
            CLIENT, (message, transaction) -> transaction.setStreamPayload(payload));

    assertThat(outcome.succeeded()).isFalse();
    assertThat(fixture.readStream(StreamKey.GROUP)).isEmpty();
  }
}
