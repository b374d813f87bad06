package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a client finds its group's shard. */
class PlacementTest {
  private final CoreFixture fixture = new CoreFixture();
  private final ScriptedGroup group = fixture.group;
  private final List<InetSocketAddress> hosts = fixture.access.descriptor().addresses();

  @Test
  void placementAndOriginCostNoRoundTrip() {
    // The handshake, a lease request, the signature and the grant.
    fixture.runFor(3 * MemoryLink.DELAY_NANOS + MILLI);

    assertThat(fixture.getStatus().isReady()).isTrue();
  }

  @Test
  void keepsThePortOfItsBundleAndFollowsAReplacedHost() {
    group.issuePlacement(hosts, 20, 0);
    fixture.runFor(SECOND);
    assertThat(fixture.addresses).startsWith(hosts.toArray(InetSocketAddress[]::new));

    List<InetSocketAddress> newHosts = new ArrayList<>(hosts);
    newHosts.set(2, InetSocketAddress.createUnresolved("replacement", 100));
    group.issuePlacement(newHosts, 20, 0);
    fixture.getReplica(0).disconnect();
    fixture.runFor(SECOND);

    assertThat(fixture.addresses)
        .startsWith(
            hosts.get(0), hosts.get(1), InetSocketAddress.createUnresolved("replacement", 120));
    assertThat(fixture.getReplica(1).connectionCount).isEqualTo(1);
    assertThat(fixture.getReplica(2).connectionCount).isEqualTo(2);
    assertThat(fixture.getReplica(2).receivedFrames)
        .contains(new ClientFrame.Hello(group.credential, group.placement.version()));
  }

  @Test
  void ignoresPlacementsThatAreForgedOlderOrOfAnotherCell() {
    group.issuePlacement(hosts, 0);
    fixture.runFor(SECOND);
    List<Placement.Shard> moved = List.of(new Placement.Shard(9, List.of(0), List.of(50)));
    List<Placement.Shard> foreign = List.of(new Placement.Shard(9, List.of(1), List.of(50)));
    List<Placement> placements =
        List.of(
            Placement.issue(group.clientIdentity, 9, hosts, moved),
            Placement.issue(group.wormhole, 1, hosts, moved),
            Placement.issue(group.wormhole, 9, hosts, foreign));

    for (int slot = 0; slot < placements.size(); slot++) {
      fixture.getReplica(slot).disconnect();
      fixture.runFor(SECOND);
      fixture.getReplica(slot).injectFrame(new ReplicaFrame.PlacementUpdate(placements.get(slot)));
    }

    assertThat(fixture.submitSpaced(1, SECOND).get(0).result).isNotNull();
    assertThat(fixture.addresses).startsWith(hosts.get(0));
    group.enterShard(4, group.logIndex, 0);
    fixture.runFor(SECOND);
    assertThat(fixture.submitSpaced(1, SECOND).get(0).result).isNotNull();
  }

  @Test
  void getsNoLeaseFromAReplacedWormholeKeyAndKeepsItsLinks() {
    fixture.runFor(SECOND);
    Identity replacement = Identity.generate();
    sendKeys(
        0,
        group.wormhole,
        5,
        CellKeys.INITIAL.replaceWormholeKeys(Collections.nCopies(7, replacement.getKey())));

    fixture.runFor(11 * SECOND);
    assertThat(fixture.getStatus().leased()).isFalse();

    group.viewSigner = replacement;
    fixture.runFor(3 * SECOND);
    assertThat(fixture.getStatus().isReady()).isTrue();
    assertThat(fixture.getReplica(0).connectionCount).isEqualTo(1);
  }

  @Test
  void refusesEveryPlacementOfAReplacedAuthorityKey() {
    fixture.runFor(SECOND);
    Identity successor = Identity.generate();
    Identity forger = Identity.generate();
    List<VerificationKey> forgedKeys = Collections.nCopies(7, forger.getKey());
    CellKeys rotated = CellKeys.INITIAL.addAuthorityKey(group.wormhole, successor.getKey(), 1);
    sendKeys(0, successor, 5, rotated);

    CellKeys forged =
        CellKeys.INITIAL.replaceWormholeKeys(forgedKeys).replaceWormholeKeys(forgedKeys);
    sendKeys(1, group.wormhole, 6, forged);
    sendKeys(2, group.wormhole, 7, rotated.replaceWormholeKeys(forgedKeys));
    sendKeys(3, forger, 8, forged.addAuthorityKey(group.wormhole, forger.getKey(), 1));
    fixture.runFor(20 * SECOND);
    assertThat(fixture.getStatus().isReady()).isTrue();

    sendKeys(4, successor, 6, rotated.replaceWormholeKeys(forgedKeys));
    fixture.runFor(11 * SECOND);
    assertThat(fixture.getStatus().leased()).as("after the same change by the successor").isFalse();
  }

  private void sendKeys(int slot, Identity authority, long version, CellKeys keys) {
    fixture
        .getReplica(slot)
        .injectFrame(
            new ReplicaFrame.PlacementUpdate(
                Placement.issue(
                    authority, version, group.placement.hosts(), group.placement.shards(), keys)));
  }

  @Test
  void refusesCertificatesOfAnotherShard() {
    group.shardId = group.credential.group();

    fixture.runFor(3 * SECOND);

    assertThat(fixture.getStatus().leased()).isFalse();
  }
}
