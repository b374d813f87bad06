package io.gridcast.hostile;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordWrite;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Substations that send, as fast as they are answered, the valid requests that cost most to apply
 * and to answer. Each has many sessions, and each session repeats one {@link Pattern}.
 */
public final class ExpensiveClients implements ClientAttack {
  private static final int SESSION_COUNT = 30;
  private static final int LARGE_RECORD_BYTES = 65_536;

  /** Together larger than a replica's cache, so that most reads wait for its disk. */
  private static final int LARGE_RECORD_COUNT = 256;

  /** Large records follow all empty ones, so that a listing passes over the deleted keys first. */
  private static final long FIRST_LARGE_RECORD = 1L << 40;

  private static final int EMPTY_RECORDS_PER_SESSION = 2048;

  private enum Pattern {
    WRITE_THEN_DELETE_EMPTY(256),
    LIST(16),
    WRITE_LARGE(4),
    RAISE_LARGE_ALARM(4),
    READ_LARGE(16),
    READ_ONE_LARGE(16);

    final int messagesInFlight;

    Pattern(int messagesInFlight) {
      this.messagesInFlight = messagesInFlight;
    }
  }

  private final ClientRuntime runtime = ClientRuntime.start(1);
  private final AtomicLong appliedCount = new AtomicLong();
  private volatile boolean isClosed;

  /** Starts one client for each of {@code bundles}, which must be substations' in {@code group}. */
  public ExpensiveClients(List<ClientBundle> bundles, int group) {
    Pattern[] patterns = Pattern.values();
    for (ClientBundle bundle : bundles) {
      for (int session = 0; session < SESSION_COUNT; session++) {
        GridClient client = new GridClient(runtime.connect(bundle, group));
        sendMessages(client, session, patterns[session % patterns.length], 0);
      }
    }
  }

  /** Returns how many of their messages were applied. */
  @Override
  public long getActionCount() {
    return appliedCount.get();
  }

  @Override
  public void close() {
    isClosed = true;
    runtime.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next messages follow, whatever the outcome.
  private void sendMessages(GridClient client, int session, Pattern pattern, long firstNumber) {
    if (isClosed) {
      return;
    }
    long endNumber = firstNumber + pattern.messagesInFlight;
    CompletableFuture.allOf(
            LongStream.range(firstNumber, endNumber)
                .mapToObj(
                    number ->
                        sendMessage(client, session, pattern, number)
                            .thenRun(appliedCount::incrementAndGet))
                .toArray(CompletableFuture<?>[]::new))
        .whenCompleteAsync((result, failure) -> sendMessages(client, session, pattern, endNumber));
  }

  private static CompletableFuture<?> sendMessage(
      GridClient client, int session, Pattern pattern, long number) {
    int substation = client.getGroupClient().getClientId().index();
    long emptyRecord =
        (long) session * EMPTY_RECORDS_PER_SESSION + number % EMPTY_RECORDS_PER_SESSION;
    long largeRecord = FIRST_LARGE_RECORD + (number + 8L * session) % LARGE_RECORD_COUNT;
    return switch (pattern) {
      case WRITE_THEN_DELETE_EMPTY ->
          number / EMPTY_RECORDS_PER_SESSION % 2 == 0
              ? client.submitUpdate(new RecordWrite(emptyRecord, new byte[0]))
              : client.submitUpdate(new RecordDeletion(emptyRecord));
      case LIST -> client.submitQuery(new GridQuery.ListRecords(substation, 0));
      case WRITE_LARGE ->
          client.submitUpdate(
              new RecordWrite(
                  number == 0 ? FIRST_LARGE_RECORD : largeRecord, new byte[LARGE_RECORD_BYTES]));
      case RAISE_LARGE_ALARM ->
          client.submitUpdate(
              new PointUpdate(
                  PointId.ofNumber(session),
                  1,
                  Quality.GOOD,
                  0,
                  true,
                  new byte[LARGE_RECORD_BYTES]));
      case READ_LARGE -> client.submitQuery(new GridQuery.ReadRecord(substation, largeRecord));
      case READ_ONE_LARGE ->
          client.submitQuery(new GridQuery.ReadRecord(substation, FIRST_LARGE_RECORD));
    };
  }
}
