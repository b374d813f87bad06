package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.host.Host;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.InitialImages;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The explicit initialization of a new cell. */
@Command(
    name = "format",
    description = {
      "Create a host's empty cell log, once, before a new cell's first start.",
      "A host that replaces another needs no format. Six formatted hosts start an empty cell."
    })
public final class FormatCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--image",
      paramLabel = "DIGEST",
      description =
          "The image with which the cell starts. Required if a later image in the bundle has another application, or if `init` could not tell the image of an added cell.")
  private @Nullable String imageText;

  @Override
  public Integer call() throws IOException {
    HostBundle bundle = HostBundle.open(deployment.getDirectory());
    bundle.requireWormhole();
    if (imageText == null) {
      InitialImages.checkImageIsNewest(bundle);
    }
    Host.formatHost(
        bundle,
        imageText == null ? bundle.image() : ImageCommand.parseDigest("--image", imageText));
    printLine("formatted " + bundle.getWormholeDataDirectory());
    return 0;
  }
}
