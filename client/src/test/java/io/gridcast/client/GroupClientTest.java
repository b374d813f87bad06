package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The public API against scripted replicas, over TLS on loopback. */
class GroupClientTest extends LoopbackFixture {
  @Test
  void appliesEachThreadsMessagesInItsOrder() {
    GroupClient client = runtime.connect(bundle, 0);
    client.whenReady().join();
    List<CompletableFuture<Void>> senders = new ArrayList<>();
    for (int sender = 0; sender < 4; sender++) {
      int firstNumber = sender * 1000;
      senders.add(
          CompletableFuture.runAsync(
              () -> sendNumbers(client, firstNumber), task -> new Thread(task).start()));
    }
    senders.forEach(CompletableFuture::join);

    List<Integer> applied =
        callGroup(
            () ->
                group.appliedOperations.stream()
                    .map(operation -> new Decoder(operation.payload()).getInt())
                    .toList());
    assertThat(applied).hasSize(4000).doesNotHaveDuplicates();
    assertThat(applied.stream().filter(number -> number / 1000 == 2).toList()).isSorted();
    assertThat(runtime.getSentBytes()).isGreaterThan(4000 * 4 * 4);
  }

  @Test
  void servesMessagesWhileListenerBlocksAndThenLosesNoEvent() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore permits = new Semaphore(0);
    CountDownLatch remaining = new CountDownLatch(3000);
    EventRecorder recorder =
        new EventRecorder() {
          @Override
          public void onEvent(Event event) {
            permits.acquireUninterruptibly();
            super.onEvent(event);
            remaining.countDown();
          }
        };
    runInGroup(() -> group.emitEvents(3000));
    client.subscribe(StreamId.GROUP, StreamStart.at(1), recorder);
    sendNumbers(client, 0);
    permits.release(3000);
    remaining.await();

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 3000));
  }

  @Test
  void withholdsEventThatExpiresBehindSlowCall() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    client.whenReady().join();
    CountDownLatch expired = new CountDownLatch(1);
    EventListener listener =
        new EventListener() {
          @Override
          public void onEvent(Event event) {
            assertThat(event.sequence()).isEqualTo(1);
            while (callGroup(() -> group.getCellMicros() <= group.events.get(1).expiryMicros())) {
              client.query(new byte[4]).join();
            }
          }

          @Override
          public void onExpired(Event event) {
            expired.countDown();
          }
        };
    runInGroup(
        () -> {
          group.emitEvents(1);
          group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 1_000_000, new byte[0]);
        });
    Subscription subscription = client.subscribe(StreamId.OUTBOX, StreamStart.at(1), listener);
    expired.await();
    subscription.close();

    assertThat(subscription.getTermination().join()).isNull();
  }

  @Test
  void acknowledgesOnlyEventsThatListenerReturnedFrom() {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(5));
    Subscription subscription =
        client.consumeOutbox(
            StreamStart.OLDEST,
            event -> {
              if (event.sequence() == 4) {
                throw new IllegalStateException("listener failure");
              }
            });
    assertThatThrownBy(() -> subscription.getTermination().join())
        .hasRootCauseMessage("listener failure");
    client
        .query(new byte[4])
        .join(); // The first acknowledgement precedes it, and triggers the second.
    client.query(new byte[4]).join();

    long acknowledged =
        callGroup(
            () ->
                group.appliedOperations.stream()
                    .filter(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE)
                    .mapToLong(operation -> new Decoder(operation.payload()).getLong())
                    .max()
                    .orElse(0));
    assertThat(acknowledged).isEqualTo(3);
  }

  @Test
  void consumerFromNowAcknowledgesNoEarlierEvent() {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(3));
    client.consumeOutbox(
        StreamStart.NOW,
        new EventRecorder() {
          @Override
          public void onStart(long nextSequence) {
            runInGroup(() -> group.emitEvents(1));
          }
        });

    assertThat(waitForAcknowledged()).containsExactly(4L);
  }

  @Test
  void consumerFromCursorAcknowledgesWhatItsPredecessorHandled() {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(4));
    StreamCursor start =
        StreamCursor.create(bundle.getGroup(0), group.historyId, StreamId.OUTBOX, 3);
    StreamCursor saved = start.advancePast(callGroup(() -> group.events.get(3)));
    client.consumeOutbox(StreamStart.at(StreamCursor.parse(saved.toString())), event -> {});

    assertThat(waitForAcknowledged()).containsExactly(3L, 4L);
  }

  @Test
  void acknowledgementOvertakesBacklogOfUpdates() {
    GroupClient client = runtime.connect(bundle, 0);
    runInGroup(() -> group.emitEvents(1));
    SendOptions options = new SendOptions(Duration.ofMinutes(1), Duration.ofMinutes(1), false);
    int updateCount = 10_000;
    client.consumeOutbox(
        StreamStart.OLDEST,
        event -> {
          runInGroup(() -> group.commitNanos = () -> 100 * ScriptedGroup.MILLI);
          for (int count = 0; count < updateCount; count++) {
            assertThat(client.update(new byte[4], options)).isNotCompletedExceptionally();
          }
        });

    waitForAcknowledged();
    List<Operation.Kind> kinds =
        callGroup(() -> group.appliedOperations.stream().map(Operation::kind).toList());
    assertThat(kinds.indexOf(Operation.Kind.ACKNOWLEDGE)).isLessThan(updateCount);
  }

  @Test
  void completesFuturesAndCallsListenersBesideManyBlockedListeners() throws InterruptedException {
    int listenerCount = 8;
    Semaphore permits = new Semaphore(0);
    CountDownLatch blocked = new CountDownLatch(listenerCount);
    runInGroup(() -> group.emitEvents(1));
    try {
      GroupClient client = null;
      for (int index = 0; index < listenerCount; index++) {
        client = runtime.connect(bundle, 0);
        client.subscribe(
            StreamId.ROLE,
            StreamStart.at(1),
            event -> {
              blocked.countDown();
              permits.acquireUninterruptibly();
            });
        int remainingCount = listenerCount - index - 1;
        long deadlineNanos = System.nanoTime() + 20 * ScriptedGroup.SECOND;
        while (blocked.getCount() > remainingCount && System.nanoTime() < deadlineNanos) {
          Thread.sleep(1);
        }
        assertThat(blocked.getCount()).as("listeners without a call").isEqualTo(remainingCount);
      }
      assertThat(client.update(new byte[4])).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      permits.release(listenerCount);
    }
  }

  @Test
  void withholdsQueuedEventOnceAnEpochHasBegun() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore permits = new Semaphore(0);
    BlockingQueue<String> calls = new LinkedBlockingQueue<>();
    long expiryMicros = callGroup(group::getCellMicros) + 600_000_000;
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new EventListener() {
          @Override
          public void onStart(long nextSequence) {
            calls.add("start");
            permits.acquireUninterruptibly();
          }

          @Override
          public void onEvent(Event event) {
            calls.add("event");
          }

          @Override
          public void onExpired(Event event) {
            calls.add("expired");
          }
        });
    assertThat(calls.take()).isEqualTo("start");
    client.query(new byte[4]).join(); // The members have the subscription.
    long issuedMicros =
        callGroup(
            () -> {
              group.emitEvent(Event.Kind.APPLICATION, expiryMicros, new byte[1]);
              return group.getCellMicros();
            });
    client.query(new byte[4]).join(); // The event is queued.
    runInGroup(
        () -> {
          group.epochMicros = group.getCellMicros();
          Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
        });
    while (!client.mayHaveExpired(issuedMicros, expiryMicros)) {
      Thread.sleep(1);
    }

    permits.release();
    assertThat(calls.take()).isEqualTo("expired");
  }

  @Test
  void acknowledgesNoNumberOfEarlierHistoryWithoutListener() {
    GroupClient client = runtime.connect(bundle, 0);
    client.whenReady().join();
    changeHistory(client);

    assertThatThrownBy(() -> client.acknowledge(1).join())
        .hasCauseInstanceOf(HistoryChangedException.class);
  }

  /** An earlier process may have read the number before a format. */
  @Test
  void newClientAcknowledgesNoEventByUnreadNumber() {
    runInGroup(() -> group.emitEvents(1));
    GroupClient client = runtime.connect(bundle, 0);

    assertThatThrownBy(() -> client.acknowledge(1).join())
        .hasCauseInstanceOf(HistoryChangedException.class);
    assertThat(client.acknowledge(0)).succeedsWithin(Duration.ofSeconds(20));
    assertThat(callGroup(() -> List.copyOf(group.appliedOperations))).isEmpty();
  }

  @Test
  void laggingThreadAcknowledgesNoEventOfNewHistory() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore events = new Semaphore(0);
    runInGroup(() -> group.emitEvents(1));
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new EventRecorder() {
          @Override
          public void onEvent(Event event) {
            events.release();
          }
        });
    events.acquire();
    changeHistory(client);
    events.acquire();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> client.acknowledge(1).join())
          .hasCauseInstanceOf(HistoryChangedException.class);
    }
    runInGroup(() -> group.emitEvents(1));
    events.acquire();
    client.acknowledge(2).join();
  }

  /** Event 1 precedes the listener's start, and event 2 is acknowledged as {@code form} says. */
  @ParameterizedTest
  @ValueSource(strings = {"sequence", "events", "cursor", "consumer"})
  void acknowledgesNumberThatNoThreadCanHoldFromEarlierHistory(String form) throws Exception {
    GroupClient client = runtime.connect(bundle, 0);
    CompletableFuture<StreamCursor> start = new CompletableFuture<>();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    EventListener listener =
        new EventRecorder() {
          @Override
          public void onStart(StreamCursor cursor) {
            start.complete(cursor);
          }

          @Override
          public void onEvent(Event event) {
            events.add(event);
          }
        };
    runInGroup(() -> group.emitEvents(2));
    Subscription first =
        form.equals("consumer")
            ? client.consumeOutbox(StreamStart.at(2), listener)
            : client.subscribe(StreamId.OUTBOX, StreamStart.at(2), listener);
    Event event = events.take();
    switch (form) {
      case "sequence" -> client.acknowledge(2).join();
      case "events" -> client.acknowledge(List.of(event)).join();
      case "cursor" -> client.acknowledge(start.join().advancePast(event)).join();
      default -> waitForAcknowledged();
    }
    client.query(new byte[4]).join();
    first.close();
    changeHistory(client);
    client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, listener);
    events.take();
    events.take();

    assertThat(client.acknowledge(1)).succeedsWithin(Duration.ofSeconds(20));
    assertThat(client.acknowledge(2)).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void acknowledgementsOfABacklogNameEachEventOnce() throws InterruptedException {
    int eventCount = 250;
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore calls = new Semaphore(0);
    runInGroup(() -> group.emitEvents(eventCount));
    client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, event -> calls.release());
    calls.acquire(eventCount);

    LongStream.rangeClosed(1, eventCount)
        .mapToObj(client::acknowledge)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(callGroup(() -> List.copyOf(group.appliedOperations)))
        .flatMap(sent -> Decoder.decode(sent.payload(), Acknowledgement::readFrom).checksums())
        .hasSize(eventCount);
  }

  @Test
  void acknowledgementAlsoRemovesTheEventsOfAnEarlierOneThatFailed() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore calls = new Semaphore(0);
    runInGroup(() -> group.emitEvents(2));
    client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, event -> calls.release());
    calls.acquire(2);
    runInGroup(() -> group.cellOffsetMicros += 20_000_000);

    CompletableFuture<Result> first = client.acknowledge(1);
    client.acknowledge(2).exceptionallyCompose(failure -> client.acknowledge(2)).join();

    first.exceptionally(failure -> null).join();
    assertThat(callGroup(() -> List.copyOf(group.appliedOperations)))
        .flatMap(sent -> Decoder.decode(sent.payload(), Acknowledgement::readFrom).checksums())
        .containsAll(
            callGroup(() -> group.events.stream().map(Acknowledgement::computeChecksum).toList()));
  }

  @Test
  void acknowledgesCursorThatWasAdvancedByNumber() {
    GroupClient client = runtime.connect(bundle, 0);
    CompletableFuture<StreamCursor> start = new CompletableFuture<>();
    CompletableFuture<Event> received = new CompletableFuture<>();
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new EventListener() {
          @Override
          public void onStart(StreamCursor cursor) {
            start.complete(cursor);
          }

          @Override
          public void onEvent(Event event) {
            received.complete(event);
          }
        });
    StreamCursor first = start.join();
    runInGroup(() -> group.emitEvents(1));
    StreamCursor cursor = first.withNextSequence(received.join().sequence() + 1);

    client.acknowledge(cursor).join();

    assertThat(callGroup(() -> List.copyOf(group.appliedOperations))).hasSize(1);
  }

  @Test
  void acknowledgementByNumberKeepsTheOrderOfCalls() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore calls = new Semaphore(0);
    runInGroup(() -> group.emitEvents(2));
    client.subscribe(StreamId.OUTBOX, StreamStart.OLDEST, event -> calls.release());
    calls.acquire(2);

    CompletableFuture.allOf(
            client.update(new byte[4]),
            client.acknowledge(1),
            client.multicast(new byte[4]),
            client.acknowledge(2),
            client.query(new byte[4]))
        .join();

    assertThat(callGroup(() -> group.appliedOperations.stream().map(Operation::kind).toList()))
        .containsExactly(
            Operation.Kind.UPDATE,
            Operation.Kind.ACKNOWLEDGE,
            Operation.Kind.MULTICAST,
            Operation.Kind.ACKNOWLEDGE,
            Operation.Kind.QUERY);
  }

  /** A replay executes the logged acknowledgement again, on the new version's events. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loggedAcknowledgementCoversNoEventThatReplayHasChanged(boolean usesCursor) {
    GroupClient client = runtime.connect(bundle, 0);
    CompletableFuture<StreamCursor> start = new CompletableFuture<>();
    CompletableFuture<Event> received = new CompletableFuture<>();
    runInGroup(() -> group.emitEvents(1));
    client.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new EventListener() {
          @Override
          public void onStart(StreamCursor cursor) {
            start.complete(cursor);
          }

          @Override
          public void onEvent(Event event) {
            received.complete(event);
          }
        });
    StreamCursor cursor = start.join().advancePast(received.join());
    (usesCursor ? client.acknowledge(cursor) : client.acknowledge(1)).join();

    replaceEventPayload(1);

    assertThat(waitForAcknowledged()).isEmpty();
  }

  @Test
  void endsSubscriptionAtGapThatListenerDoesNotHandle() {
    runInGroup(
        () -> {
          group.emitEvents(3);
          group.firstSequence = 3;
        });
    Subscription subscription =
        runtime
            .connect(bundle, 0)
            .subscribe(
                StreamId.ROLE,
                StreamStart.at(1),
                event -> {
                  throw new AssertionError("the gap was silent");
                });
    assertThatThrownBy(() -> subscription.getTermination().join())
        .hasCauseInstanceOf(StreamGapException.class);
  }

  @Test
  void acknowledgesNoEventOfNewHistoryForEventOfEarlierOne() throws InterruptedException {
    GroupClient client = runtime.connect(bundle, 0);
    Semaphore permits = new Semaphore(0);
    Semaphore calls = new Semaphore(0);
    runInGroup(() -> group.emitEvents(1));
    client.consumeOutbox(
        StreamStart.OLDEST,
        event -> {
          calls.release();
          permits.acquireUninterruptibly();
        });
    calls.acquire();
    changeHistory(client);
    assertThatThrownBy(() -> client.acknowledge(1).join())
        .hasCauseInstanceOf(HistoryChangedException.class);
    permits.release();
    calls.acquire(); // The listener now holds the new history's first event.
    client.query(new byte[4]).join();
    assertThat(callGroup(() -> List.copyOf(group.appliedOperations)))
        .noneMatch(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE);
    assertThatThrownBy(() -> client.acknowledge(1).join()) // It may repeat the first call.
        .hasCauseInstanceOf(HistoryChangedException.class);
    permits.release();
    assertThat(waitForAcknowledged()).containsExactly(1L);
  }

  @Test
  void endsSubscriptionAtHistoryChangeThatListenerDoesNotHandle() {
    GroupClient client = runtime.connect(bundle, 0);
    CompletableFuture<Event> received = new CompletableFuture<>();
    runInGroup(() -> group.emitEvents(1));
    CompletableFuture<Void> termination =
        client.subscribe(StreamId.ROLE, StreamStart.OLDEST, received::complete).getTermination();
    received.join();
    changeHistory(client);
    assertThatThrownBy(termination::join).hasCauseInstanceOf(HistoryChangedException.class);
  }

  @Test
  void allowsOneSubscriptionPerStreamAtOnce() {
    GroupClient client = runtime.connect(bundle, 0);
    Subscription first = client.subscribe(StreamId.ROLE, StreamStart.at(1), event -> {});
    assertThatThrownBy(() -> client.subscribe(StreamId.ROLE, StreamStart.NOW, event -> {}))
        .hasMessageContaining("ROLE");
    first.close();
    CompletableFuture<Event> received = new CompletableFuture<>();
    client.subscribe(StreamId.ROLE, StreamStart.at(1), received::complete);
    runInGroup(() -> group.emitEvents(1));

    assertThat(received.join().sequence()).isEqualTo(1);
  }

  @Test
  void completesEveryFutureWhenRuntimeCloses() {
    runInGroup(() -> group.isSigning = false);
    GroupClient client =
        runtime.connect(bundle, 0, ClientSettings.createDefault(0).withPendingLimits(1, 1 << 20));
    CompletableFuture<Result> queued = client.update(new byte[1]);
    assertThatThrownBy(client.update(new byte[1])::join)
        .hasCauseInstanceOf(OverloadedException.class);
    Subscription subscription = client.subscribe(StreamId.ROLE, StreamStart.NOW, event -> {});
    runtime.close();

    for (CompletableFuture<?> future :
        List.of(queued, client.whenReady(), subscription.getTermination())) {
      assertThatThrownBy(future::join).hasCauseInstanceOf(ClientClosedException.class);
    }
    assertThatThrownBy(client.update(new byte[1])::join)
        .hasCauseInstanceOf(ClientClosedException.class);
    assertThatThrownBy(() -> runtime.connect(bundle, 0)).isInstanceOf(ClientClosedException.class);
  }

  private static void sendNumbers(GroupClient client, int firstNumber) {
    List<CompletableFuture<Result>> futures = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      futures.add(client.update(new Encoder(4).putInt(firstNumber + index).toBytes()));
    }
    for (int index = 0; index < 1000; index++) {
      assertThat(new Decoder(futures.get(index).join().value()).getInt())
          .isEqualTo(firstNumber + index);
    }
  }

  /** Returns once {@code client} has adopted a new history. */
  private void changeHistory(GroupClient client) {
    runInGroup(
        () -> {
          group.historyId = new HistoryId(2);
          group.view = group.view.replaceSlot(0, group.view.slots().get(0));
          Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
        });
    while (!callGroup(() -> group.view).equals(client.getStatus().view())) {
      LockSupport.parkNanos(ScriptedGroup.MILLI);
    }
  }
}
