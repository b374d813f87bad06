package io.gridcast.cli.grid;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.AlarmAcknowledger;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.json.AcknowledgementParser;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** Acknowledges the occurrences of a saved alarm list, so that it hides no later one. */
@CommandLine.Command(
    name = "acknowledge-list",
    description = {
      "Acknowledge the lines of `alarm list --json` on standard input, and print their entries.",
      "Exit 1 if one has a later occurrence, which stays unacknowledged, and 2 if one fails."
    })
final class AcknowledgeListCommand extends GridSubcommand {
  @Mixin private OperatorOption operator = new OperatorOption();

  private int failedCount;
  private int supersededCount;

  @Override
  public Integer call() throws IOException {
    ClientBundle bundle = client.loadListBundle();
    if (client.hasTarget(bundle)) {
      throw new IllegalArgumentException(
          "each line names its substation, so give --group or --substation to `alarm list`");
    }
    List<AlarmAcknowledgement> updates = readUpdates(operator.parseName());
    try (ClientRuntime runtime = ClientRuntime.start();
        FleetClient fleet =
            new FleetClient(
                runtime, bundle, client.getSendOptions(), client.fetchSubstationGroups(bundle))) {
      for (int first = 0; first < updates.size(); first += AlarmAcknowledger.MAX_BATCH_SIZE) {
        List<AlarmAcknowledgement> batch =
            updates.subList(
                first, Math.min(updates.size(), first + AlarmAcknowledger.MAX_BATCH_SIZE));
        List<CompletableFuture<AlarmEntry>> results =
            new AlarmAcknowledger(fleet).acknowledgeAlarms(batch);
        for (int index = 0; index < batch.size(); index++) {
          printResult(batch.get(index), results.get(index));
        }
      }
    }
    if (failedCount > 0) {
      throw new IOException(failedCount + " of " + updates.size() + " acknowledgements failed");
    }
    if (supersededCount > 0) {
      printNotice(supersededCount + " of the points have a later, unacknowledged occurrence");
    }
    return supersededCount > 0 ? EXIT_NEGATIVE : 0;
  }

  private void printResult(AlarmAcknowledgement update, CompletableFuture<AlarmEntry> result) {
    try {
      AlarmEntry entry = result.join();
      getOutput().println(Values.formatColumns(AlarmCommand.describeEntry(entry)));
      supersededCount += entry.isAcknowledged() ? 0 : 1;
    } catch (CompletionException e) {
      failedCount++;
      printNotice(
          Values.formatText(
              "point=%s of substation-%s: %s"
                  .formatted(
                      update.point(),
                      update.substation(),
                      Objects.requireNonNullElse(e.getCause(), e).getMessage())));
    }
  }

  private static List<AlarmAcknowledgement> readUpdates(String operatorName) throws IOException {
    List<AlarmAcknowledgement> updates = new ArrayList<>();
    LineReader lines = new LineReader(System.in);
    for (int lineNumber = 1; lines.advanceLine(); lineNumber++) {
      try {
        String line = lines.decodeLine();
        if (!line.isBlank()) {
          updates.add(AcknowledgementParser.parseEntry(JsonFields.parseJson(line), operatorName));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "nothing was sent: line " + lineNumber + " is invalid: " + e.getMessage(), e);
      }
    }
    return updates;
  }
}
