package io.gridcast.deployment.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.protocol.RosterEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Adds and revokes clients, both in the administrator's directory and in the running groups. */
public final class Provisioner {
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);

  /** Short, since adding a client also works on a machine that is offline. */
  private static final SendOptions ANNOUNCEMENT_OPTIONS =
      SendOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  private final Deployment deployment;

  private Provisioner(Deployment deployment) {
    this.deployment = deployment;
  }

  public static Provisioner open(Deployment deployment) throws IOException {
    deployment.writeRosters(); // The directory may be that of an earlier release.
    return new Provisioner(deployment);
  }

  /** Returns the groups in which {@code client} has a valid credential. */
  public Set<Integer> listProvisionedGroups(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = findEntries(client);
    entries.values().removeIf(entry -> !entry.isProvisioned());
    return entries.keySet();
  }

  /**
   * Revokes every credential that {@code client} was issued, and returns its groups.
   *
   * @throws IOException if a group did not confirm; repeating the call is safe
   */
  public Set<Integer> revokeClient(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = findEntries(client);
    long generation =
        entries.values().stream()
            .mapToLong(entry -> entry.generation() + (entry.isProvisioned() ? 1 : 0))
            .max()
            .orElseThrow(() -> new ConfigurationException(client + " has no bundle to revoke"));
    List<RosterEntry> revocation = List.of(new RosterEntry(client, generation, false));
    try {
      sendRosters(entries.keySet(), revocation, SendOptions.DEFAULT);
    } catch (IOException e) {
      throw new IOException(
          "the bundle of "
              + client
              + " may still be valid, so repeat the command: "
              + e.getMessage(),
          e);
    }
    deployment.getClientRegistry().recordRevocation(client, generation);
    for (int group : entries.keySet()) {
      deployment.addRosterEntries(group, revocation);
    }
    return entries.keySet();
  }

  /**
   * Sends each of {@code groups} its roster.
   *
   * @throws IOException if one did not confirm
   */
  public void announceRosters(Set<Integer> groups) throws IOException {
    sendRosters(groups, List.of(), ANNOUNCEMENT_OPTIONS);
  }

  /** Returns the client's entry for each group. Unlike its bundle, these are never given away. */
  private Map<Integer, RosterEntry> findEntries(ClientId client) throws IOException {
    Map<Integer, RosterEntry> entries = new TreeMap<>();
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      RosterEntry entry = deployment.getRosterStore(group).readEntries().get(client);
      if (entry != null) {
        entries.put(group, entry);
      }
    }
    return entries;
  }

  /** Sends whole rosters, so that a group also learns what it missed earlier. */
  private void sendRosters(Set<Integer> groups, List<RosterEntry> newEntries, SendOptions options)
      throws IOException {
    ClientBundle administrator = deployment.getClientBundle(ADMINISTRATOR);
    Map<Integer, CompletableFuture<Result>> results = new TreeMap<>();
    List<Integer> failedGroups = new ArrayList<>();
    String cause = "";
    try (ClientRuntime runtime = ClientRuntime.start()) {
      for (int group : groups) {
        List<RosterEntry> entries = new ArrayList<>(newEntries);
        entries.addAll(deployment.getRosterStore(group).readEntries().values());
        results.put(group, runtime.connect(administrator, group).updateRoster(entries, options));
      }
      for (Map.Entry<Integer, CompletableFuture<Result>> result : results.entrySet()) {
        try {
          result.getValue().join();
        } catch (CompletionException e) {
          failedGroups.add(result.getKey());
          cause = String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
      }
    }
    if (!failedGroups.isEmpty()) {
      throw new IOException("groups=" + failedGroups + " did not confirm: " + cause);
    }
  }
}
