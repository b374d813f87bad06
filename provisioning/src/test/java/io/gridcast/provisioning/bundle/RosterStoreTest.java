package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RosterStoreTest {
  private static final RosterEntry ADMINISTRATOR_ROTATION =
      new RosterEntry(Provisioner.ADMINISTRATOR, 1, true);

  @TempDir Path directory;
  private Identity authority;
  private RosterStore store;

  @BeforeEach
  void createStore() throws IOException {
    Deployment deployment = Deployment.create(directory, Inventory.createLocal(1, 9000), null);
    authority = Deployment.readAuthority(directory, deployment.getGroupDescriptor(0));
    store = RosterStore.open(deployment.getHostBundle("host-0"), 0);
  }

  @Test
  void keepsAllEntriesUnderTheSuccessorOfTheirSigner() throws IOException {
    List<RosterEntry> entries = createRevocations(600);
    store.addUpdates(signEntries(entries, 0));
    entries.add(0, ADMINISTRATOR_ROTATION);
    List<RosterUpdate> updates = signEntries(entries, 1);

    store.addUpdates(updates);

    assertThat(store.readUpdates())
        .extracting(update -> update.getSignedRequest().digest())
        .containsAll(updates.stream().map(update -> update.getSignedRequest().digest()).toList());
  }

  @Test
  void ordersUpdatesBeforeTheRevocationOfTheirSigner() throws IOException {
    for (RosterEntry entry : createRevocations(40)) {
      store.addUpdates(signEntries(List.of(entry), 0));
    }
    store.addUpdates(signEntries(List.of(ADMINISTRATOR_ROTATION), 1));

    Map<ClientId, RosterEntry> applied = new HashMap<>();
    for (RosterUpdate update : store.readUpdates()) {
      if (!applied.containsKey(Provisioner.ADMINISTRATOR)) {
        update.getEntries().forEach(entry -> entry.mergeInto(applied));
      }
    }

    assertThat(applied.values()).containsAll(createRevocations(40));
  }

  @Test
  void keepsNoUpdateOfARevokedSigner() throws IOException {
    store.addUpdates(signEntries(List.of(ADMINISTRATOR_ROTATION), 1));

    store.addUpdates(signEntries(createRevocations(1), 0));

    assertThat(store.readEntries()).doesNotContainKey(ClientId.ofSubstation(0));
  }

  /** The new bundle was copied over that of an earlier deployment. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void filesOfAnotherDeploymentSuppressNoUpdate(boolean revokesSigner) throws IOException {
    List<RosterUpdate> updates = signEntries(createRevocations(1), 0);
    authority = Identity.generate();
    RosterEntry foreignEntry =
        revokesSigner ? ADMINISTRATOR_ROTATION : new RosterEntry(ClientId.ofSubstation(0), 2, true);
    store.writeUpdate(signEntries(List.of(foreignEntry), 1).get(0));

    store.addUpdates(updates);

    assertThat(store.readUpdates())
        .flatExtracting(RosterUpdate::getEntries)
        .containsAll(createRevocations(1))
        .doesNotContain(foreignEntry);
  }

  private static List<RosterEntry> createRevocations(int count) {
    List<RosterEntry> entries = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      entries.add(new RosterEntry(ClientId.ofSubstation(index), 1, false));
    }
    return entries;
  }

  private List<RosterUpdate> signEntries(List<RosterEntry> entries, long signerGeneration) {
    Identity signer = Identity.generate();
    return RosterUpdate.signEntries(
        entries,
        Credential.issue(
            authority, 0, Provisioner.ADMINISTRATOR, signerGeneration, signer.getKey()),
        signer);
  }
}
