package io.gridcast.replica.ordering;

import static io.gridcast.replica.ordering.ClientBudgetsTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.replica.execution.session.Sessions;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchSelectorTest {
  private final RequestPool pool = new RequestPool(new RequestPool.Index());
  private final BatchSelector selector =
      new BatchSelector(
          0,
          pool,
          new ClientBudgets(0, new Contention(), new BulkLimiter(() -> 1)),
          new UnusedStatus());

  /** See journal/bugs/revived-request-hangs-ordering.md. */
  @Test
  void removesARequestThatWasReturnedFromTwoBatches() {
    PendingRequest pending = pool.addRequest(createRequest(ClientId.ofConsole(0), 1, 10), false, 0);
    pool.setState(pending, PendingRequest.State.PROPOSED, Long.MAX_VALUE);

    selector.returnRequests(List.of(pending, pending), 0);
    assertThat(selector.hasRequests()).isTrue();

    selector.removeRequest(pending);
    assertThat(selector.hasRequests()).isFalse();
  }

  private static final class UnusedStatus implements GroupStatus {
    @Override
    public int getGroup() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Sessions getSessions() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Backpressure getBackpressure() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getBacklogStartNanos() {
      throw new UnsupportedOperationException();
    }
  }
}
