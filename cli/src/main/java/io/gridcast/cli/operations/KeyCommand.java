package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.provisioning.bundle.AuthorityRotation;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostKeyRotation;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replaces the keys of hosts, cells and the authority. */
@Command(
    name = "key",
    description = "Replace a wormhole's key, a control key or the authority's key.",
    subcommands = KeyCommand.Rotate.class)
public final class KeyCommand {
  private KeyCommand() {}

  /** Exactly one of the three options. */
  static final class KeyOption {
    @Option(names = "--host", paramLabel = "NAME", description = "The key of this host's wormhole.")
    private @Nullable String hostName;

    @Option(names = "--cell", paramLabel = "C", description = "The control key of this cell.")
    private int cell;

    @Option(names = "--authority", description = "The key that issues credentials.")
    private boolean isAuthority;
  }

  @Command(
      name = "rotate",
      description =
          "Replace a key while the fleet serves, and print the files to copy to the hosts. Safe to repeat.")
  static final class Rotate extends OperatorCommand {
    @Mixin private DeploymentOption directory = new DeploymentOption();

    @ArgGroup(multiplicity = "1")
    private KeyOption key = new KeyOption();

    @Option(
        names = "--finish",
        description = "Retire the authority's old key, once all clients have used new bundles.")
    private boolean finishes;

    @Option(
        names = "--force",
        description = "Finish although some clients still use old bundles, and revoke those.")
    private boolean isForced;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if ((finishes && !key.isAuthority) || (isForced && !finishes)) {
        throw new ConfigurationException("--finish needs --authority, and --force needs --finish");
      }
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        rotateKey(directory.openDeployment());
      }
      return 0;
    }

    private void rotateKey(Deployment deployment) throws IOException {
      if (finishes) {
        AuthorityRotation.finishRotation(deployment, isForced, this::printNote);
        printNote("the old authority key is retired, and the administrator's bundle is replaced");
      } else if (key.isAuthority) {
        AuthorityRotation.beginRotation(deployment);
        printNote(
            "the cells accept both keys; run `gridcast client rotate --all`, give the clients their bundles, and repeat this command with --finish");
      } else {
        List<Path> files =
            key.hostName == null
                ? HostKeyRotation.rotateControlKey(deployment, key.cell)
                : HostKeyRotation.rotateWormholeKey(deployment, key.hostName);
        files.forEach(file -> printLine(file.toString()));
        printNote("the old key is valid until each of these files is in the bundle on its host");
      }
    }
  }
}
