package io.gridcast.client.internal.link;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.MemoryLink;
import io.gridcast.client.Scheduler;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import io.gridcast.wormhole.api.Thresholds;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends of the links that a client's groups share, in simulated time at 100 Mbit/s. */
class SharedLinksTest implements Network {
  private static final int BASE_PORT = 7000;
  private static final int SHARD_GROUP_COUNT = 12;
  private static final long NANOS_PER_BYTE = 80;

  private final Scheduler scheduler = new Scheduler(0);
  private final Identity authority = Identity.generate();
  private final CellPlacement cell = new CellPlacement(authority.getKey(), new Ed25519Verifier());
  private final SharedLinks shared =
      new SharedLinks(this, cell, () -> scheduler.nowNanos, () -> {});
  private final Recorder client = new Recorder();
  private final Recorder replica = new Recorder();
  private final LinkDemultiplexer demultiplexer = new LinkDemultiplexer(replica, this, () -> {});
  private final List<MemoryLink> dialedLinks = new ArrayList<>();

  private static final class Recorder implements LinkListener {
    final List<Link> links = new ArrayList<>();
    final List<Link> closedLinks = new ArrayList<>();
    final Map<Link, List<byte[]>> frames = new HashMap<>();
    boolean isAuthorizing = true;

    @Override
    public void onOpen(Link link, long nowNanos) {
      if (link instanceof MemoryLink) {
        return; // It closes for the listener at its preface.
      }
      links.add(link);
      frames.put(link, new ArrayList<>());
      if (isAuthorizing) {
        link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
      }
    }

    @Override
    public void onFrame(Link link, byte[] frame, long nowNanos) {
      frames.get(link).add(frame);
      link.markGenuineHello();
    }

    @Override
    public void onClose(Link link, long nowNanos) {
      if (links.contains(link)) {
        closedLinks.add(link);
      }
    }
  }

  @Test
  void groupsOfOneShardShareOneLinkUntilTheLastCloses() {
    acceptPlacement();
    List<SharedLinks.GroupNetwork> networks =
        IntStream.range(0, 2 * SHARD_GROUP_COUNT).mapToObj(this::createNetwork).toList();
    List<Link> channels = networks.stream().map(this::openChannel).toList();
    assertThat(dialedLinks).hasSize(2);
    assertThat(replica.links).hasSameSizeAs(channels);

    for (int group = 0; group < SHARD_GROUP_COUNT; group++) {
      assertThat(dialedLinks.get(0).isClosed).isFalse();
      networks.get(group).close();
      channels.get(group).close();
      runFor(MILLI);
      assertThat(replica.closedLinks).isEqualTo(replica.links.subList(0, group + 1));
    }
    assertThat(dialedLinks).extracting(link -> link.isClosed).containsExactly(true, false);
  }

  @Test
  void placementClosesSecondLinkToOneReplica() {
    openChannel(createNetwork(0));
    Link second = openChannel(createNetwork(1));

    acceptPlacement();
    openChannel(createNetwork(1));

    assertThat(client.closedLinks).containsExactly(second);
    assertThat(dialedLinks).extracting(link -> link.isClosed).containsExactly(false, true);
  }

  @Test
  void onlyTheFirstGroupDialsBeforeThePlacementOrItsTimeout() {
    assertThat(cell.reserveFirstDial(5, 0)).isZero();
    assertThat(cell.reserveFirstDial(6, MILLI)).isEqualTo(SECOND);
    acceptPlacement();
    assertThat(cell.reserveFirstDial(6, MILLI)).isEqualTo(MILLI);
  }

  @Test
  void groupThatAbandonsALinkGetsANewOneAndTheOthersKeepTheirs() {
    List<Link> channels = openChannels(2);

    channels.get(0).close();
    openChannel(createNetwork(0));

    assertThat(dialedLinks).extracting(link -> link.isClosed).containsExactly(false, false);
    assertThat(client.closedLinks).isEmpty();
  }

