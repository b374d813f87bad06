package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.base.BootClock;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.json.FleetLines;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import io.gridcast.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A program that does not claim. It is in this package for access to the scripted group. */
class RevokedDeliveryTest extends FleetFixture {
  private static final Command COMMAND =
      new Command(3, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
  private static final Outcome OVER_BUDGET =
      new Outcome(false, "not applied: the work budget is empty".getBytes(UTF_8));
  private static final FleetSelection OUTBOX =
      new FleetSelection(StreamId.OUTBOX, Set.of(), PointFilter.ALL, false, true);

  private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
  private final Semaphore queries = new Semaphore(0);

  private class Recorder implements EventListener {
    @Override
    public void onEvent(Event event) {
      calls.add("live " + event.sequence());
    }

    @Override
    public void onExpired(Event event) {
      calls.add("expired " + event.sequence());
    }
  }

  @Test
  void deliversOnlyTheRevokedCommandAsExpired() throws InterruptedException {
    setAnswers(index -> createAnswer(2));
    emitCommands(3, Transaction.NO_EXPIRY);

    subscribeListener(new Recorder());

    assertThat(takeCalls(3)).containsExactly("live 1", "expired 2", "live 3");
  }

  @Test
  void deliversACommandThatTheGroupNoLongerRetainsAsExpired() throws InterruptedException {
    setAnswers(index -> createAnswer(0)); // It lists the commands 1 to 3.
    emitCommands(4, Transaction.NO_EXPIRY);

    subscribeListener(new Recorder());

    assertThat(takeCalls(4)).containsExactly("live 1", "live 2", "live 3", "expired 4");
  }

  @Test
  void detectsRevocationDuringTheListenersPreviousCall() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(2, Transaction.NO_EXPIRY);
    CompletableFuture<Void> release = new CompletableFuture<>();
    subscribeListener(
        new Recorder() {
          @Override
          public void onEvent(Event event) {
            super.onEvent(event);
            release.join();
          }
        });
    assertThat(takeCalls(1)).containsExactly("live 1");

    setAnswers(index -> createAnswer(2));
    Thread.sleep(250); // The first answer is valid for 200 ms.
    release.complete(null);

    assertThat(takeCalls(1)).containsExactly("expired 2");
  }

  @Test
  void repeatsRefusedQuery() throws InterruptedException {
    setAnswers(index -> index < 2 ? OVER_BUDGET : createAnswer(1));
    emitCommands(2, Transaction.NO_EXPIRY);

    subscribeListener(new Recorder());

    assertThat(takeCalls(2)).containsExactly("expired 1", "live 2");
  }

  @Test
  void commandWithoutAnswerExpires() throws InterruptedException {
    setAnswers(index -> OVER_BUDGET);
    emitCommands(1, callGroup(group::getCellMicros) + 1_500_000);

    subscribeListener(new Recorder());

    assertThat(takeCalls(1)).containsExactly("expired 1");
  }

  @Test
  void closeEndsSubscriptionDuringCheck() throws InterruptedException {
    setAnswers(index -> OVER_BUDGET);
    emitCommands(1, Transaction.NO_EXPIRY);
    Subscription subscription = subscribeListener(new Recorder());
    queries.acquire();

    subscription.close();

    subscription.getTermination().join();
    assertThat(calls).isEmpty();
  }

  @Test
  void listenerThatClaimsCausesNoQuery() throws InterruptedException {
    setAnswers(index -> createAnswer(1));
    emitCommands(1, Transaction.NO_EXPIRY);

    subscribeListener(
        new Recorder() {
          @Override
          public boolean needsWithdrawalCheck() {
            return false;
          }
        });

    assertThat(takeCalls(1)).containsExactly("live 1");
    assertThat(queries.availablePermits()).isZero();
  }

