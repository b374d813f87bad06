package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.execution.ExecutorFixture;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.rounds.SubscriptionAccess;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubscriptionsTest {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final ExecutorFixture fixture = new ExecutorFixture();
  private final Subscribers subscriptions =
      new Subscribers(
          nanos -> {},
          fixture.executor.getStreams(),
          (credential, stream) -> SubscriptionAccess.ALLOWED,
          () -> 0);
  private final CountingLink link = new CountingLink();

  /** A link whose peer reads nothing. */
  private static final class CountingLink implements Link {
    int frameCount;
    int queuedBytes;
    final List<byte[]> frames = new ArrayList<>();

    @Override
    public VerificationKey getRemoteKey() {
      return VerificationKey.NONE;
    }

    @Override
    public void send(byte[] frame) {
      frameCount++;
      frames.add(frame);
      queuedBytes += frame.length;
    }

    @Override
    public int getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void setMaxFrameBytes(int maxFrameBytes) {}

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }

  @Test
  void sendsAllPagesThatOneRoundAppended() {
    subscribeConsole();
    commitUpdates(600, 200);

    assertThat(link.frameCount).isEqualTo(600);
  }

  @Test
  void sendsOnePageOfBacklogInEachRound() {
    commitUpdates(600, 200);
    subscribeConsole();

    assertThat(link.queuedBytes).isBetween(16 * 1024, 20 * 1024);
  }

  @Test
  void sendsOnlySamplesAndRunsOfExcludedEvents() {
    StreamFilter.Field sender =
        new StreamFilter.Field(Event.Kind.UPDATE, "", new byte[0], StreamFilter.Field.SENDER);
    StreamFilter filter =
        new StreamFilter(
            List.of(new StreamFilter.Condition(List.of(sender), List.of(new byte[] {0, 0, 0, 9}))));
    subscriptions.subscribe(
        createClientLink(),
        new ClientFrame.Subscribe(
            StreamId.GROUP, 1, true, Integer.MAX_VALUE, filter, PageMode.NONE));
    subscriptions.sendEvents(0);

    commitUpdates(600, 200);

    assertThat(link.frameCount).as("1 accepted event and 2 samples, each after a run").isEqualTo(6);
    subscriptions.sendEvents(TimeUnit.MILLISECONDS.toNanos(500));
    assertThat(link.frameCount).as("with the run at the stream's end").isEqualTo(7);
  }

  @Test
  void encodesAPageOnceForAllSubscribersOfOneMode() {
    CountingLink first = subscribePages(PageMode.WHOLE);
    CountingLink second = subscribePages(PageMode.WHOLE);
    CountingLink digests = subscribePages(PageMode.DIGESTS);

    commitUpdates(50, 200);

    assertThat(first.frames).singleElement().isSameAs(second.frames.get(0));
    assertThat(
            decodePage(digests.frames.get(0)).stream()
                .map(
                    frame ->
                        ((ReplicaFrame.DeliveryDigest)
                                Decoder.decode(frame, ReplicaFrame::readFrom))
                            .fingerprint()))
        .hasSize(50)
        .isEqualTo(decodePage(first.frames.get(0)).stream().map(Fingerprint::compute).toList());
  }

  @Test
  void spareSourceSendsDigestsOnlyWhileTheStreamIsBusy() {
    CountingLink whole = subscribePages(PageMode.WHOLE);
    CountingLink digests = subscribePages(PageMode.DIGESTS);
    CountingLink spare = subscribePages(PageMode.SPARE);

    commitUpdates(50, 200);
    assertThat(spare.frames).singleElement().isSameAs(whole.frames.get(0));

    commitUpdates(100, 200);
    commitUpdates(5, 200);
    assertThat(spare.frames).last().isSameAs(digests.frames.get(digests.frames.size() - 1));
  }

  @Test
  void sendsLargeEventsOutsidePagesWhateverTheMode() {
    CountingLink digests = subscribePages(PageMode.DIGESTS);

    commitUpdates(3, PageMode.MAX_EVENT_BYTES);

    assertThat(digests.frames)
        .hasSize(3)
        .allMatch(
            frame ->
                Decoder.decode(frame, ReplicaFrame::readFrom) instanceof ReplicaFrame.Delivery);
  }

  @Test
  void sendsNoPageBeyondTheSubscriptionWindow() {
    CountingLink first = subscribePages(PageMode.DIGESTS);
    subscribePages(PageMode.DIGESTS);

    commitUpdates(1500, 40);

    assertThat(first.frames.stream().mapToInt(ReplicaFrame.Page::countFrames).sum())
        .isBetween(3 * Limits.SUBSCRIPTION_WINDOW / 4, Limits.SUBSCRIPTION_WINDOW);
  }

  @Test
  void queuesLittleMoreThanAPageForEachOfManySlowFollowers() {
    List<CountingLink> links =
        Stream.generate(() -> subscribePages(PageMode.WHOLE)).limit(150).toList();

    commitUpdates(1000, 150);
    for (int round = 0; round < 20; round++) {
      subscriptions.sendEvents(0);
    }

    assertThat(links)
        .allSatisfy(follower -> assertThat(follower.queuedBytes).isBetween(1, 24 * 1024));
  }

  @Test
  void forgetsPagesWhenTheStreamsAreReplaced() {
    CountingLink first = subscribePages(PageMode.WHOLE);
    subscribePages(PageMode.WHOLE);
    commitUpdates(5, 200);
    fixture.executor.getStreams().flushChanges();

    fixture.executor.getStreams().clearCache();

    assertThat(subscribePages(PageMode.WHOLE).frames)
        .singleElement()
        .isNotSameAs(first.frames.get(0));
  }

  @Test
  void boundsQueuedBytesOfOneRound() {
    subscribeConsole();
    commitUpdates(600, 2000);

    assertThat(link.queuedBytes).isBetween(384 * 1024, 410 * 1024);
  }

  @Test
  void chargesDeviceReadsToTheSubscriber() {
    commitUpdates(600, 1);
    // Each page of this store takes one read, of which the subscriber accepts one event.
    Subscribers coldSubscriptions =
        new Subscribers(
            nanos -> {},
            fixture.executor.getStreams(),
            (credential, stream) -> SubscriptionAccess.ALLOWED,
            new AtomicLong()::incrementAndGet);
    ClientLink clientLink = createClientLink();
    for (int count = 0; count < 400; count++) {
      coldSubscriptions.subscribe(
          clientLink, new ClientFrame.Subscribe(StreamId.GROUP, 1, true, 1));
      coldSubscriptions.sendEvents(0);
    }

    assertThat(link.frameCount).as("reads within a burst of 4 MiB").isBetween(120, 129);
  }

  @Test
  void boundsQueuedBytesOfAllClientsThatDoNotRead() {
    commitUpdates(8, 60_000);
    List<ClientAccount> accounts = new ArrayList<>();
    ClientBacklog backlog =
        new ClientBacklog(
            () -> accounts,
            closed -> {
              closed.account.links.remove(closed);
              subscriptions.unsubscribe(closed, StreamId.GROUP);
            });
    for (int index = 0; index < 100; index++) {
      ClientAccount account = new ClientAccount(ClientId.ofConsole(index), 0);
      accounts.add(account);
      for (int count = 0; count < (index == 0 ? 1 : 20); count++) {
        ClientLink added =
            new ClientLink(
                new CountingLink(),
                createClientLink().credential,
                account,
                () -> GroupOrigin.INITIAL);
        account.links.add(added);
        subscriptions.subscribe(
            added, new ClientFrame.Subscribe(StreamId.GROUP, 1, true, Integer.MAX_VALUE));
      }
    }

    for (int round = 0; round < 30; round++) {
      backlog.addBytes(subscriptions.sendEvents(0));
      assertThat(accounts.stream().mapToLong(ClientAccount::getQueuedBytes).sum())
          .isLessThan(ClientBacklog.MAX_BYTES + ClientBacklog.CHECK_INTERVAL_BYTES);
    }
    assertThat(accounts.get(0).links).as("the links of the smallest backlog").hasSize(1);
  }

  private static List<byte[]> decodePage(byte[] frame) {
    return ((ReplicaFrame.Page) Decoder.decode(frame, ReplicaFrame::readFrom)).frames();
  }

  private CountingLink subscribePages(PageMode mode) {
    CountingLink added = new CountingLink();
    subscriptions.subscribe(
        createClientLink(added),
        new ClientFrame.Subscribe(StreamId.GROUP, 1, true, Integer.MAX_VALUE, null, mode));
    subscriptions.sendEvents(0);
    return added;
  }

  private ClientLink createClientLink() {
    return createClientLink(link);
  }

  private static ClientLink createClientLink(Link link) {
    Credential credential =
        new Credential(0, CONSOLE, 1, VerificationKey.NONE, new byte[Signer.SIGNATURE_BYTES]);
    return new ClientLink(
        link, credential, new ClientAccount(CONSOLE, 0), () -> GroupOrigin.INITIAL);
  }

  @Test
  void anUrgentUpdateIsNotHeld() {
    subscribeConsole();
    for (int count = 0; count < 3; count++) {
      subscriptions.onRequestApplied(createUpdateRequest());
      subscriptions.onStreamChanged(StreamKey.GROUP);
      fixture.commitUpdate(CONSOLE, (message, transaction) -> {});
      subscriptions.sendEvents(count);
    }
    assertThat(link.frameCount).as("the third update is held").isEqualTo(2);

    fixture.urgentUpdateListener = subscriptions::onUrgentUpdate;
    fixture.commitUpdate(CONSOLE, (message, transaction) -> transaction.markUrgent());
    subscriptions.sendEvents(3);
    assertThat(link.frameCount).isEqualTo(4);
  }

  private Request createUpdateRequest() {
    Operation update = new Operation(Operation.Kind.UPDATE, new byte[0]);
    return new Request(createClientLink().credential, 1, 1, 0, 0, false, List.of(update));
  }

  private void subscribeConsole() {
    subscriptions.subscribe(
        createClientLink(), new ClientFrame.Subscribe(StreamId.GROUP, 1, true, Integer.MAX_VALUE));
    subscriptions.sendEvents(0);
  }

  private void commitUpdates(int updateCount, int payloadBytes) {
    for (int index = 0; index < updateCount; index++) {
      fixture.commitOperations(
          ClientId.ofSubstation(index), Operation.Kind.UPDATE, 1, new byte[payloadBytes]);
    }
    subscriptions.onStreamChanged(StreamKey.resolve(StreamId.GROUP, CONSOLE));
    subscriptions.sendEvents(0);
  }
}