  @Test
  void throttledGroupDelaysNoOtherAndLosesNothing() {
    List<Link> channels = openChannels(2);
    replica.links.get(0).setReading(false);
    List<byte[]> backlog = sendBacklog(channels.get(0), Limits.MAX_REQUEST_BYTES + 128);
    runFor(SECOND);

    channels.get(1).send(new byte[] {7});
    runFor(MILLI);

    assertThat(replica.frames.get(replica.links.get(1))).endsWith(new byte[] {7});
    int backlogBytes = backlog.stream().mapToInt(frame -> frame.length).sum();
    assertThat(backlogBytes - channels.get(0).getQueuedBytes()).isLessThan(350_000);
    replica.links.get(0).setReading(true);
    runFor(SECOND);
    assertThat(replica.frames.get(replica.links.get(0)).stream().skip(1))
        .containsExactlyElementsOf(backlog);
    assertThat(channels.get(0).getQueuedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallFrameOvertakesBacklogOfAnotherGroup(boolean isFromClient) {
    openChannels(2);
    Recorder sender = isFromClient ? client : replica;
    Recorder receiver = isFromClient ? replica : client;
    receiver.frames.values().forEach(List::clear);
    List<byte[]> backlog =
        sendBacklog(
            sender.links.get(0), isFromClient ? Limits.MAX_REQUEST_BYTES : Limits.MAX_FRAME_BYTES);
    runFor(MILLI);

    sender.links.get(1).send(new byte[] {7});
    runFor(6 * MILLI);

    assertThat(receiver.frames.get(receiver.links.get(1))).containsExactly(new byte[] {7});
    assertThat(receiver.frames.get(receiver.links.get(0))).isEmpty();
    runFor(SECOND);
    assertThat(receiver.frames.get(receiver.links.get(0))).containsExactlyElementsOf(backlog);
  }

  @Test
  void channelThatBothEndsCloseWithFramesInFlightEndsNoOther() {
    List<Link> channels = openChannels(2);

    for (Link end : List.of(channels.get(0), replica.links.get(0))) {
      sendBacklog(end, 50_000);
      end.close();
    }
    channels.get(1).send(new byte[] {7});
    runFor(SECOND);

    assertThat(replica.frames.get(replica.links.get(1))).endsWith(new byte[] {7});
    assertThat(client.closedLinks).isEmpty();
  }

  @Test
  void closesLinkOfClientThatExceedsAWindow() {
    openChannels(2);
    replica.links.get(0).setReading(false);

    for (int count = 0; count < 6000; count++) {
      dialedLinks.get(0).send(new byte[2]);
    }
    runFor(SECOND);

    assertThat(replica.closedLinks).isEqualTo(replica.links);
    assertThat(client.closedLinks).isEqualTo(client.links);
  }

  @Test
  void oneHandshakeBuysOneUnauthorizedChannel() {
    replica.isAuthorizing = false;

    openChannels(2);

    assertThat(replica.closedLinks).isEqualTo(replica.links).hasSize(1);
  }

  @Test
  void closesLinkOfClientThatOpensChannelsTooFast() {
    openChannels(1);
    dialedLinks.get(0).peer.isBlocked = true;

    for (int count = 0; count < 5000; count++) {
      dialedLinks.get(0).send(new byte[] {0, 1});
      dialedLinks.get(0).send(new byte[] {(byte) 0xc0, 1});
    }
    runFor(SECOND);

    assertThat(replica.links).hasSizeBetween(1000, 1010);
    assertThat(client.closedLinks).hasSize(1);
  }

  @Test
  void emptyBudgetRefusesOnlyNewChannelsUntilItRefills() {
    List<Link> admitted = openChannels(2);

    while (client.closedLinks.isEmpty()) {
      SharedLinks.GroupNetwork network = createNetwork(2);
      Link channel = openChannel(network);
      network.close();
      channel.close();
    }

    assertThat(client.closedLinks).doesNotContainAnyElementsOf(admitted);
    runFor(SECOND);
    assertThat(openChannel(createNetwork(2))).isNotIn(client.closedLinks);
    assertThat(dialedLinks).hasSize(1);
  }

  @Test
  void redialsOfARefusedGroupDoNotAffectOtherGroups() {
    List<Link> admitted = openChannels(2);

    replica.isAuthorizing = false;
    for (int count = 0; count < 100 && !dialedLinks.get(0).isClosed; count++) {
      openChannel(createNetwork(2));
      replica.links.get(replica.links.size() - 1).close();
      runFor(300 * MILLI);
    }
    replica.isAuthorizing = true;
    Link added = openChannel(createNetwork(3));

    assertThat(client.closedLinks).doesNotContainAnyElementsOf(admitted).doesNotContain(added);
  }

  @Override
  public Link connect(int addressIndex, LinkListener listener) {
    MemoryLink dialed = new MemoryLink(scheduler, listener, authority.getKey());
    dialed.peer = new MemoryLink(scheduler, demultiplexer, authority.getKey());
    dialed.peer.peer = dialed;
    for (MemoryLink end : List.of(dialed.peer, dialed)) {
      end.nanosPerByte = NANOS_PER_BYTE;
      end.scheduleEvent(target -> target.onOpen(end, scheduler.nowNanos));
    }
    dialedLinks.add(dialed);
    return dialed;
  }

  @Override
  public void flush() {}

  private void acceptPlacement() {
    List<Placement.Shard> shards = new ArrayList<>();
    for (int id = 0; id < 2; id++) {
      List<Integer> groups =
          IntStream.range(id * SHARD_GROUP_COUNT, (id + 1) * SHARD_GROUP_COUNT).boxed().toList();
      shards.add(new Placement.Shard(id, groups, groups));
    }
    cell.acceptPlacement(Placement.issue(authority, 1, listAddresses(0), shards), 0);
    runFor(MILLI);
  }

  private static List<InetSocketAddress> listAddresses(int group) {
    return Collections.nCopies(
        Thresholds.SLOT_COUNT, InetSocketAddress.createUnresolved("host", BASE_PORT + group));
  }

  private SharedLinks.GroupNetwork createNetwork(int group) {
    return shared.createNetwork(listAddresses(group), () -> {});
  }

  private List<Link> openChannels(int count) {
    acceptPlacement();
    return IntStream.range(0, count).mapToObj(group -> openChannel(createNetwork(group))).toList();
  }

  private Link openChannel(Network network) {
    Link channel = network.connect(0, client);
    runFor(MILLI);
    channel.send(new byte[1]);
    runFor(MILLI);
    return channel;
  }

  /** The first frame has {@code maxFrameBytes}. */
  private static List<byte[]> sendBacklog(Link link, int maxFrameBytes) {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> frames = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      byte[] frame = new byte[count % 5 == 0 ? maxFrameBytes : random.nextInt(maxFrameBytes)];
      random.nextBytes(frame);
      frames.add(frame);
      link.send(frame);
    }
    return frames;
  }

  private void runFor(long durationNanos) {
    long endNanos = scheduler.nowNanos + durationNanos;
    do {
      shared.serveLinks(scheduler.nowNanos);
      demultiplexer.serveLinks(scheduler.nowNanos);
      scheduler.runDueTasks(Math.min(endNanos, scheduler.getNextDueNanos()));
    } while (scheduler.nowNanos < endNanos);
  }
}
