package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory after the first step of a rotation of the authority's key. */
class AuthorityRotationTest {
  private static final Inventory INVENTORY = Inventory.createLocal(2, 9000).withClients(0, 2, 2);
  private static final long FIRST_GENERATION = 1000;

  @TempDir Path directory;
  private Deployment deployment;

  @BeforeEach
  void beginRotation() throws IOException {
    deployment = Deployment.create(directory, INVENTORY, null);
    deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    Identity initial = Deployment.readAuthority(directory, deployment.getGroupDescriptor(0));
    Identity successor = Identity.generate();
    Files.writeString(directory.resolve(Deployment.AUTHORITY_FILE), successor.formatPrivateKey());
    changeKeys(keys -> keys.addAuthorityKey(initial, successor.getKey(), FIRST_GENERATION));
  }

  @Test
  void copyRenewsItsAdministratorBundleOnceTheEarlierKeyIsRetired() throws IOException {
    ClientBundle earlier = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    assertThat(ClientList.getHighestGeneration(earlier)).isZero();

    changeKeys(CellKeys::retireEarlierAuthorities);

    ClientBundle renewed = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    assertThat(renewed.privateKey()).isNotEqualTo(earlier.privateKey());
    assertThat(renewed.groups())
        .hasSize(2)
        .allMatch(access -> access.credential().generation() == FIRST_GENERATION)
        .allMatch(access -> access.descriptor().rotatedKeys().acceptsIssuer(access.credential()));
    assertThat(deployment.getClientBundle(Provisioner.ADMINISTRATOR).privateKey())
        .isEqualTo(renewed.privateKey());
  }

  @Test
  void forcedFinishRevokesOnlyTheKeysBeforeTheRotation() throws IOException {
    ClientId outdated = ClientId.ofConsole(0);
    ClientId rotating = ClientId.ofConsole(1);
    ClientBundle outdatedBundle = deployment.getClientBundle(outdated);
    ClientBundle replacedBundle = deployment.getClientBundle(rotating);
    ClientList before = new ClientList(deployment);
    before.rotateBundle(rotating, before.recordRotation(List.of(rotating)));

    revokeOutdatedKeys();
    changeKeys(CellKeys::retireEarlierAuthorities);
    deployment = Deployment.create(directory, INVENTORY, null);

    ClientList clients = new ClientList(deployment);
    assertThat(clients.getGenerations(outdated)).isEmpty();
    assertThat(List.of(outdatedBundle, replacedBundle)).allMatch(clients::isSuperseded);
    assertThat(deployment.getClientBundle(outdated).getGroup(0).credential())
        .isEqualTo(outdatedBundle.getGroup(0).credential());
    assertThat(new Provisioner(deployment).listLatestGroups(outdated)).containsExactly(0, 1);
    assertThat(clients.awaitsFirstUse(deployment.getClientBundle(rotating))).isTrue();
  }

  @Test
  void forcedFinishKeepsAClientThatInitHasAddedAndRevokesAKeyThatItHasSignedAgain()
      throws IOException {
    deployment = Deployment.create(directory, INVENTORY.withClients(1, 2, 2), null);

    assertThat(revokeOutdatedKeys())
        .containsExactly(
            "console-0 is revoked until `gridcast client add`",
            "console-1 is revoked until `gridcast client add`");

    ClientList clients = new ClientList(deployment);
    assertThat(clients.getGenerations(ClientId.ofConsole(0))).isEmpty();
    assertThat(clients.getGeneration(ClientId.ofSubstation(0))).isEqualTo(FIRST_GENERATION);
    assertThat(deployment.hasCurrentBundle(ClientId.ofSubstation(0))).isTrue();
  }

  @Test
  void repeatedForcedFinishRevokesOnlyBundlesOfTheRetiredKey() throws IOException {
    changeKeys(CellKeys::retireEarlierAuthorities);
    // As `init` of release 0.4.0 issued a new client.
    ClientId added = ClientId.ofSubstation(0);
    deployment.getClientRegistry().issueBundle(added, Map.of(deployment.getGroupDescriptor(0), 0L));
    deployment.writeRosters();

    revokeOutdatedKeys();

    assertThat(deployment.hasCurrentBundle(added)).isTrue();
    assertThat(new ClientList(deployment).getGenerations(ClientId.ofConsole(0))).isEmpty();
  }

  @Test
  void initWithdrawsAConsoleThatOnlyItsSupersededInventoryHasAdded(@TempDir Path scratch)
      throws IOException {
    Path copy = scratch.resolve("copy");
    FileTrees.copyTree(directory, copy);
    Inventory lowered = INVENTORY.withClients(0, 1, 2);
    Deployment.create(copy, INVENTORY.withClients(0, 0, 2), null);
    Map<ClientId, RosterEntry> entries =
        Deployment.create(copy, lowered, null).getRosterStore(0).readEntries();
    deployment = Deployment.create(directory, INVENTORY.withClients(0, 3, 2), null);
    for (int group = 0; group < INVENTORY.groupCount(); group++) {
      deployment.addRosterEntries(group, List.of(entries.get(RosterMarkers.getCountId(1))));
    }

    deployment = Deployment.create(directory, lowered, null);

    assertThat(new ClientList(deployment).getGenerations(ClientId.ofConsole(2))).isEmpty();
  }

  private List<String> revokeOutdatedKeys() throws IOException {
    List<String> lines = new ArrayList<>();
    AuthorityRotation.revokeOutdatedKeys(deployment, new ClientList(deployment), lines::add);
    return lines;
  }

  private void changeKeys(UnaryOperator<CellKeys> change) throws IOException {
    CellPlacements placements = new CellPlacements(deployment, 0);
    placements.writePlacement(
        placements.getPlacement().withKeys(change.apply(placements.getPlacement().keys())));
    deployment = Deployment.open(directory);
  }
}
