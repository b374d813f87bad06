package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointRange;
import io.gridcast.json.JsonText;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * Prints a list of all of a client's groups.
 *
 * @param <T> the type of the entries
 */
abstract class ListCommand<T extends Encodable> extends GridSubcommand {
  @Option(names = "--json", description = "Print JSON Lines.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    ClientBundle bundle = client.loadListBundle();
    new ListPrinter(this)
        .printAllLists(bundle, createQuery(client.getListRange(bundle)), this::formatEntry);
    return 0;
  }

  abstract GridQuery.RangeQuery<T> createQuery(PointRange range);

  abstract ObjectNode putEntry(ObjectNode object, T entry);

  abstract List<Object> listColumns(T entry);

  private String formatEntry(int group, T entry) {
    return json
        ? JsonText.formatJson(putEntry(JsonText.createObject().put("group", group), entry))
        : Values.formatColumns(listColumns(entry));
  }
}
