package io.gridcast.replica.ordering;

import static io.gridcast.replica.ordering.ClientBudgetsTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import org.junit.jupiter.api.Test;

class RequestPoolTest {

  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final RequestPool pool = new RequestPool(new RequestPool.Index());

  @Test
  void boundsTheNumberOfPendingRequestsByTheClientsLinks() {
    for (int index = 0; index < 32; index++) {
      assertThat(pool.hasRoom(CONSOLE, 1)).isTrue();
      pool.addRequest(createRequest(CONSOLE, 1, index), false, 0);
    }
    assertThat(pool.hasRoom(CONSOLE, 1)).isFalse();
    assertThat(pool.hasRoom(CONSOLE, 2)).isTrue();
  }
}
