package io.gridcast.cli.operations;

import io.gridcast.base.Digest;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.grid.message.InputText;
import io.gridcast.host.ImageCaches;
import io.gridcast.host.Sandbox;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of an image rollout. */
@Command(
    name = "image",
    description = "Roll out a new replica image through the rebuild schedule.",
    subcommands = {ImageCommand.Build.class, ImageCommand.Prepare.class, ImageCommand.Pin.class})
public final class ImageCommand {
  private ImageCommand() {}

  static Digest parseDigest(String name, String argument) {
    String text = InputText.normalizeText(argument);
    if (!text.matches("\\p{XDigit}{64}")) {
      throw new ConfigurationException(name + "=" + text + ": expected 64 hexadecimal digits");
    }
    return Digest.parseHex(text);
  }

  @Command(
      name = "build",
      description = "Add an image of this version to every host bundle of D, and print its digest.")
  static final class Build extends OperatorCommand {
    @Mixin private DeploymentOption deployment = new DeploymentOption();
    @Mixin private ApplicationOption application = new ApplicationOption();

    @Option(
        names = "--keep",
        paramLabel = "VERSION",
        description = "An application version to include in any case. Default: those built last.")
    private List<String> keptVersions = new ArrayList<>();

    @Option(
        names = "--no-extension",
        description = "Build the grid application without its extension.")
    private boolean omitsExtension;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (omitsExtension && application.jar != null) {
        throw new ConfigurationException("--no-extension excludes --application");
      }
      List<Digest> versions =
          keptVersions.stream().map(text -> parseDigest("--keep", text)).toList();
      DirectoryLock lock = deployment.lockDeployment(this::printNote);
      try (lock) {
        Digest image =
            omitsExtension
                ? deployment.openDeployment().buildImageWithoutExtension(versions)
                : deployment.openDeployment().buildImage(application.jar, versions);
        printLine(image.toString());
      }
      return 0;
    }
  }

  @Command(
      name = "prepare",
      description = "Verify an image in a host's bundle, and build its start-up cache.")
  static class Prepare extends OperatorCommand {
    @Mixin DeploymentOption deployment = new DeploymentOption();

    @Parameters(paramLabel = "DIGEST", description = "What `image build` printed.")
    private String digestText = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
      printLine("image=" + prepareImage() + " is intact and prepared");
      return 0;
    }

    final Digest prepareImage() throws IOException {
      Digest image = parseDigest("DIGEST", digestText);
      // A development cell may run its replicas without the sandbox too.
      if (HostBundle.isBundle(deployment.getDirectory())
          || !deployment.openDeployment().isDevelopment()) {
        Sandbox.checkUnprivileged();
      }
      for (HostBundle host : deployment.openHostBundles()) {
        if (host.runsReplicas()) {
          ImageCaches.prepareImage(host, image);
        } else {
          host.getImageStore().verifyImage(image);
        }
      }
      return image;
    }
  }

  @Command(
      name = "pin",
      description =
          "Give each slot of the cell this image at its next rebuild. Prepare it on all 7 hosts first.")
  static final class Pin extends Prepare {
    @Option(
        names = "--ignore-failures",
        description =
            "Continue when up to 2 hosts refuse the image, or a replica fails on it, as hostile ones may.")
    private boolean ignoresFailures;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Digest image = prepareImage();
      List<HostBundle> hosts = deployment.openHostBundles();
      for (int cell : hosts.stream().map(host -> host.host().cell()).distinct().toList()) {
        DeploymentStatus status = StatusCollector.waitForCoordinator(hosts, cell);
        ImagePins.pinImage(
            selectWormhole(status, cell), hosts.get(0).getImageStore(), image, ignoresFailures);
        printLine("cell=" + cell + " rebuilds from image=" + image);
      }
      return 0;
    }
  }
}
