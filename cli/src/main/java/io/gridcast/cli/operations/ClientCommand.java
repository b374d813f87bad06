package io.gridcast.cli.operations;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.cli.csv.CsvOptions;
import io.gridcast.cli.csv.SubstationList;
import io.gridcast.client.ClientBundle;
import io.gridcast.provisioning.bundle.ClientList;
import io.gridcast.provisioning.bundle.ClientRegistry;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.GroupAddition;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.bundle.RosterMarkers;
import io.gridcast.provisioning.bundle.SubstationBatch;
import io.gridcast.provisioning.bundle.SubstationNames;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.growth.GroupAdder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Adds, rotates, revokes and lists clients. */
@Command(
    name = "client",
    description = "Add, rotate, revoke or list substations, consoles and the backup key.",
    subcommands = {
      ClientCommand.Add.class,
      ClientRotateCommand.class,
      ClientCommand.Revoke.class,
      ClientListCommand.class
    })
public final class ClientCommand {
  private ClientCommand() {}

  /** Exactly one of the options. */
  static class ClientOption {
    @Option(names = "--substation", paramLabel = "S", description = "A substation's number.")
    private @Nullable Integer substation;

    @Option(names = "--console", paramLabel = "C", description = "A console's number.")
    private int console;

    @Option(names = "--backup", description = "The read-only administrator, for scheduled backups.")
    private boolean isBackup;

    ClientId getClient() {
      if (isBackup) {
        return Provisioner.BACKUP_CLIENT;
      }
      return substation == null ? ClientId.ofConsole(console) : ClientId.ofSubstation(substation);
    }
  }

  /** One client, or a list of substations. */
  static final class AddedClients extends ClientOption {
    @Option(
        names = "--substations",
        paramLabel = "FILE",
        description =
            "A CSV list of substations: Number, Name and Group. Those that exist keep their bundles.")
    private @Nullable Path substationFile;
  }

  @Command(
      name = "add",
      description = {
        "Issue a client's bundle with a new key, and print its path.",
        "An earlier bundle is revoked first. A console that only gains --groups keeps its key. Needs the ordinary network."
      })
  static final class Add extends OperatorCommand {
    @Mixin private DeploymentOption directory = new DeploymentOption();

    @ArgGroup(multiplicity = "1")
    private AddedClients clientOption = new AddedClients();

    @Mixin private CsvOptions csv = new CsvOptions();

    @Option(
        names = "--groups",
        split = ",",
        paramLabel = "G",
        description =
            "Groups to add to a console, or the group of a new substation. Default: its earlier ones, or those of the inventory's rule.")
    private List<Integer> requestedGroups = new ArrayList<>();

    @Option(
        names = "--read-only",
        negatable = true,
        description =
            "Whether the groups refuse the console's updates and multicasts. Default: as its last bundle, or else no.")
    private @Nullable Boolean requestedReadOnly;

