package io.gridcast.client.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.LoopbackFixture;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The automatic acknowledgements of {@code consumeOutbox} after a rejection. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutboxAcknowledgerTest extends LoopbackFixture {
  @ParameterizedTest
  @CsvSource({"not applied, 1", "malformed operation, 2"})
  void retriesOnlyTemporaryRejection(String reason, long expectedSequence) {
    runInGroup(
        () -> {
          group.emitEvents(2);
          group.nextRejectionReasons.put(Operation.Kind.ACKNOWLEDGE, reason);
        });
    runtime.connect(bundle, 0).consumeOutbox(StreamStart.OLDEST, event -> {});

    assertThat(waitForAcknowledged()).containsExactly(expectedSequence);
    assertThat(callGroup(group.nextRejectionReasons::size)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_CHECKSUMS", "ACKNOWLEDGE"})
  void retriesCursorRangeAfterTemporaryRejection(Operation.Kind rejectedKind) {
    runInGroup(
        () -> {
          group.emitEvents(4);
          group.nextRejectionReasons.put(rejectedKind, "not applied");
        });
    StreamCursor cursor =
        CursorAccess.get()
            .createCursor(bundle.getGroup(0), group.historyId, StreamId.OUTBOX, 3)
            .advancePast(callGroup(() -> group.events.get(3)));
    runtime.connect(bundle, 0).consumeOutbox(StreamStart.at(cursor), event -> {});

    assertThat(waitForAcknowledged()).containsExactly(3L, 4L);
    assertThat(callGroup(group.nextRejectionReasons::size)).isZero();
  }
}
