package io.gridcast.cli.grid;

import io.gridcast.json.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The name under which the history records an action. */
final class OperatorOption {
  @Option(names = "--operator", paramLabel = "NAME", description = "Your name, for the history.")
  private @Nullable String name;

  /** Returns the empty string without the option. */
  String parseName() {
    return name == null ? "" : Values.parseText("--operator", name);
  }
}
