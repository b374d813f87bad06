package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The authorization and limits of the serving side. */
class TransferServerTest {
  private static final int SOURCE_SLOT = 0;
  private static final int PEER_SLOT = 1;

  private final TestCluster cluster = TestCluster.createFullSizeCluster();
  private final VerificationKey peerKey = cluster.createKey();
  private TestCluster.Replica source;
  private Digest table;

  @BeforeEach
  void startSource() {
    source = cluster.restoreReplica(SOURCE_SLOT, new MemoryDisk(), Checkpoint.INITIAL);
    source.store.put(new byte[StateStore.MAX_KEY_BYTES], new byte[StateStore.MAX_VALUE_BYTES]);
    cluster.writeCheckpoint(source, 1);
    table =
        source.disk.listFiles().stream()
            .filter(name -> source.disk.openFile(name).getSize() > StateStore.MAX_VALUE_BYTES)
            .map(name -> Digest.parseHex(name.substring(name.lastIndexOf('-') + 1)))
            .findFirst()
            .orElseThrow();
    cluster.changeView(PEER_SLOT, Member.State.JOINING, peerKey);
  }

  @Test
  void refusesKeyOutsideView() {
    Requester stranger = new Requester(cluster.createKey());
    stranger.requestPiece();
    cluster.runFor(SECOND);
    assertThat(stranger.closed).isTrue();
    assertThat(stranger.responseCount).isZero();
  }

  @Test
  void cutsOffKeyThatLeavesView() {
    Requester requester = new Requester(peerKey);
    requester.requestPiece();
    cluster.runUntil(() -> requester.responseCount == 1);
    cluster.changeView(PEER_SLOT, Member.State.DOWN, VerificationKey.NONE);
    requester.requestPiece();
    Requester reconnected = new Requester(peerKey);
    cluster.runFor(SECOND);
    assertThat(requester.responseCount).isOne();
    assertThat(List.of(requester.closed, reconnected.closed)).containsOnly(true);
  }

  @Test
  void holdsRequestsFromLeaseExpiryUntilRenewal() {
    renewLease();
    cluster.runFor(SECOND);
    Requester requester = new Requester(peerKey);
    requester.requestPiece();
    cluster.runFor(SECOND);
    assertThat(requester.responseCount).as("under a lease that is older than the link").isZero();

    renewLease();
    cluster.runFor(Budgets.LEASE_NANOS);
    requester.requestPiece();
    cluster.runFor(SECOND);
    assertThat(requester.responseCount).isOne();

    renewLease();
    cluster.runFor(SECOND);
    assertThat(requester.responseCount).isEqualTo(2);
  }

  @Test
  void limitsTheLeasesThatReconnectionsRequire() {
    Set<Long> requiredTimes = new HashSet<>();
    for (int count = 0; count < 100; count++) {
      renewLease();
      cluster.runFor(SECOND / 100);
      new Requester(peerKey).requestPiece();
      cluster.runFor(SECOND / 100);
      requiredTimes.add(source.shard.getRequiredLeaseStartNanos());
    }
    assertThat(requiredTimes).as("a burst of 4, and 1 a second").hasSizeBetween(5, 6);
  }

  private void renewLease() {
    source.shard.updateLease(new ViewLease(0, cluster.getNowNanos() + Budgets.LEASE_NANOS));
  }

  @Test
  void servesNothingWhileViewIsOlderThanLeasedView() {
    source.shard.updateLease(new ViewLease(Long.MAX_VALUE, Long.MAX_VALUE));
    Requester requester = new Requester(peerKey);
    requester.requestPiece();
    cluster.runFor(SECOND);
    assertThat(requester.responseCount).isZero();
  }

  @Test
  void keepsOneLinkPerSlot() {
    Requester first = new Requester(peerKey);
    first.requestPiece();
    Requester second = new Requester(peerKey);
    second.requestPiece();
    cluster.runFor(SECOND);
    assertThat(List.of(first.closed, second.closed)).containsExactly(true, false);
  }

  @Test
  void forwardedConnectionsReplaceNoWorkingLinkAndAreBounded() {
    Requester working = new Requester(peerKey);
    working.requestPiece();
    cluster.runUntil(() -> working.responseCount == 1);

    List<Requester> forwarded = Stream.generate(() -> new Requester(peerKey)).limit(100).toList();
    working.requestPiece();
    cluster.runFor(SECOND);

    assertThat(working.responseCount).isEqualTo(2);
    assertThat(forwarded).filteredOn(requester -> !requester.closed).hasSize(8);
    cluster.changeView(PEER_SLOT, Member.State.DOWN, VerificationKey.NONE);
    cluster.runFor(SECOND);
    assertThat(forwarded).allMatch(requester -> requester.closed);
  }

  @Test
  void closesLinkOnMalformedRequestOrExceededWindow() {
    Requester malformed = new Requester(peerKey);
    malformed.link.send(new byte[] {PieceRequest.VERSION, 0, 0, 0, 0, 127, -1, -1, -1});
    cluster.runUntil(() -> malformed.closed);
    Requester flooder = new Requester(peerKey);
    for (int index = 0; index < 100; index++) {
      flooder.requestPiece();
    }
    cluster.runUntil(() -> flooder.closed);
    assertThat(flooder.responseCount).isLessThan(10);
  }

  @Test
  void boundsBytesOfOneResponse() {
    Requester requester = new Requester(peerKey);
    requester.requestPiece();
    cluster.runFor(SECOND);

    assertThat(requester.receivedBytes)
        .isEqualTo(PieceResponse.HEADER_BYTES + LsmOptions.DEFAULT.pieceBytes());
  }

  @Test
  void pacesMemberAcrossReconnections() {
    cluster.changeView(PEER_SLOT, Member.State.MEMBER, peerKey);
    long receivedBytes = 0;
    for (long endNanos = cluster.getNowNanos() + SECOND; cluster.getNowNanos() < endNanos; ) {
      Requester requester = new Requester(peerKey);
      requester.requestPiece();
      cluster.runUntil(() -> requester.responseCount == 1);
      receivedBytes += requester.receivedBytes;
    }
    assertThat(receivedBytes).isBetween(15L << 20, 19L << 20);
  }

  private final class Requester implements LinkListener {
    final Link link;
    int responseCount;
    long receivedBytes;
    boolean closed;

    Requester(VerificationKey key) {
      link = cluster.connectAs(key, SOURCE_SLOT, this);
      link.setMaxFrameBytes(PieceResponse.getMaxFrameBytes(LsmOptions.DEFAULT));
      cluster.runFor(MILLISECOND);
    }

    void requestPiece() {
      link.send(new PieceRequest(0, table, 0).encode());
    }

    @Override
    public void onOpen(Link openedLink, long nowNanos) {}

    @Override
    public void onFrame(Link openLink, byte[] frame, long nowNanos) {
      responseCount++;
      receivedBytes += frame.length;
    }

    @Override
    public void onClose(Link closedLink, long nowNanos) {
      closed = true;
    }
  }
}