    @Option(
        names = "--offline",
        description = "Ask no group. Only for a client that this directory has as new or revoked.")
    private boolean isOffline;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (clientOption.substationFile != null) {
        addSubstations(clientOption.substationFile);
        return 0;
      }
      if (clientOption.getClient().equals(Provisioner.BACKUP_CLIENT)
          && (!requestedGroups.isEmpty() || requestedReadOnly != null)) {
        throw new ConfigurationException(
            "--backup is read-only and has all groups, so it takes no --groups or --read-only");
      }
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        Provisioner provisioner = openProvisioner(directory.openDeployment());
        if (isOffline) {
          checkKeepsGroup(provisioner.getDeployment(), clientOption.getClient());
        }
        Deployment assigned =
            GroupAdder.assignSubstation(
                provisioner.getDeployment(),
                clientOption.getClient(),
                requestedGroups,
                this::printNote);
        addClient(
            assigned.equals(provisioner.getDeployment()) ? provisioner : openProvisioner(assigned));
      }
      return 0;
    }

    private void checkKeepsGroup(Deployment deployment, ClientId client) {
      if (client.role() != Role.SUBSTATION) {
        return;
      }
      List<Integer> groups = deployment.getInventory().getClientGroups(client);
      if (!groups.containsAll(requestedGroups)) {
        throw new ConfigurationException(
            "%s belongs to group=%s, and only the running cells can give it another; omit --offline or --groups"
                .formatted(client, groups.get(0)));
      }
    }

    private void addSubstations(Path file) throws IOException, InterruptedException {
      if (isOffline || !requestedGroups.isEmpty() || requestedReadOnly != null) {
        throw new ConfigurationException(
            "--substations cannot be combined with --offline, --groups or --read-only");
      }
      SubstationList list = SubstationList.readFile(file, csv, this::printNote);
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        Deployment deployment = directory.openDeployment();
        List<ClientId> added =
            new SubstationBatch(list.groups()).addToRunningCells(deployment, this::printNote);
        SubstationNames.addNames(deployment, list.names());
        added.forEach(
            client -> printLine(deployment.getClientRegistry().getBundleFile(client).toString()));
        printNote(added.size() + " of " + list.groups().size() + " substations are new");
      }
    }

    private Provisioner openProvisioner(Deployment deployment) throws IOException {
      deployment.checkNoInterruptedRotation();
      return isOffline ? Provisioner.open(deployment) : Provisioner.connect(deployment);
    }

    /** Returns whether a valid bundle keeps its key. */
    private boolean keepsKey(Provisioner provisioner, ClientId client) throws IOException {
      return client.role() == Role.CONSOLE
          && !requestedGroups.isEmpty()
          && !provisioner.isRevocationPending(client)
          && (requestedReadOnly == null
              || requestedReadOnly
                  == new ClientList(provisioner.getDeployment()).isReadOnly(client))
          && createAddition(provisioner, client)
              .keepsKey(provisioner.listProvisionedGroups(client));
    }

    private GroupAddition createAddition(Provisioner provisioner, ClientId client) {
      return new GroupAddition(
          provisioner.getDeployment().getClientRegistry(), client, requestedGroups);
    }

    /**
     * A replacement goes on without some groups, so that it revokes a stolen bundle in the others.
     */
    private void fetchEntries(Provisioner provisioner, ClientId client) throws IOException {
      try {
        provisioner.fetchEntries(client);
      } catch (IOException e) {
        if (provisioner.listProvisionedGroups(client).isEmpty() || keepsKey(provisioner, client)) {
          throw new IOException(
              "no bundle was issued, since "
                  + e.getMessage()
                  + "; repeat the command, or add a new client with --offline",
              e);
        }
      }
    }

    private void checkOptions(Deployment deployment, ClientId client) throws IOException {
      if (Boolean.TRUE.equals(requestedReadOnly) && !RosterMarkers.canBeReadOnly(client)) {
        throw new ConfigurationException(
            "--read-only is for consoles with a number below " + RosterMarkers.CONSOLE_INDEX_LIMIT);
      }
      for (int group : requestedGroups) {
        deployment.getGroupDescriptor(group); // Refuses an unknown group before any change.
      }
    }

    /** Another administrator may have made a new console read-only since the first fetch. */
    private boolean fetchReadOnly(Provisioner provisioner, ClientId client, Set<Integer> groups)
        throws IOException {
      if (isOffline || requestedReadOnly != null || !RosterMarkers.canBeReadOnly(client)) {
        return false;
      }
      Deployment deployment = provisioner.getDeployment();
      provisioner.announceGeneration(
          client, deployment.getClientRegistry().getMinimumGeneration(client), groups);
      return new ClientList(deployment).isReadOnly(client);
    }

    private void announceNewKey(
        Provisioner provisioner, ClientBundle bundle, Set<Integer> groups, boolean isNewSubstation)
        throws IOException {
      provisioner.announceGeneration(
          bundle.getClient(), ClientList.getHighestGeneration(bundle), groups);
      if (isNewSubstation) {
        provisioner.confirmSubstationGroup(bundle.getClient(), this::printNote);
      }
    }

    private void addClient(Provisioner provisioner) throws IOException {
      Deployment deployment = provisioner.getDeployment();
      ClientRegistry registry = deployment.getClientRegistry();
      ClientId client = clientOption.getClient();
      checkOptions(deployment, client);
      Set<Integer> recordedGroups = provisioner.listLatestGroups(client);
      if (!isOffline) {
        fetchEntries(provisioner, client);
      } else if (!provisioner.listProvisionedGroups(client).isEmpty()
          || provisioner.isRevocationPending(client)) {
        throw new ConfigurationException(
            client
                + " has a bundle, and only its groups know whether that is valid; omit --offline");
      }
      Set<Integer> provisionedGroups = provisioner.listProvisionedGroups(client);
      boolean isNewSubstation =
          client.role() == Role.SUBSTATION
              && !new ClientList(deployment).listClients().contains(client);
      Set<Integer> groups = new TreeSet<>(requestedGroups);
      if (!provisionedGroups.isEmpty() || groups.isEmpty()) {
        groups.addAll(provisioner.listLatestGroups(client));
      }
      if (groups.isEmpty()) {
        groups.addAll(
            recordedGroups.isEmpty() ? provisioner.listDefaultGroups(client) : recordedGroups);
      }
      boolean isReadOnly =
          requestedReadOnly == null
              ? new ClientList(deployment).isReadOnly(client)
              : requestedReadOnly;
      boolean keepsKey = !provisionedGroups.isEmpty() && keepsKey(provisioner, client);
      Set<Integer> announcedGroups = new TreeSet<>();
      if ((!provisionedGroups.isEmpty() && !keepsKey) || provisioner.isRevocationPending(client)) {
        groups.addAll(provisioner.revokeCredentials(client));
        isReadOnly |= requestedReadOnly == null && new ClientList(deployment).isReadOnly(client);
        printNote("the earlier bundle of " + client + " is revoked");
      } else if (provisionedGroups.isEmpty()) {
        announcedGroups.addAll(provisioner.supersedeUnknownBundles(client));
        isReadOnly |= fetchReadOnly(provisioner, client, announcedGroups);
      } else if (!deployment.hasCurrentBundle(client)) {
        throw new ConfigurationException(
            ("--groups keeps the key, but file=%s is not the present bundle of %s; put that bundle"
                    + " there, or first run the command without --groups for a new key")
                .formatted(registry.getBundleFile(client), client));
      }
      GroupAddition addition = createAddition(provisioner, client);
      if (keepsKey) {
        addition.writeFile(/* isConfirmed= */ false);
        registry.setReadOnly(client, isReadOnly);
        printNote(client + " keeps its key; without --groups, the command revokes and replaces it");
      } else {
        addition.deleteFile();
        provisioner.recordReadOnly(client, isReadOnly, groups);
      }
      ClientBundle bundle = deployment.issueClientBundle(client, List.copyOf(groups));
      announcedGroups.addAll(groups);
      if (isOffline) {
        printNote(
            client + " is provisioned, and any earlier bundle revoked, from its first message on");
      } else if (keepsKey) {
        provisioner.announceRosters(announcedGroups);
      } else {
        announceNewKey(provisioner, bundle, announcedGroups, isNewSubstation);
      }
      if (keepsKey) {
        addition.writeFile(/* isConfirmed= */ true);
      }
      printLine(registry.getBundleFile(client).toString());
    }
  }

  @Command(
      name = "revoke",
      description =
          "Make a client's groups refuse its credentials. Needs the ordinary network, and is safe"
              + " to repeat.")
  static final class Revoke extends OperatorCommand {

    @Mixin private DeploymentOption directory = new DeploymentOption();

    @ArgGroup(multiplicity = "1")
    private ClientOption clientOption = new ClientOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClientId client = clientOption.getClient();
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        Set<Integer> groups = Provisioner.connect(directory.openDeployment()).revokeClient(client);
        printLine(client + " is revoked in groups=" + groups);
      }
      return 0;
    }
  }
}
