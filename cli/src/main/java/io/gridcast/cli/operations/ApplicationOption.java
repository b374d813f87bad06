package io.gridcast.cli.operations;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --application} option, for use as a mixin. */
final class ApplicationOption {
  @Option(
      names = "--application",
      paramLabel = "JAR",
      description =
          "A jar with your StateMachine or GridExtension. Default: the deployment's present application, or in a"
              + " new deployment the grid application. `image build` needs it once there are several versions.")
  @Nullable Path jar;
}
