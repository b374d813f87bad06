package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaFrame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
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
  void refusesCertificatesOfAnotherShard() {
    group.shardId = group.credential.group();

    fixture.runFor(3 * SECOND);

    assertThat(fixture.getStatus().leased()).isFalse();
  }
}
