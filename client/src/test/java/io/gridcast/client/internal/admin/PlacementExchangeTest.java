package io.gridcast.client.internal.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.CoreFixture;
import io.gridcast.client.MemoryLink;
import io.gridcast.client.ScriptedGroup;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slots 0 and 1 are hostile, and answer first. */
class PlacementExchangeTest implements Network {
  private final CoreFixture fixture = new CoreFixture();
  private final Identity authority = fixture.group.wormhole;
  private final Placement initial = fixture.group.placement;
  private final List<Link> links = new ArrayList<>();

  @Test
  void ignoresAPlacementOfAReplacedAuthorityKey() {
    Identity successor = Identity.generate();
    CellKeys keys = CellKeys.INITIAL.addAuthorityKey(authority, successor.getKey(), 1);

    checkFetchedPlacement(initial.withKeys(keys).signVersion(successor, 5));
  }

  @Test
  void ignoresAHigherVersionThatUndoesAnAssignment() {
    checkFetchedPlacement(addGroup(1, 5));
  }

  @Test
  void commitOfAConflictingPlacementDoesNotConfirmAnOffer() {
    Placement offer = addGroup(1, 5);
    PlacementExchange exchange = startExchange(offer);

    sendAnswers(exchange, addGroup(2, 6), 2, 3, 4);
    assertThat(exchange.isComplete()).isFalse();

    sendAnswers(exchange, offer, 2, 3, 4);
    assertThat(exchange.isComplete()).isTrue();
  }

  @Override
  public Link connect(int slot, LinkListener listener) {
    links.add(new MemoryLink(fixture.scheduler, listener, authority.getKey()));
    return links.get(slot);
  }

  @Override
  public void flush() {}

  private void checkFetchedPlacement(Placement expected) {
    PlacementExchange exchange = startExchange(null);

    sendAnswers(exchange, initial.signVersion(authority, expected.version() + 1), 0, 1);
    sendAnswers(exchange, expected, 2);
    assertThat(exchange.isComplete()).isFalse();

    sendAnswers(exchange, expected, 3, 4);
    assertThat(exchange.isComplete()).isTrue();
    assertThat(exchange.findNewest()).isEqualTo(expected);
  }

  private Placement addGroup(int group, long version) {
    int shard = ScriptedGroup.FIRST_SHARD_ID;
    return initial
        .withAssignment(
            new GroupAssignment(group, version, shard, shard, GroupAssignment.Phase.COMPLETE))
        .signVersion(authority, version);
  }

  private PlacementExchange startExchange(Placement offer) {
    PlacementExchange exchange =
        new PlacementExchange(this, fixture.access, new Ed25519Verifier(), offer);
    exchange.poll(0);
    return exchange;
  }

  private void sendAnswers(PlacementExchange exchange, Placement placement, int... slots) {
    for (int slot : slots) {
      exchange.onFrame(
          links.get(slot), new PlacementStatus(placement.version(), placement).encode(), 0);
    }
  }
}
