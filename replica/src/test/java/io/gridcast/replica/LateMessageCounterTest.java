package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class LateMessageCounterTest {
  private static final long MILLISECOND = 1_000_000;

  private static final ClientId CLIENT = ClientId.ofSubstation(0);

  private final LateMessageTotal total = new LateMessageTotal(new Counters(0), new StallDetector());
  private final LateMessageCounter counter = new LateMessageCounter(total, new StallDetector());

  @Test
  void reportReplacesOwnCountOfItsClientInEitherOrder() {
    recordRequest(1, 7, 0, 10_000);
    total.addReport(CLIENT, 100, 11_000 * MILLISECOND);
    recordRequest(2, 7, 0, 12_000);
    total.addReport(ClientId.ofConsole(0), 5, 13_000 * MILLISECOND);

    assertThat(total.getTotal()).isEqualTo(105);
  }

  @Test
  void reportsAreBoundedAndCountOnlyAfterAnObservedStall() {
    total.addReport(CLIENT, 100, 0);
    assertThat(total.getTotal()).isZero();

    recordRequest(1, 7, 0, 10_000);
    total.addReport(CLIENT, Integer.MAX_VALUE, 69_000 * MILLISECOND);
    total.addReport(ClientId.ofConsole(0), 100, 71_000 * MILLISECOND);
    assertThat(total.getTotal()).isEqualTo(LateMessageTotal.MAX_REPORTED_COUNT);
  }

  @Test
  void countsEachMessageOfDroppedRequestOnce() {
    recordRequest(1, 7, 0, 10_000);
    assertThat(total.getTotal()).isEqualTo(7);

    recordRequest(1, 7, 11_000, 12_000);
    assertThat(total.getTotal()).isEqualTo(7);
  }

  @Test
  void countsNoQueuedMessageOfClientThatAwaitsEachReply() {
    recordRequest(1, 100, 0, 6000);
    recordRequest(2, 100, 6001, 6005);

    assertThat(total.getTotal()).isEqualTo(100);
  }

  @Test
  void countsQueueThatDrainsOverSeveralRoundTrips() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      recordRequest(sequence, 1, 40L * sequence, 6000);
    }
    recordRequest(5, 16, 6010, 6250);
    for (int index = 0; index < 9; index++) {
      recordRequest(6 + index, 16, 6260 + 40L * index, 6290 + 40L * index);
    }

    // At 25 messages/s, 145 were submitted over 200 ms before the stall's end.
    assertThat(total.getTotal()).isBetween(140L, 150L);
  }

  @Test
  void countsNoBurstThatIsSubmittedAfterTheStall() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      recordRequest(sequence, 1, 40L * sequence, 40L * sequence, 6000);
    }

    recordRequest(5, 200, 6300, 6301, 6310);

    assertThat(total.getTotal()).isEqualTo(4);
  }

  /** As {@code publish}, it has 16 messages in flight, and submits more as those commit. */
  @Test
  void countsBacklogOfSenderThatLimitsItsMessagesInFlight() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      recordRequest(sequence, 1, 40L * sequence, 40L * sequence, 6000);
    }
    recordRequest(5, 12, 200, 6001, 6030);

    for (int index = 0; index < 9; index++) {
      long submissionMillis = 6030 + 30L * index;
      recordRequest(6 + index, 16, submissionMillis, submissionMillis + 1, submissionMillis + 30);
    }

    assertThat(total.getTotal()).isBetween(140L, 150L);
  }

  @Test
  void countsBacklogWhoseFirstRequestIsSlowToo() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      recordRequest(sequence, 1, 40L * sequence, 40L * sequence, 6000);
    }
    recordRequest(5, 12, 200, 6001, 8000);
    recordRequest(6, 4, 6002, 6003, 8000);

    for (int index = 0; index < 12; index++) {
      long submissionMillis = 8000 + 30L * index;
      recordRequest(7 + index, 16, submissionMillis, submissionMillis + 1, submissionMillis + 30);
    }

    // At 25 messages/s, 195 were submitted over 200 ms before the second delay's end.
    assertThat(total.getTotal()).isBetween(190L, 200L);
  }

  @Test
  void countsNoBurstThatFollowsTheQueueOfASteadySender() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      recordRequest(sequence, 1, 40L * sequence, 40L * sequence, 6000);
    }
    recordRequest(5, 146, 200, 6001, 6030);

    recordRequest(6, 200, 6300, 6301, 6310);

    assertThat(total.getTotal()).isBetween(140L, 150L);
  }

  /** Its expiry says nothing about the time of its submission. */
  private void recordRequest(long sequence, int messageCount, long arrivalMillis, long nowMillis) {
    recordRequest(sequence, messageCount, 0, arrivalMillis, nowMillis);
  }

  private void recordRequest(
      long sequence, int messageCount, long submissionMillis, long arrivalMillis, long nowMillis) {
    Request request =
        new Request(
            new Credential(
                0,
                ClientId.ofSubstation(0),
                1,
                VerificationKey.NONE,
                new byte[Signer.SIGNATURE_BYTES]),
            1,
            sequence,
            1000 * (submissionMillis + 10_000),
            0,
            false,
            Collections.nCopies(messageCount, new Operation(Operation.Kind.UPDATE, new byte[0])));
    counter.recordRequest(request, arrivalMillis * MILLISECOND, nowMillis * MILLISECOND);
  }
}