  @Test
  void queryOvertakesTheProgramsUnsentUpdates() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(1, Transaction.NO_EXPIRY);
    GroupClient client = runtime.connect(bundle, 0);
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new Recorder() {
          @Override
          public void onStart(StreamCursor start) {
            // The barrier keeps the updates unsent, as a slow link does. They fill the budget.
            client.postTask(
                core ->
                    core.addInternalMessage(PendingMessage.createBarrier(BootClock.getNanos())));
            CompletableFuture<Result> update;
            do {
              update = client.update(new byte[1024]);
            } while (!update.isCompletedExceptionally());
          }
        });

    assertThat(takeElement(calls)).isEqualTo("live 1");
    assertThat(callGroup(() -> group.appliedOperations.stream().map(Operation::kind).toList()))
        .containsOnly(Operation.Kind.QUERY);
  }

  /** The update stays in flight, as on a saturated link. */
  @Test
  @ExpectedFailure("revocation-check-waits-behind-telemetry")
  void queryOvertakesTheProgramsRequestsInFlight() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(1, Transaction.NO_EXPIRY);
    runInGroup(() -> group.isCommittingUpdates = false);
    GroupClient client = runtime.connect(bundle, 0);
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new Recorder() {
          @Override
          public void onStart(StreamCursor start) {
            calls.add("start");
            assertThat(client.update(new byte[1024])).isNotDone();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500)); // Until it has been sent.
          }
        });
    takeElement(calls);

    assertThat(calls.poll(3, TimeUnit.SECONDS)).isEqualTo("live 1");
  }

  @Test
  void fleetClientDetectsRevocationDuringTheListenersPreviousCall() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(3, Transaction.NO_EXPIRY);
    CompletableFuture<Void> release = new CompletableFuture<>();
    createFleet(bundle)
        .subscribe(
            OUTBOX,
            FleetCursor.START,
            (event, cursor) -> {
              if (event instanceof FleetEvent.Change change) {
                calls.add((change.isExpired() ? "expired " : "live ") + change.event().sequence());
                release.join();
              }
            });
    assertThat(takeCalls(1)).containsExactly("live 1");

    setAnswers(index -> createAnswer(2));
    Thread.sleep(250);
    release.complete(null);

    assertThat(takeCalls(2)).containsExactly("expired 2", "live 3");
  }

  /** {@code serve} and {@code watch --groups} write these lines. */
  @Test
  void queuedLineDetectsRevocation() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(3, Transaction.NO_EXPIRY);
    FleetLines source = addResource(new FleetLines(createFleet(bundle), OUTBOX, FleetCursor.START));
    queries.acquire();
    Thread.sleep(250);
    List<FleetLines.Line> lines = new ArrayList<>();
    while (lines.size() < 3) {
      FleetLines.Batch batch = source.pollBatch(100);
      if (batch != null) {
        assertThat(batch.lines()).hasSizeLessThan(2);
        batch.lines().stream()
            .filter(line -> !line.getText().contains("reachable"))
            .forEach(lines::add);
      }
    }

    setAnswers(index -> createAnswer(2));
    Thread.sleep(250);

    assertThat(lines)
        .map(line -> line.getText().contains("\"type\":\"expired\""))
        .containsExactly(false, true, false);
  }

  @Test
  void fleetClientReportsOutageDuringCheckAndKeepsTheCommand() throws InterruptedException {
    setAnswers(index -> createAnswer(0));
    emitCommands(2, Transaction.NO_EXPIRY);
    CompletableFuture<Void> release = new CompletableFuture<>();
    BlockingQueue<FleetEvent> events = new LinkedBlockingQueue<>();
    createFleet(bundle)
        .subscribe(
            OUTBOX,
            FleetCursor.START,
            (event, cursor) -> {
              if (release.isDone() && !(event instanceof FleetEvent.Reachable)) {
                events.add(event);
              } else if (event instanceof FleetEvent.Change) {
                events.add(event);
                release.join();
              }
            });
    takeElement(events);

    runInGroup(() -> group.isCommitting = false);
    Thread.sleep(250);
    release.complete(null);

    assertThat(takeElement(events)).isInstanceOf(FleetEvent.Unreachable.class);
    runInGroup(() -> group.isCommitting = true);
    assertThat(takeElement(events))
        .isInstanceOfSatisfying(
            FleetEvent.Change.class, change -> assertThat(change.isExpired()).isFalse());
  }

  private static Outcome createAnswer(long revokedNumber) {
    return new Outcome(
        true,
        GridResults.encodeList(
            LongStream.rangeClosed(1, 3)
                .mapToObj(number -> new CommandRevocation(number, number == revokedNumber).encode())
                .toList()));
  }

  /** Answers each query with the outcome for its index. */
  private void setAnswers(IntFunction<Outcome> outcomes) {
    runInGroup(
        () ->
            group.application =
                operation -> {
                  Outcome outcome = outcomes.apply(queries.availablePermits());
                  queries.release();
                  return outcome;
                });
  }

  private void emitCommands(int count, long expiryMicros) {
    for (long number = 1; number <= count; number++) {
      byte[] payload = new GridEvent.CommandIssued(number, 0, 1L << 60, COMMAND).encode();
      runInGroup(() -> group.emitEvent(Event.Kind.APPLICATION, expiryMicros, payload));
    }
  }

  private Subscription subscribeListener(EventListener listener) {
    return runtime.connect(bundle, 0).subscribe(StreamId.OUTBOX, StreamStart.OLDEST, listener);
  }

  private List<String> takeCalls(int count) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(calls.take());
    }
    return taken;
  }
}
