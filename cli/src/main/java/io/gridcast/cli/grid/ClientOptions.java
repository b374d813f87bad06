package io.gridcast.cli.grid;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.client.SubstationGroups;
import io.gridcast.grid.message.PointRange;
import io.gridcast.json.Values;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a client's identity, its group and its timeout. */
final class ClientOptions {
  private static final double MAX_TIMEOUT_SECONDS = 86_400;

  @Option(names = "--dir", paramLabel = "D", description = "The directory of `dev` or `init`.")
  private @Nullable Path directory;

  @Option(
      names = "--bundle",
      paramLabel = "FILE",
      description = "A client's bundle, instead of --dir.")
  private @Nullable Path bundleFile;

  @Option(names = "--substation", paramLabel = "S", description = "The substation's index.")
  private @Nullable Integer substation;

  @Option(names = "--console", paramLabel = "C", description = "Act as this console.")
  private @Nullable Integer console;

  @Option(
      names = "--group",
      paramLabel = "G",
      description =
          "The group. Default: the substation's, or else the client's first; for a list, all.")
  private @Nullable Integer group;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the group's answer. Default: ${DEFAULT-VALUE}.")
  private double timeoutSeconds = 8;

  /** Connects as the bundle's client, or else as --console, or else as --substation. */
  Connection connectAsNamedClient() throws IOException {
    if (bundleFile == null && console == null && substation == null) {
      throw new IllegalArgumentException("missing option: --substation S");
    }
    return connectAsAnyClient();
  }

  /** Like {@link #connectAsNamedClient}, with console 0 as the default. */
  Connection connectAsAnyClient() throws IOException {
    return openConnection(loadNamedBundle());
  }

  /** Returns --bundle, or else that of --console, or else of --substation, or else of console 0. */
  ClientBundle loadNamedBundle() throws IOException {
    return loadBundle(
        console == null && substation != null ? ClientId.ofSubstation(substation) : getConsole());
  }

  /** Returns whether --group or --substation names a part of what {@code bundle} may use. */
  boolean hasTarget(ClientBundle bundle) {
    return group != null || (substation != null && bundle.getClient().role() != Role.SUBSTATION);
  }

  /** Connects as a console; --substation names only the target. */
  Connection connectAsConsole() throws IOException {
    ClientBundle bundle = loadBundle(getConsole());
    if (bundle.getClient().role() != Role.CONSOLE) {
      throw new IllegalArgumentException(
          "the bundle is for "
              + bundle.getClient()
              + ", but only a console may command, tag or handle alarms");
    }
    return openConnection(bundle);
  }

  /** Connects as --bundle or --console, or else as the administrator of --dir. */
  Connection connectAsAdministrator() throws IOException {
    return openConnection(
        console == null && bundleFile == null && directory != null
            ? Deployment.open(directory).getClientBundle(Provisioner.ADMINISTRATOR)
            : loadBundle(getConsole()));
  }

  int requireSubstation() {
    if (substation == null) {
      throw new IllegalArgumentException("missing option: --substation S");
    }
    return substation;
  }

  /** Returns a console's bundle, reduced to the group that --substation or --group names. */
  ClientBundle loadListBundle() throws IOException {
    ClientBundle bundle = loadBundle(getConsole());
    if (substation == null && group == null) {
      return bundle;
    }
    try (Connection connection = openConnection(bundle)) {
      return reduceBundle(bundle, List.of(connection.getAccess()));
    }
  }

  /**
   * Like {@link #loadListBundle()}, but a substation's group, which may be a guess, is no limit.
   */
  ClientBundle loadFleetBundle() throws IOException {
    ClientBundle reduced = loadListBundle();
    return group == null ? loadBundle(getConsole()) : reduced;
  }

  /** Like {@link #loadListBundle()}, with only {@code groups} unless that is empty. */
  ClientBundle loadListBundle(Set<Integer> groups) throws IOException {
    ClientBundle bundle = loadListBundle();
    return groups.isEmpty()
        ? bundle
        : reduceBundle(bundle, groups.stream().sorted().map(bundle::getGroup).toList());
  }

  @Nullable Integer findSubstation() {
    return substation;
  }

