package io.gridcast.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientBudgetsTest {
  private static final long MILLI = 1_000_000;

  private static final ClientId HEAVY_CLIENT = ClientId.ofSubstation(1);

  private final ClientBudgets budgets =
      new ClientBudgets(0, new Contention(), new BulkLimiter(() -> 1));

  @Test
  void delaysAClientBeyondItsBurst() {
    for (int count = 0; count < 7 * 40; count++) {
      budgets.chargeClient(createRequest(HEAVY_CLIENT, 1, 10), 0);
    }

    // 280 requests cost 700 ms, and the burst is 400 ms.
    assertThat(budgets.getReadyNanos(HEAVY_CLIENT)).isBetween(299 * MILLI, 301 * MILLI);
    assertThat(budgets.getReadyNanos(ClientId.ofSubstation(2))).isNegative();
  }

  @Test
  void delaysAClientByTheWorkOfApplyingItsRequests() {
    budgets.recordAnswered(createRequest(ClientId.ofSubstation(2), 1, 10), 0);

    budgets.chargeWork(HEAVY_CLIENT, 50 * MILLI, 0);

    // Under contention 50 ms of work cost 1 s, and the burst is 400 ms.
    assertThat(budgets.getReadyNanos(HEAVY_CLIENT)).isBetween(599 * MILLI, 601 * MILLI);
    SignedRequest next = createRequest(HEAVY_CLIENT, 1, 10);
    assertThat(budgets.estimateShareNanos(next, 601 * MILLI)).isGreaterThan(20 * MILLI);
    assertThat(budgets.estimateShareNanos(next, 1100 * MILLI)).isLessThan(3 * MILLI);
  }

  @Test
  void chargesRepeatedRequestsToTheProposerAndNotToTheClient() {
    for (int count = 0; count < 1000; count++) {
      budgets.chargeProposer(3, createRequest(HEAVY_CLIENT, 1, 10), 0);
    }

    assertThat(budgets.getReadyNanos(HEAVY_CLIENT)).isNegative();
    assertThat(budgets.getProposerReadyNanos(3, HEAVY_CLIENT)).isPositive();
    assertThat(budgets.getProposerReadyNanos(4, HEAVY_CLIENT)).isNegative();
  }

  @Test
  void neverHoldsBackACorrectProposerWhileContentionComesAndGoes() {
    ClientBudgets voter = new ClientBudgets(0, new Contention(), new BulkLimiter(() -> 1));
    SignedRequest heavy = createRequest(HEAVY_CLIENT, Limits.MAX_OPERATIONS_PER_REQUEST, 10);
    int proposedCount = 0;
    for (long nowNanos = 0; nowNanos < 20_000 * MILLI; nowNanos += MILLI) {
      if (nowNanos / (4000 * MILLI) % 2 == 1) {
        SignedRequest light =
            createRequest(ClientId.ofConsole((int) (nowNanos / MILLI % 2)), 1, 10);
        budgets.recordAnswered(light, nowNanos);
        voter.recordAnswered(light, nowNanos);
      }
      if (budgets.getReadyNanos(HEAVY_CLIENT) <= nowNanos) {
        proposedCount++;
        assertThat(voter.getProposerReadyNanos(0, HEAVY_CLIENT)).isLessThanOrEqualTo(nowNanos);
        budgets.chargeClient(heavy, nowNanos);
        voter.chargeProposer(0, heavy, nowNanos);
      }
    }

    // About 8 s at 195 requests a second, and 12 s at a tenth of that.
    assertThat(proposedCount).isBetween(1700, 2000);
  }

  @Test
  void raisesThePriceOnlyForOtherClientsLightRequests() {
    SignedRequest heavy = createRequest(HEAVY_CLIENT, 250, 10);
    budgets.recordAnswered(createRequest(HEAVY_CLIENT, 1, 10), 0);
    assertThat(budgets.estimateShareNanos(heavy, 0)).isEqualTo(5 * MILLI);

    budgets.recordAnswered(createRequest(ClientId.ofConsole(0), 1, 10), 0);
    assertThat(budgets.estimateShareNanos(heavy, 0)).isEqualTo(50 * MILLI);
    assertThat(budgets.estimateShareNanos(heavy, 3000 * MILLI)).isEqualTo(5 * MILLI);
  }

  @Test
  void penalizesOnlyAClientThatExceedsItsAllowanceUnderContention() {
    assertThat(countAdmitted(ClientId.ofSubstation(2), 10)).as("6 MB/s offered").isEqualTo(500);
    // The burst, then 2 MiB/s.
    assertThat(countAdmitted(ClientId.ofSubstation(3), 1))
        .as("60 MB/s offered")
        .isBetween(200, 260);
  }

  @Test
  void admitsOneWindowOfManySessionsUntilTheirWorkIsKnown() {
    budgets.recordAnswered(createRequest(ClientId.ofSubstation(2), 1, 10), 0);
    ClientQueue queue = new ClientQueue(HEAVY_CLIENT);
    List<PendingRequest> requests =
        Stream.generate(
                () -> new PendingRequest(createRequest(HEAVY_CLIENT, 16, 10), queue, 0, false, 0))
            .limit(5)
            .toList();
    for (PendingRequest pending : requests.subList(0, 4)) {
      assertThat(budgets.getAdmissionNanos(pending, 0)).isNegative();
      queue.admitRequest(pending, 0);
    }
    assertThat(budgets.getAdmissionNanos(requests.get(4), 0)).isEqualTo(50 * MILLI);

    queue.removeRequest(requests.get(0));
    assertThat(budgets.getAdmissionNanos(requests.get(4), 0)).isNegative();

    budgets.chargeWork(HEAVY_CLIENT, 10 * MILLI, 0);
    assertThat(budgets.getAdmissionNanos(requests.get(4), 0)).isEqualTo(200 * MILLI);
  }

  @Test
  void suspendsAClientWhoseAllowanceIsUnused() {
    budgets.suspendClient(HEAVY_CLIENT, 0);
    assertThat(budgets.getReadyNanos(HEAVY_CLIENT)).isBetween(499 * MILLI, 501 * MILLI);
  }

  @Test
  void limitsEachClientsShareOfABatch() {
    RequestCosts costs = new RequestCosts();
    for (int count = 0; count < 8; count++) {
      assertThat(costs.tryAddRequest(createRequest(HEAVY_CLIENT, 1, 10))).isTrue();
    }

    assertThat(costs.tryAddRequest(createRequest(HEAVY_CLIENT, 1, 10))).isFalse();
    assertThat(costs.tryAddRequest(createRequest(ClientId.ofSubstation(2), 4, 65_536))).isTrue();
  }

  /** Offers requests of 60 kB for 5 s, beside another client's light ones. */
  private static int countAdmitted(ClientId client, int intervalMillis) {
    ClientBudgets proposer = new ClientBudgets(0, new Contention(), new BulkLimiter(() -> 1));
    SignedRequest large = createRequest(client, 1, 60_000);
    int admittedCount = 0;
    for (long nowNanos = 0; nowNanos < 5000 * MILLI; nowNanos += intervalMillis * MILLI) {
      proposer.recordAnswered(createRequest(ClientId.ofConsole(0), 1, 10), nowNanos);
      if (proposer.getReadyNanos(client) <= nowNanos) {
        admittedCount++;
        proposer.chargeClient(large, nowNanos);
      }
    }
    return admittedCount;
  }

  static SignedRequest createRequest(ClientId client, int operationCount, int payloadBytes) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, client, 1, VerificationKey.NONE, signature),
            1,
            1,
            Long.MAX_VALUE,
            0,
            false,
            Collections.nCopies(
                operationCount, new Operation(Operation.Kind.UPDATE, new byte[payloadBytes])));
    return new SignedRequest(
        request, request.encode(), Digest.compute(request.encode()), signature);
  }
}
