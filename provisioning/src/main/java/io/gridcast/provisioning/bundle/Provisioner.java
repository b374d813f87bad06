package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.admin.RosterCalls;
import io.gridcast.grid.application.SubstationMarkers;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Adds and revokes clients, both in the administrator's directory and in the running groups. */
public final class Provisioner {
  public static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);

  /** It is always read-only, and has all groups. */
  public static final ClientId BACKUP_CLIENT = new ClientId(Role.ADMINISTRATOR, 1);

  /** A roster update is never too late, and on a slow link the default expiry would pass. */
  private static final SendOptions OPTIONS =
      SendOptions.DEFAULT.withExpiry(SendOptions.DEFAULT.timeout());

  private final Deployment deployment;
  private final FetchedPlacements placements;

  /** Why each group failed. An instance serves one command, which waits for a group only once. */
  private final Map<Integer, String> failureCauses = new TreeMap<>();

  /** Each group's last answer. */
  private final Map<Integer, List<RosterEntry>> fetchedRosters = new TreeMap<>();

  private interface GroupCall<T> {
    CompletableFuture<T> startCall(int group, GroupClient groupClient) throws IOException;
  }

  private interface AnswerHandler<T> {
    void handleAnswer(int group, T answer) throws IOException;
  }

  Provisioner(Deployment deployment) {
    this(new FetchedPlacements(deployment, Map.of(), Map.of()));
  }

  private Provisioner(FetchedPlacements placements) {
    this.deployment = placements.deployment();
    this.placements = placements;
  }

  /** Trusts the placements in the directory. A command that is online uses {@link #connect}. */
  public static Provisioner open(Deployment deployment) throws IOException {
    deployment.writeRosters(); // The directory may be that of an earlier release.
    return new Provisioner(deployment);
  }

  /**
   * Fetches the placements of all cells, since {@code stored} may be an old copy, and sends those
   * that an interrupted command has left. A cell that does not answer fails the later calls that
   * depend on it, after they have done what they can.
   *
   * @throws ConfigurationException if the directory precedes a new authority key
   */
  public static Provisioner connect(Deployment stored) throws IOException {
    FetchedPlacements placements = FetchedPlacements.fetchPlacements(stored);
    placements.deployment().writeRosters();
    Provisioner provisioner = new Provisioner(placements);
    for (int cell : placements.listUnsentCells()) {
      try {
        if (placements.hasUnsentAdditions(cell)) {
          provisioner.checkAllCells(); // Another cell may have got the same numbers since.
        }
        placements.checkKeysArePublished(cell);
        placements.sendPlacement(cell);
      } catch (IOException e) {
        placements.recordFailure(cell, e);
      }
    }
    return provisioner;
  }

  /** Returns the deployment with the fetched placements. */
  public Deployment getDeployment() {
    return deployment;
  }

  /** Throws unless the directory has all cells, and each has the directory's placement. */
  void checkAllCells() throws IOException {
    Inventory inventory = deployment.getInventory();
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      placements.checkAnswer(cell);
      placements.checkKeysArePublished(cell);
    }
    fetchRosters(
        List.of(RosterMarkers.selectServingGroup(listGroups(), inventory.placements().values())));
    placements.checkCoverage();
  }

  /**
   * Fetches the rosters of the cells that have answered, for a command that also works while cells
   * are down, and gives {@code log} the cause of a failure.
   *
   * @throws IOException if the directory lacks a cell
   */
  public void fetchAvailableRosters(Consumer<String> log) throws IOException {
    Inventory inventory = deployment.getInventory();
    try {
      fetchRosters(
          listGroups().stream()
              .filter(group -> !placements.failureCauses().containsKey(inventory.getCell(group)))
              .toList());
      placements.checkCoverage();
    } catch (IOException e) {
      placements.checkCellCount();
      log.accept(String.valueOf(e.getMessage()));
    }
  }

  /** Tells all groups that {@code cell} gets groups, so that a copy without it is refused. */
  public void announceCell(int cell) throws IOException {
    List<RosterEntry> markers = List.of(new ClientList(deployment).createCellMarker(cell));
    for (int group : listGroups()) {
      deployment.addRosterEntries(group, markers);
    }
    sendRosters(listGroups(), List.of());
  }

  /** Tells {@code group} whether to refuse {@code substation} as unknown while it is revoked. */
  public void announceReassignment(ClientId substation, int group, boolean isReassigned)
      throws IOException {
    if (substation.index() >= SubstationMarkers.SUBSTATION_INDEX_LIMIT) {
      throw new ConfigurationException(
          "%s was added to group=%s, and only a substation with a number below %s can change that"
              .formatted(substation, group, SubstationMarkers.SUBSTATION_INDEX_LIMIT));
    }
    ClientId id = SubstationMarkers.getReassignmentId(substation);
    long generation = new ClientList(deployment).getRosterGeneration(id) + 1;
    deployment.addRosterEntries(group, List.of(new RosterEntry(id, generation, isReassigned)));
    announceRosters(Set.of(group));
  }

  /** Returns the groups in which {@code client} has a valid credential. */
  public Set<Integer> listProvisionedGroups(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = findEntries(client);
    entries.values().removeIf(entry -> !entry.isProvisioned());
    return entries.keySet();
  }

  /** Returns the groups that {@code client} has, and those that its next bundle is owed. */
  public Set<Integer> listLatestGroups(ClientId client) throws IOException {
    if (client.equals(BACKUP_CLIENT)) {
      return new TreeSet<>(listGroups());
    }
    Set<Integer> groups = new TreeSet<>(listProvisionedGroups(client));
    Optional<PendingRevocation> withdrawal =
        PendingRevocation.findPendingRevocation(deployment, client);
    if (withdrawal.isPresent()) {
      groups.addAll(withdrawal.get().groups());
    } else if (groups.isEmpty()) { // An earlier release, or `init`, has revoked it.
      deployment
          .getClientRegistry()
          .findBundle(client)
          .ifPresent(bundle -> bundle.groups().forEach(access -> groups.add(access.getGroup())));
    }
    // A substation may have been assigned another group since.
    groups.retainAll(deployment.getInventory().listPossibleGroups(client));
    return groups;
  }

  /**
   * Returns the groups of the inventory's rule, for a {@code client} without recorded groups.
   *
   * @throws ConfigurationException if an earlier bundle of {@code client} may have had other groups
   */
  public List<Integer> listDefaultGroups(ClientId client) throws IOException {
    if (deployment.getClientRegistry().getMinimumGeneration(client) > 0
        && deployment.getInventory().listPossibleGroups(client).size() > 1) {
      throw new ConfigurationException(
          "the earlier groups of " + client + " are unknown; specify them with --groups");
    }
    return deployment.getInventory().getClientGroups(client);
  }

  /** Returns whether a revocation of {@code client} has begun, and not all groups confirmed it. */
  public boolean isRevocationPending(ClientId client) {
    return PendingRevocation.findPendingRevocation(deployment, client)
        .filter(PendingRevocation::isPending)
        .isPresent();
  }

  /**
   * Copies the rosters of all groups that {@code client} can have into this directory, which may be
   * a backup.
   *
   * @throws IOException if a group did not answer in time, or the client may have unknown groups;
   *     the others' entries are kept
   */
  public void fetchEntries(ClientId client) throws IOException {
    List<Integer> groups = deployment.getInventory().listPossibleGroups(client);
    fetchRosters(groups);
    if (client.role() == Role.SUBSTATION && findEntries(client).containsKey(groups.get(0))) {
      // It cannot change its group, so the other cells do not matter.
      placements.checkAnswer(deployment.getInventory().getCell(groups.get(0)));
    } else {
      placements.checkCoverage();
    }
    PendingRevocation.endSupersededRevocations(deployment, fetchedRosters);
  }

  /** Copies the rosters of {@code groups} into this directory. */
  public void fetchRosters(Collection<Integer> groups) throws IOException {
    callGroups(
        groups,
        (group, groupClient) -> groupClient.listRosterEntries(OPTIONS),
        (group, entries) -> {
          deployment.addRosterEntries(group, entries);
          fetchedRosters.put(group, entries);
        });
  }

  /**
   * Makes the rosters of this directory and of all groups equal. The hosts thereby get, signed, the
   * revocations that a rotated bundle's first use has caused.
   */
  public void synchronizeRosters() throws IOException {
    fetchRosters(listGroups());
    deployment.writeRosters();
    sendRosters(listGroups(), List.of());
    placements.checkCoverage();
    PendingRevocation.endSupersededRevocations(deployment, fetchedRosters);
  }

  /**
   * Issues each of {@code clients} a bundle with a new key. The groups learn its generation first,
   * so that any copy of the directory can revoke it. Fetch the clients' entries before.
   */
  public void rotateClients(List<ClientId> clients) throws IOException {
    deployment.checkNoInterruptedRotation();
    deployment.writeRosters(); // Completes the earlier rotations that a group has seen.
    ClientList list = new ClientList(deployment);
    long generation = list.recordRotation(clients);
    Set<Integer> groups = new TreeSet<>();
    clients.forEach(client -> groups.addAll(list.listMarkedGroups(client)));
    announceRosters(groups);
    // A revocation that commits after this fetch finds the generation, in `revokeClient`.
    fetchRosters(groups);
    ClientList fetched = new ClientList(deployment);
    for (ClientId client : clients) {
      if (fetched.getRosterGeneration(client) != list.getRosterGeneration(client)) {
        throw new IOException(
            "no bundle was issued, since the generation of %s has changed meanwhile; repeat the command"
                .formatted(client));
      }
    }
    for (ClientId client : clients) {
      list.rotateBundle(client, generation);
    }
  }

  /**
   * Records whether the key that replaces the revoked one of {@code client} is read-only, in the
   * directory and in its rosters of {@code groups}.
   */
  public void recordReadOnly(ClientId client, boolean isReadOnly, Collection<Integer> groups)
      throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    if (RosterMarkers.canBeReadOnly(client)) {
      RosterEntry marker =
          new RosterEntry(
              RosterMarkers.getReadOnlyId(client),
              registry.getMinimumGeneration(client),
              isReadOnly);
      for (int group : groups) {
        deployment.addRosterEntries(group, List.of(marker));
      }
    }
    registry.setReadOnly(client, isReadOnly);
  }

  /**
   * Revokes every credential that {@code client} was issued, and returns its groups.
   *
   * @throws IOException if a group did not confirm; repeating the call is safe
   */
  public Set<Integer> revokeClient(ClientId client) throws IOException {
    Set<Integer> groups = revokeCredentials(client);
    new PendingRevocation(List.copyOf(groups), false).writeFile(deployment, client);
    return groups;
  }

  /**
   * Like {@link #revokeClient}, but the revocation stays pending until the client's next bundle, so
   * that the repeat of an interrupted replacement keeps all groups.
   */
  public Set<Integer> revokeCredentials(ClientId client) throws IOException {
    try {
      try {
        fetchEntries(client);
      } catch (IOException e) {
        // One group's outage must not keep a stolen bundle valid in the others.
        if (!findEntries(client).isEmpty()) {
          sendRevocation(client);
        }
        throw e;
      }
      sendRevocation(client);
      fetchEntries(client);
      if (!listProvisionedGroups(client).isEmpty()) {
        throw new IOException("another administrator has added it again");
      } else if (new ClientList(deployment).getRosterGeneration(RosterMarkers.ISSUED_GENERATION)
          >= deployment.getClientRegistry().getMinimumGeneration(client)) {
        throw new IOException("another administrator has rotated a client meanwhile");
      }
    } catch (IOException e) {
      throw new IOException(
          "the bundle of "
              + client
              + " may still be valid, so repeat the command: "
              + e.getMessage(),
          e);
    }
    return listLatestGroups(client);
  }

  /**
   * Revokes, in this directory, whatever another copy may have issued to {@code client}, and
   * returns the groups that have to be told.
   */
  public List<Integer> supersedeUnknownBundles(ClientId client) throws IOException {
    List<Integer> groups = deployment.getInventory().listPossibleGroups(client);
    long generation = getNextGeneration(client);
    recordRevocation(new RosterEntry(client, generation, false), groups);
    return groups;
  }

  /**
   * Sends {@code groups} their rosters, and throws if they then have a generation of {@code client}
   * above {@code generation}. Of two concurrent commands, at least one so sees the other's entries.
   */
  public void announceGeneration(ClientId client, long generation, Set<Integer> groups)
      throws IOException {
    announceRosters(groups);
    fetchRosters(groups);
    if (new ClientList(deployment).getRosterGeneration(client) > generation) {
      throw new IOException(
          "another administrator has changed %s at the same time, so this command has issued no valid bundle"
              .formatted(client));
    }
  }

  /**
   * Revokes a new {@code substation} in its default group if it has been assigned another one. Both
   * of two concurrent commands call this after their last change, so at least one sees both.
   *
   * @param log gets a line if a bundle is revoked
   * @throws IOException if the bundle that this command has announced is for the wrong group
   */
  public void confirmSubstationGroup(ClientId substation, Consumer<String> log) throws IOException {
    Provisioner current = new Provisioner(FetchedPlacements.fetchPlacements(deployment));
    Inventory inventory = current.deployment.getInventory();
    List<Integer> groups = inventory.getClientGroups(substation);
    int defaultGroup = substation.index() % inventory.initialGroupCount();
    if (groups.contains(defaultGroup)) {
      current.placements.checkCoverage();
      return;
    }
    current.fetchRosters(List.of(defaultGroup));
    Map<ClientId, RosterEntry> roster =
        current.deployment.getRosterStore(defaultGroup).readEntries();
    RosterEntry entry = roster.get(substation);
    // Without the marker, the default group would confirm tags for the revoked substation.
    if (entry != null && substation.index() < SubstationMarkers.SUBSTATION_INDEX_LIMIT) {
      RosterEntry marker = roster.get(SubstationMarkers.getReassignmentId(substation));
      if (marker == null || !marker.isProvisioned()) {
        current.announceReassignment(substation, defaultGroup, /* isReassigned= */ true);
      }
    }
    if (entry != null && entry.isProvisioned()) {
      current.deployment.addRosterEntries(
          defaultGroup, List.of(new RosterEntry(substation, entry.generation() + 1, false)));
      current.announceRosters(Set.of(defaultGroup));
      log.accept(
          ("the bundle of %s for group=%s is revoked, since the substation was assigned to groups=%s at the same"
                  + " time; set its tags again, if it had any")
              .formatted(substation, defaultGroup, groups));
    }
    if (!groups.equals(deployment.getInventory().getClientGroups(substation))) {
      throw new IOException(
          "another administrator has assigned %s to groups=%s at the same time, so this command has issued no valid bundle"
              .formatted(substation, groups));
    }
  }

  /** Claims {@code addedGroups}, and returns those that another command has claimed before. */
  public Set<Integer> claimGroups(Set<Integer> addedGroups) throws IOException {
    Set<Integer> foreignGroups = new TreeSet<>();
    callGroups(
        addedGroups,
        (group, groupClient) ->
            RosterCalls.exchangeEntry(groupClient, RosterMarkers.ADDITION_CLAIM, OPTIONS),
        (group, previous) -> previous.ifPresent(entry -> foreignGroups.add(group)));
    return foreignGroups;
  }

  /**
   * Sends each of {@code groups} its roster.
   *
   * @throws IOException if one did not confirm
   */
  public void announceRosters(Set<Integer> groups) throws IOException {
    sendRosters(groups, List.of());
  }

  private List<Integer> listGroups() {
    return deployment.getInventory().listPossibleGroups(ADMINISTRATOR);
  }

  private long getNextGeneration(ClientId client) throws IOException {
    return new ClientList(deployment).getNextGeneration(List.of(client));
  }

  /** Returns the client's entry for each group. Unlike its bundle, these are never given away. */
  private Map<Integer, RosterEntry> findEntries(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = new TreeMap<>();
    for (int group : deployment.getInventory().listPossibleGroups(client)) {
      RosterEntry entry = deployment.getRosterStore(group).readEntries().get(client);
      if (entry != null) {
        entries.put(group, entry);
      }
    }
    return entries;
  }

  private void sendRevocation(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = findEntries(client);
    if (entries.isEmpty()) {
      throw new ConfigurationException(
          client
              + " has no bundle to revoke; if another copy of the directory has issued one offline, `gridcast client add` supersedes it");
    }
    RosterEntry revocation = new RosterEntry(client, getNextGeneration(client), false);
    new PendingRevocation(List.copyOf(listLatestGroups(client)), true, revocation.generation())
        .writeFile(deployment, client);
    // A group without an entry would still accept a credential that was issued offline.
    List<Integer> groups = deployment.getInventory().listPossibleGroups(client);
    sendRosters(groups, RosterMarkers.listRevocationEntries(revocation));
    recordRevocation(revocation, groups);
  }

  private void recordRevocation(RosterEntry revocation, List<Integer> groups) throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    registry.recordRevocation(
        revocation.client(),
        revocation.generation(),
        registry.listRevokedGroups(revocation.client()));
    for (int group : groups) {
      deployment.addRosterEntries(group, RosterMarkers.listRevocationEntries(revocation));
    }
  }

  /** Sends whole rosters, so that a group also learns what it missed earlier. */
  private void sendRosters(Collection<Integer> groups, List<RosterEntry> newEntries)
      throws IOException {
    callGroups(
        groups,
        (group, groupClient) -> {
          List<RosterEntry> entries = new ArrayList<>(newEntries);
          entries.addAll(deployment.getRosterStore(group).readEntries().values());
          return groupClient.updateRoster(entries, OPTIONS);
        },
        (group, result) -> {});
  }

  /** Calls {@code groups} concurrently, and throws at the end if any of them failed. */
  private <T> void callGroups(
      Collection<Integer> groups, GroupCall<T> call, AnswerHandler<T> handler) throws IOException {
    ClientBundle administrator = deployment.getClientBundle(ADMINISTRATOR);
    long authorityGeneration = deployment.getAuthorityGeneration();
    boolean isRenewable = ClientList.getHighestGeneration(administrator) < authorityGeneration;
    List<Integer> retriedGroups = new ArrayList<>();
    Map<Integer, CompletableFuture<T>> results = new TreeMap<>();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      for (int group : groups) {
        if (!failureCauses.containsKey(group)) {
          results.put(group, call.startCall(group, runtime.connect(administrator, group)));
        }
      }
      for (Map.Entry<Integer, CompletableFuture<T>> result : results.entrySet()) {
        try {
          handler.handleAnswer(result.getKey(), result.getValue().join());
        } catch (CompletionException e) {
          Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
          if (isRenewable && cause instanceof RevokedException) {
            retriedGroups.add(result.getKey());
          } else {
            failureCauses.put(result.getKey(), String.valueOf(cause.getMessage()));
          }
        }
      }
    }
    if (!retriedGroups.isEmpty()) {
      // Another copy's --finish has raised the generation, and not yet changed the placement.
      new ClientList(deployment).renewAdministratorBundle(authorityGeneration);
      callGroups(retriedGroups, call, handler);
    }

    List<Integer> failedGroups =
        groups.stream().filter(failureCauses::containsKey).sorted().toList();
    if (!failedGroups.isEmpty()) {
      throw new IOException(
          "groups=" + failedGroups + " did not confirm: " + failureCauses.get(failedGroups.get(0)));
    }
  }
}