  /** A substation's bundle can list only that substation. */
  PointRange getListRange(ClientBundle bundle) {
    if (bundle.getClient().role() == Role.SUBSTATION) {
      return PointRange.ofSubstation(bundle.getClient().index());
    }
    return substation == null ? PointRange.ALL : PointRange.ofSubstation(substation);
  }

  /** With the expiry at the timeout, a message is never applied after the command has ended. */
  SendOptions getSendOptions() {
    Duration timeout = Values.parseSeconds("--timeout", timeoutSeconds, MAX_TIMEOUT_SECONDS);
    return SendOptions.DEFAULT.withExpiry(timeout).withTimeout(timeout);
  }

  /** Returns --substation, or else the index of the connected substation. */
  int getSubstation(Connection connection) {
    ClientId client = connection.getGroupClient().getClientId();
    if (substation == null && client.role() != Role.SUBSTATION) {
      throw new IllegalArgumentException("missing option: --substation S");
    }
    return substation != null ? substation : client.index();
  }

  @Nullable Path getDirectory() {
    return directory;
  }

  /** Returns --substation, unless that is the connected client itself. */
  @Nullable Integer findTargetSubstation(Connection connection) {
    return connection.getGroupClient().getClientId().role() == Role.SUBSTATION ? null : substation;
  }

  private static ClientBundle reduceBundle(ClientBundle bundle, List<GroupAccess> groups) {
    return new ClientBundle(
        bundle.privateKey(), bundle.groupCount(), bundle.hedgeDelayNanos(), groups);
  }

  SubstationGroups fetchSubstationGroups(ClientBundle bundle) {
    return new SubstationGroups(bundle).fetchAssignments(getSendOptions().timeout().dividedBy(4));
  }

  private ClientId getConsole() {
    return ClientId.ofConsole(console == null ? 0 : console);
  }

  private ClientBundle loadBundle(ClientId client) throws IOException {
    if (directory != null && bundleFile == null) {
      return Deployment.openClientBundle(directory, client);
    }
    if (bundleFile == null || directory != null) {
      throw new IllegalArgumentException("expected either --dir D or --bundle FILE");
    }
    if (Files.isDirectory(bundleFile)) {
      throw new IllegalArgumentException("--bundle=" + bundleFile + " is a directory; use --dir");
    }
    ClientBundle bundle = ClientBundle.read(bundleFile);
    ClientId owner = bundle.getClient();
    if ((console != null && !owner.equals(getConsole()))
        || (substation != null && owner.role() == Role.SUBSTATION && owner.index() != substation)) {
      throw new IllegalArgumentException(
          bundleFile
              + ": the bundle is for "
              + owner
              + ", which differs from --console or --substation");
    }
    return bundle;
  }

  private Connection openConnection(ClientBundle bundle) throws IOException {
    SendOptions options = getSendOptions();
    Connection connection = new Connection(bundle, selectGroup(bundle), options);
    try {
      provisionTarget(connection);
      return connection;
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private int selectGroup(ClientBundle bundle) {
    if (substation == null) {
      return group == null ? bundle.groups().get(0).getGroup() : group;
    }
    SubstationGroups assignments = fetchSubstationGroups(bundle);
    int defaultGroup = assignments.getGroup(substation);
    if (group == null) {
      return defaultGroup;
    }
    // A guess must not contradict --group, which refuses a substation that is not its own.
    if (group != defaultGroup && assignments.isGroupKnown(substation)) {
      throw new IllegalArgumentException(
          "substation-"
              + substation
              + " is in group="
              + defaultGroup
              + ", not in --group="
              + group);
    }
    return group;
  }

  /** In a development deployment, a substation that a console names is provisioned on first use. */
  private void provisionTarget(Connection connection) throws IOException {
    if (substation == null
        || directory == null
        || connection.getGroupClient().getClientId().role() == Role.SUBSTATION
        || !Deployment.isDeployment(directory)) {
      return;
    }
    Deployment deployment = Deployment.open(directory);
    if (deployment.isDevelopment() && !connection.isKnownSubstation(substation)) {
      deployment.getClientBundle(ClientId.ofSubstation(substation));
      Provisioner.open(deployment).announceRosters(Set.of(connection.getAccess().getGroup()));
    }
  }
}
