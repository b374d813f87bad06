package io.gridcast.replica.ordering;

import static io.gridcast.replica.ordering.ClientBudgetsTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestPoolTest {
  private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final RequestPool pool = new RequestPool(0);

  @Test
  void bulkClientAddsLittleToTheHedgeWaitOfAnother() {
    RequestPool.Entry bulk = null;
    for (int index = 0; index < 16; index++) {
      bulk = pool.add(createRequest(ClientId.ofSubstation(0), 1, 60_000 + index), 0);
    }

    assertThat(bulk.backlogNanos).isGreaterThan(90 * MILLI);
    assertThat(pool.add(createRequest(CONSOLE, 1, 200), 0).backlogNanos).isLessThan(MILLI);
  }

  @Test
  void boundsTheNumberOfPendingRequestsByTheClientsLinks() {
    for (int index = 0; index < 16; index++) {
      assertThat(pool.hasRoom(CONSOLE, 1, 0)).isTrue();
      pool.add(createRequest(CONSOLE, 1, index), 0);
    }
    assertThat(pool.hasRoom(CONSOLE, 1, 0)).isFalse();
    assertThat(pool.hasRoom(CONSOLE, 2, 0)).isTrue();
  }

  @Test
  void hedgeWaitFollowsTheNumberOfWaitingClients() {
    List<SignedRequest> requests = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      requests.add(createRequest(ClientId.ofSubstation(index), 1, 200));
      pool.add(requests.get(index), 0);
    }
    assertThat(pool.add(createRequest(CONSOLE, 1, 200), 0).backlogNanos).isGreaterThan(80 * MILLI);

    requests.forEach(request -> assertThat(pool.removeAnswered(request, 7)).isEqualTo(7));
    assertThat(pool.add(createRequest(CONSOLE, 1, 201), 0).backlogNanos).isLessThan(MILLI);
  }
}
