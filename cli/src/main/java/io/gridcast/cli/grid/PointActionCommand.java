package io.gridcast.cli.grid;

import io.gridcast.grid.message.PointId;
import io.gridcast.json.Values;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A subcommand by which a console acts on one point of a substation. */
abstract class PointActionCommand extends GridSubcommand {
  /** The parsed arguments that all of these subcommands have. */
  record Target(int substation, PointId point, String operator) {
    String describePoint() {
      return "point=" + point + " of substation-" + substation;
    }
  }

  @Parameters(paramLabel = "POINT", description = "A number or a name.")
  private String point = "";

  @Mixin private OperatorOption operator = new OperatorOption();

  @Override
  public Integer call() throws IOException {
    PointId pointId = Values.parsePoint(point);
    String operatorName = operator.parseName();
    try (Connection connection = client.connectAsConsole()) {
      return runAction(
          connection, new Target(client.getSubstation(connection), pointId, operatorName));
    }
  }

  /** Returns the exit code. */
  abstract int runAction(Connection connection, Target target) throws IOException;
}
