package io.gridcast.cli.operations;

import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.monitoring.status.Timeline;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the wormholes' view of a deployment. */
@Command(
    name = "status",
    description = "Show the wormholes and groups, unhealthy first.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Healthy, or rebuilding within the deadline.",
      "1:Degraded: serving, with a failure or an alarm.",
      "2:The command could not run.",
      "3:Unavailable: a group commits nothing. Or unknown: the hosts of D are down or cut off."
    })
public final class StatusCommand extends OperatorCommand {
  @Mixin private StatusSourceOption hosts = new StatusSourceOption();

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (StatusSource source = hosts.openSource()) {
      return printStatus(source);
    }
  }

  private int printStatus(StatusSource source) {
    DeploymentStatus status = source.get();
    if (json) {
      printLine(StatusJson.toJson(status).toString());
    } else {
      Timeline timeline =
          new Timeline(
              source.listHistories(status).stream()
                  .flatMap(history -> history.incidents().stream()),
              System.currentTimeMillis());
      StatusTable.formatLines(status, timeline).forEach(this::printLine);
    }
    return switch (status.getHealth()) {
      case HEALTHY, REBUILDING -> 0;
      case DEGRADED -> 1;
      case UNKNOWN, UNAVAILABLE -> 3;
    };
  }
}
