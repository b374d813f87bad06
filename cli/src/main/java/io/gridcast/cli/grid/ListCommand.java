package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridLists;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointRange;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Option;

/**
 * Prints a list of all of a client's groups. A group that fails is reported, and hides no other.
 *
 * @param <T> the type of the entries
 */
abstract class ListCommand<T extends Encodable> extends GridSubcommand {
  @Option(names = "--json", description = "Print JSON Lines.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    ClientBundle bundle = client.loadListBundle();
    JsonOutput output = new JsonOutput(getOutput());
    List<Integer> failedGroups = new ArrayList<>();
    try (ClientRuntime runtime = ClientRuntime.start();
        GridLists lists = new GridLists(runtime, bundle, client.getSendOptions())) {
      for (Map.Entry<Integer, CompletableFuture<List<T>>> list :
          lists.readLists(createQuery(client.getListRange(bundle))).entrySet()) {
        int group = list.getKey();
        try {
          printEntries(group, list.getValue().join(), output);
        } catch (CompletionException e) {
          printNotice(
              Connection.describeFailure(group, Objects.requireNonNullElse(e.getCause(), e)));
          failedGroups.add(group);
        }
      }
    }
    if (!failedGroups.isEmpty()) {
      throw new IOException("the list is incomplete: it lacks groups=" + failedGroups);
    }
    return 0;
  }

  abstract GridQuery.RangeQuery<T> createQuery(PointRange range);

  abstract ObjectNode putEntry(ObjectNode object, T entry);

  abstract List<Object> listColumns(T entry);

  private void printEntries(int group, List<T> entries, JsonOutput output) throws IOException {
    for (T entry : entries) {
      if (json) {
        output.writeLine(putEntry(JsonOutput.createObject().put("group", group), entry));
      } else {
        output.writeText(Values.formatColumns(listColumns(entry)) + "\n");
      }
    }
    output.flushLines();
  }
}
