package io.gridcast.cli.operations;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.client.ClientBundle;
import io.gridcast.json.Values;
import io.gridcast.provisioning.bundle.ClientList;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.bundle.SubstationNames;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.growth.GroupCounts;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the clients as their groups know them. */
@Command(
    name = "list",
    description = "List each client's state, generation and groups. Needs the ordinary network.")
final class ClientListCommand extends OperatorCommand {
  private static final String ROW_FORMAT = "%-18s %-9s %-14s %-21s %-9s %s";

  /** Lower generations are counts and not times. */
  private static final long MIN_TIME_MILLIS = 1_000_000_000_000L;

  @Mixin private DeploymentOption directory = new DeploymentOption();

  @Option(names = "--json", description = "Print one JSON object for each client.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    DirectoryLock lock = directory.lockDeployment(this::printNote);
    try (lock) {
      Provisioner provisioner = Provisioner.connect(directory.openDeployment());
      Deployment deployment = provisioner.getDeployment();
      int exitCode = 0;
      try {
        provisioner.synchronizeRosters();
        GroupCounts.publishGroupCount(deployment);
      } catch (IOException e) {
        printNote("the list may be outdated, since " + e.getMessage());
        exitCode = 1;
      }

      if (!printsJson) {
        printFormatted(ROW_FORMAT, "CLIENT", "STATE", "GENERATION", "SINCE", "BUNDLE", "GROUPS");
      }
      ClientList clients = new ClientList(deployment);
      Map<Integer, String> names = SubstationNames.readNames(deployment);
      for (ClientId client : clients.listClients()) {
        printClient(
            client,
            client.role() == Role.SUBSTATION ? names.get(client.index()) : null,
            clients,
            deployment.getClientRegistry().findBundle(client).orElse(null),
            provisioner.isRevocationPending(client));
      }
      return exitCode;
    }
  }

  private void printClient(
      ClientId client,
      @Nullable String name,
      ClientList clients,
      @Nullable ClientBundle bundle,
      boolean isRevocationPending) {
    Set<Integer> groups = clients.getGenerations(client).keySet();
    String state = "active";
    if (isRevocationPending) {
      state = "revoking";
    } else if (groups.isEmpty()) {
      state = "revoked";
    } else if (bundle != null && clients.awaitsFirstUse(bundle)) {
      state = "rotating";
    }
    String bundleState = "absent";
    if (bundle != null) {
      bundleState = clients.isSuperseded(bundle) ? "revoked" : "valid";
    }
    long generation = clients.getGeneration(client);
    String since =
        generation < MIN_TIME_MILLIS ? null : Instant.ofEpochSecond(generation / 1000).toString();

    if (printsJson) {
      ObjectNode node =
          JsonNodeFactory.instance
              .objectNode()
              .put("client", client.toString())
              .put("state", state)
              .put("generation", generation)
              .put("since", since)
              .put("bundle", bundleState);
      groups.forEach(node.putArray("groups")::add);
      printLine((name == null ? node : node.put("name", name)).toString());
    } else {
      printFormatted(
          ROW_FORMAT + "%s",
          client,
          state,
          generation,
          since == null ? "-" : since,
          bundleState,
          groups.isEmpty()
              ? "-"
              : groups.stream().map(String::valueOf).collect(Collectors.joining(",")),
          name == null ? "" : "  " + Values.formatText(name));
    }
  }
}
