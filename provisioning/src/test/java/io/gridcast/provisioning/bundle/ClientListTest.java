package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.grid.application.ConsoleMarkers;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientListTest {
  private static final Inventory INVENTORY = Inventory.createLocal(3, 9000).withClients(2, 1, 2);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  /** What a clock in the year 2096 gives. */
  private static final long FUTURE_GENERATION = 4_000_000_000_000L;

  @TempDir Path scratch;
  private Path directory;
  private Deployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    directory = scratch.resolve("fleet");
    deployment = Deployment.create(directory, INVENTORY, null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationExceedsARotationWithAHigherClock(boolean isByInit) throws IOException {
    Deployment copy = copyDeployment();
    ClientId substation = ClientId.ofSubstation(0);
    deployment.addRosterEntries(0, List.of(new RosterEntry(substation, FUTURE_GENERATION, true)));
    long generation = new ClientList(deployment).recordRotation(List.of(substation, CONSOLE));
    assertThat(generation).isGreaterThan(FUTURE_GENERATION);
    copyRosters(copy);

    if (isByInit) {
      Deployment.create(copy.getDirectory(), INVENTORY.withClients(2, 0, 2), null);
    } else {
      Provisioner.open(copy).supersedeUnknownBundles(CONSOLE);
    }

    assertThat(new ClientList(copy).getGeneration(CONSOLE)).isGreaterThan(generation);
  }

  @Test
  void revocationExceedsARotatedBundleOfAnEarlierRelease() throws IOException {
    new ClientList(deployment).rotateBundle(CONSOLE, FUTURE_GENERATION);
    ClientBundle stolen = deployment.getClientBundle(CONSOLE);

    Deployment.create(directory, INVENTORY.withClients(2, 0, 2), null);

    assertThat(new ClientList(deployment).isSuperseded(stolen)).isTrue();
  }

  @Test
  void firstUseOfEitherRotatedBundleRevokesTheOldKeyWithoutTheBundle() throws IOException {
    long firstGeneration = rotateConsole();
    long secondGeneration = rotateConsole();
    Files.delete(deployment.getClientRegistry().getBundleFile(CONSOLE));

    for (long generation : List.of(firstGeneration, secondGeneration)) {
      deployment.addRosterEntries(1, List.of(new RosterEntry(CONSOLE, generation, true)));
      deployment.writeRosters();

      assertThat(new ClientList(deployment).getGenerations(CONSOLE))
          .isEqualTo(Map.of(0, generation, 1, generation));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupThatWasAddedAgainRevokesNothing(boolean isRotationPending) throws IOException {
    long generation = rotateConsole();
    deployment.addRosterEntries(0, List.of(new RosterEntry(CONSOLE, generation, true)));
    Deployment.create(directory, INVENTORY.withClients(2, 1, 1), null);
    deployment = Deployment.create(directory, INVENTORY, null);
    if (isRotationPending) {
      rotateConsole();
    }

    deployment.writeRosters();

    Map<Integer, Long> generations = new ClientList(deployment).getGenerations(CONSOLE);
    assertThat(generations.get(0)).isEqualTo(generation);
    assertThat(generations.get(1)).isGreaterThan(generation);
  }

  @Test
  void initAddsAGroupToARotatedBundleAndRevokesNothing() throws IOException {
    long generation = rotateConsole();

    deployment = Deployment.create(directory, INVENTORY.withClients(2, 1, 3), null);

    assertThat(deployment.getClientBundle(CONSOLE).groups())
        .extracting(access -> access.credential().generation())
        .containsExactly(generation, generation, generation);
    assertThat(new ClientList(deployment).getGenerations(CONSOLE)).isEqualTo(Map.of(0, 0L, 1, 0L));
  }

  @Test
  void copyLearnsOfAReadOnlyConsoleOfAnEarlierRelease() throws IOException {
    Deployment copy = copyDeployment();
    Provisioner.open(deployment).supersedeUnknownBundles(CONSOLE);
    deployment.getClientRegistry().setReadOnly(CONSOLE, true);
    deployment.issueClientBundle(CONSOLE, List.of(1));
    deployment.writeRosters();
    copyRosters(copy);

    ClientList clients = new ClientList(copy);
    clients.rotateBundle(CONSOLE, clients.recordRotation(List.of(CONSOLE)));

    assertThat(copy.getClientBundle(CONSOLE).groups())
        .extracting(GroupAccess::credential)
        .singleElement()
        .matches(credential -> credential.isReadOnly());
  }

  @Test
  void rotationSyncsTheDirectoryOfTheBundle() throws IOException {
    Path recordingFile = scratch.resolve("recording.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      rotateConsole();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .contains(deployment.getDirectory().resolve("clients").toString());
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.2,9000,address=127.0.0.2", "127.0.0.1,9900,base_port=9900"})
  void initKeepsAnAddressThatAnotherCopyHasChanged(
      String address, int basePort, String expectedSetting) throws IOException {
    CellPlacements placements = new CellPlacements(deployment, 0);
    List<InetSocketAddress> hosts = new ArrayList<>(placements.getPlacement().hosts());
    hosts.set(0, InetSocketAddress.createUnresolved(address, basePort));
    Identity authority = Deployment.readAuthority(directory, deployment.getGroupDescriptor(0));
    PlacementFile.writePlacement(
        Deployment.getCellDirectory(directory, 0),
        placements.getPlacement().withHosts(hosts).signVersion(authority, 2));

    assertThatThrownBy(() -> Deployment.create(directory, INVENTORY, null))
        .hasMessageContaining("host=host-0 " + expectedSetting);
  }

  @Test
  void initInAnOlderCopyRemovesAConsoleThatAnotherCopyHasAdded() throws IOException {
    Deployment copy = copyDeployment();
    Inventory raised = INVENTORY.withClients(2, 3, 2);
    Inventory lowered = INVENTORY.withClients(2, 2, 2);
    deployment = Deployment.create(directory, raised, null);
    copyRosters(copy);

    for (Inventory outdated : List.of(INVENTORY, lowered)) {
      assertThatThrownBy(() -> Deployment.create(copy.getDirectory(), outdated, null))
          .hasMessageContaining("has applied consoles=3");
    }
    Deployment.create(copy.getDirectory(), raised, null);
    Deployment.create(copy.getDirectory(), lowered, null);

    assertThat(new ClientList(copy).getGenerations(ClientId.ofConsole(1))).isNotEmpty();
    assertThat(new ClientList(copy).getGenerations(ClientId.ofConsole(2))).isEmpty();
  }

  @Test
  void initInAnOlderCopyKeepsAConsoleThatWasRemovedAndAddedAgain() throws IOException {
    Deployment copy = copyDeployment();
    Inventory lowered = INVENTORY.withClients(2, 0, 2);
    deployment = Deployment.create(directory, lowered, null);
    deployment.issueClientBundle(CONSOLE, List.of(0));
    copyRosters(copy);

    Deployment.create(copy.getDirectory(), lowered, null);

    assertThat(new ClientList(copy).getGenerations(CONSOLE)).containsOnlyKeys(0);
  }

  @Test
  void initWithdrawsWhatOnlyItsOwnSupersededInventoryGave() throws IOException {
    Deployment copy = copyDeployment();
    Inventory lowered = INVENTORY.withClients(2, 1, 1);
    Deployment.create(directory, INVENTORY.withClients(2, 0, 2), null);
    Deployment.create(directory, INVENTORY.withClients(2, 0, 3), null);
    deployment = Deployment.create(directory, lowered, null);
    copy = Deployment.create(copy.getDirectory(), INVENTORY.withClients(2, 3, 2), null);
    ClientId rotated = ClientId.ofConsole(2);
    for (int group : copy.getInventory().getClientGroups(rotated)) {
      copy.addRosterEntries(group, List.of(new RosterEntry(rotated, 5, true)));
    }
    for (int group = 0; group < INVENTORY.groupCount(); group++) {
      Map<ClientId, RosterEntry> entries = deployment.getRosterStore(group).readEntries();
      copy.addRosterEntries(
          group,
          List.of(
              entries.get(RosterMarkers.getCountId(1)), entries.get(RosterMarkers.getCountId(2))));
    }
    List<String> lines = new ArrayList<>();

    Deployment.create(copy.getDirectory(), lowered, null, lines::add);

    ClientList clients = new ClientList(copy);
    assertThat(clients.getGenerations(CONSOLE)).containsOnlyKeys(lowered.getClientGroups(CONSOLE));
    assertThat(clients.getGenerations(ClientId.ofConsole(1))).isEmpty();
    assertThat(lines).anyMatch(line -> line.startsWith("console-2 stays valid"));
  }

  @Test
  void rotationStartRisesOnlyAfterAReplacement() throws IOException {
    ClientId startId = ConsoleMarkers.getRotationStartId(CONSOLE, 1);
    deployment.addRosterEntries(0, List.of(new RosterEntry(CONSOLE, rotateConsole(), true)));
    deployment.writeRosters();
    long generation = rotateConsole();
    assertThat(deployment.getRosterStore(0).readEntries().get(startId).generation()).isEqualTo(1);

    deployment.addRosterEntries(0, List.of(new RosterEntry(CONSOLE, generation + 1, true)));
    rotateConsole();

    assertThat(deployment.getRosterStore(0).readEntries().get(startId).generation())
        .isEqualTo(generation + 2);
  }

  @Test
  void rotationStartsAtEachGroupsOwnGeneration() throws IOException {
    Deployment.create(directory, INVENTORY.withClients(2, 1, 1), null);
    deployment = Deployment.create(directory, INVENTORY, null);
    Map<Integer, Long> oldGenerations = new ClientList(deployment).getGenerations(CONSOLE);
    assertThat(oldGenerations.get(1)).isGreaterThan(oldGenerations.get(0));

    long generation = rotateConsole();

    for (int group : List.of(0, 1)) {
      assertThat(findRotationStart(group, generation)).isEqualTo(oldGenerations.get(group) + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentRotationDoesNotSpanARevocation(boolean isByInit) throws IOException {
    Deployment copy = copyDeployment();
    deployment.addRosterEntries(
        0, List.of(new RosterEntry(RosterMarkers.ISSUED_GENERATION, FUTURE_GENERATION, true)));
    long generation = rotateConsole();
    if (isByInit) {
      Deployment.create(copy.getDirectory(), INVENTORY.withClients(2, 0, 2), null);
    } else {
      Provisioner.open(copy).supersedeUnknownBundles(CONSOLE);
    }
    long revokedGeneration = new ClientList(copy).getGeneration(CONSOLE);

    deployment.addRosterEntries(0, List.copyOf(copy.getRosterStore(0).readEntries().values()));

    assertThat(findRotationStart(0, revokedGeneration)).isZero();
    assertThat(findRotationStart(0, generation)).isEqualTo(revokedGeneration + 1);
  }

  @Test
  void concurrentRotationOfAHighConsoleDoesNotSpanARevocation() throws IOException {
    ClientId console = ClientId.ofConsole(ConsoleMarkers.CONSOLE_INDEX_LIMIT);
    deployment.issueClientBundle(console, List.of(0, 1));
    deployment.writeRosters();
    Deployment copy = copyDeployment();
    deployment.addRosterEntries(
        0, List.of(new RosterEntry(RosterMarkers.ISSUED_GENERATION, FUTURE_GENERATION, true)));
    long generation = rotateConsole(console);
    Provisioner.open(copy).supersedeUnknownBundles(console);
    long revokedGeneration = new ClientList(copy).getGeneration(console);

    deployment.addRosterEntries(0, List.copyOf(copy.getRosterStore(0).readEntries().values()));

    long start = findRotationStart(console, 0, generation);
    assertThat(start == 0 || start > revokedGeneration)
        .as("start=%d excludes revokedGeneration=%d", start, revokedGeneration)
        .isTrue();
  }

  private long findRotationStart(int group, long generation) throws IOException {
    return findRotationStart(CONSOLE, group, generation);
  }

  /** Returns what the grid application of {@code group} reads for {@code console}. */
  private long findRotationStart(ClientId console, int group, long generation) throws IOException {
    Map<ClientId, RosterEntry> roster = deployment.getRosterStore(group).readEntries();
    return ConsoleMarkers.findRotationStart(
        console, generation, id -> roster.containsKey(id) ? roster.get(id).generation() : 0);
  }

  @Test
  void initCallsOnlyARevokedClientRevoked() throws IOException {
    ClientId replaced = ClientId.ofSubstation(0);
    ClientId revoked = ClientId.ofSubstation(1);
    deployment.addRosterEntries(0, List.of(new RosterEntry(replaced, FUTURE_GENERATION, true)));
    deployment.addRosterEntries(1, List.of(new RosterEntry(revoked, FUTURE_GENERATION, false)));
    List<String> notes = new ArrayList<>();

    Deployment.create(directory, INVENTORY, null, notes::add);

    assertThat(notes)
        .containsExactlyInAnyOrder(
            "substation-0 is active with a newer bundle, which this directory lacks and cannot update",
            "substation-1 stays revoked until `gridcast client add`");
  }

  @Test
  void strayFilesWithTheSuffixAreNoBundles() throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    int bundleCount = registry.listBundles().size();
    Path bundle = registry.getBundleFile(CONSOLE);
    Files.write(bundle.resolveSibling("._console-0.bundle"), new byte[] {0, 5, 22, 7});
    Files.copy(bundle, bundle.resolveSibling("console-0.old.bundle"));

    assertThat(registry.listBundles()).hasSize(bundleCount);
  }

  @Test
  void restoreOfAllCellsGroupsRetiresTheMarkerOfALostCell() throws IOException {
    deployment.addRosterEntries(0, List.of(RosterMarkers.createCellMarker(1)));
    List<RosterEntry> roster = List.copyOf(deployment.getRosterStore(0).readEntries().values());
    assertThat(RosterMarkers.listCellRetirements(roster, cell -> cell < 2)).isEmpty();

    deployment.addRosterEntries(1, RosterMarkers.listCellRetirements(roster, cell -> cell < 1));
    assertThat(new ClientList(deployment).listOccupiedCells()).containsExactly(0);

    deployment.addRosterEntries(2, List.of(new ClientList(deployment).createCellMarker(1)));
    assertThat(new ClientList(deployment).listOccupiedCells()).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {500_000_000, 2_000_000_000})
  void rotationOfAnotherConsoleDoesNotKeepTheOldKeyValid(int index) throws IOException {
    ClientId other = ClientId.ofConsole(index);
    deployment.issueClientBundle(other, List.of(0, 1));
    long generation = rotateConsole(CONSOLE);
    Provisioner.open(deployment).supersedeUnknownBundles(other);
    deployment.issueClientBundle(other, List.of(0, 1));
    long otherGeneration = rotateConsole(other);
    for (ClientId console : List.of(CONSOLE, other)) {
      Files.delete(deployment.getClientRegistry().getBundleFile(console));
    }
    deployment.addRosterEntries(
        1,
        List.of(
            new RosterEntry(CONSOLE, generation, true),
            new RosterEntry(other, otherGeneration, true)));

    deployment.writeRosters();

    assertThat(new ClientList(deployment).getGeneration(CONSOLE)).isEqualTo(generation);
    assertThat(new ClientList(deployment).getGeneration(other)).isEqualTo(otherGeneration);
  }

  @ParameterizedTest
  @CsvSource({"0,500000000", "500000000,0", "500000000,1000000000"})
  void rotationOfAnotherConsoleRevokesNothing(int index, int rotatedIndex) throws IOException {
    ClientId console = ClientId.ofConsole(index);
    ClientId rotated = ClientId.ofConsole(rotatedIndex);
    deployment.issueClientBundle(console, List.of(0, 1));
    deployment.issueClientBundle(rotated, List.of(0, 1));
    // As after a withdrawal of group 1 and its addition.
    deployment.addRosterEntries(1, List.of(new RosterEntry(console, 5, true)));

    rotateConsole(rotated);
    deployment.writeRosters();

    assertThat(new ClientList(deployment).getGenerations(console)).isEqualTo(Map.of(0, 0L, 1, 5L));
  }

  private long rotateConsole() throws IOException {
    return rotateConsole(CONSOLE);
  }

  private long rotateConsole(ClientId console) throws IOException {
    ClientList clients = new ClientList(deployment);
    long generation = clients.recordRotation(List.of(console));
    clients.rotateBundle(console, generation);
    return generation;
  }

  private Deployment copyDeployment() throws IOException {
    FileTrees.copyTree(directory, scratch.resolve("copy"));
    return Deployment.open(scratch.resolve("copy"));
  }

  /** Does what an announcement to the groups and a fetch from them do. */
  private void copyRosters(Deployment copy) throws IOException {
    for (int group = 0; group < INVENTORY.groupCount(); group++) {
      copy.addRosterEntries(
          group, List.copyOf(deployment.getRosterStore(group).readEntries().values()));
    }
  }
}
