package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.Values;
import java.io.IOException;
import java.lang.annotation.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Lists, acknowledges and shelves alarms. */
@CommandLine.Command(
    name = "alarm",
    description = "List, acknowledge or shelve the alarms that all consoles share.",
    subcommands = {
      AlarmCommand.ListAlarms.class,
      AlarmCommand.Acknowledge.class,
      AcknowledgeListCommand.class,
      AlarmCommand.Shelve.class,
      AlarmCommand.Unshelve.class
    })
public final class AlarmCommand {
  private AlarmCommand() {}

  @CommandLine.Command(
      name = "list",
      description =
          "List the active, unacknowledged and shelved alarms of all of a console's groups: substation, point, occurrence, time, value and status.")
  static final class ListAlarms extends ListCommand<AlarmEntry> {
    @Option(names = "--unacknowledged", description = "Omit acknowledged and shelved alarms.")
    private boolean onlyUnacknowledged;

    @Override
    GridQuery.RangeQuery<AlarmEntry> createQuery(PointRange range) {
      return new GridQuery.ListAlarms(range, onlyUnacknowledged);
    }

    @Override
    ObjectNode putEntry(ObjectNode object, AlarmEntry entry) {
      return ControlRoomJson.putAlarmEntry(object, entry);
    }

    @Override
    List<Object> listColumns(AlarmEntry entry) {
      return describeEntry(entry);
    }
  }

  @CommandLine.Command(
      name = "acknowledge",
      description = {
        "Acknowledge a point's alarms, and print its entry.",
        "Exit 1 if it has a later occurrence, which stays unacknowledged."
      })
  static final class Acknowledge extends PointActionCommand {
    @Option(
        names = "--occurrence",
        paramLabel = "N",
        description = "The occurrence that you saw in `alarm list`. Default: the present one.")
    private @Nullable Long occurrence;

    @Override
    int runAction(Connection connection, Target target) throws IOException {
      AlarmAcknowledgement update =
          occurrence != null
              ? new AlarmAcknowledgement(
                  target.substation(), target.point(), occurrence, 0, target.operator())
              : new AlarmAcknowledgement(readEntry(connection, target), target.operator());
      AlarmEntry entry = connection.applyUpdate(update);
      getOutput().println(Values.formatColumns(describeEntry(entry)));
      if (entry.isAcknowledged()) {
        return 0;
      }
      printNotice(
          "occurrence "
              + update.occurrenceNumber()
              + " is acknowledged, but the later occurrence "
              + entry.lastOccurrence().number()
              + " is not");
      return EXIT_NEGATIVE;
    }

    private static AlarmEntry readEntry(Connection connection, Target target) throws IOException {
      GridQuery.ReadAlarm query = new GridQuery.ReadAlarm(target.substation(), target.point());
      return connection
          .awaitResult(connection.getGridClient().submitQuery(query))
          .value()
          .orElseThrow(() -> new IOException(target.describePoint() + " has had no alarm"));
    }
  }

  @CommandLine.Command(
      name = "shelve",
      description =
          "Keep a point out of `alarm list --unacknowledged` for a time, and print its entry.")
  static final class Shelve extends PointActionCommand {
    @Option(
        names = "--duration",
        paramLabel = "SECONDS",
        description = "At most 7 days. Default: 3600.")
    private double durationSeconds = 3600;

    @Override
    int runAction(Connection connection, Target target) throws IOException {
      Duration duration =
          Values.parseSeconds(
              "--duration", durationSeconds, AlarmShelving.MAX_DURATION_MILLIS / 1000.0);
      getOutput().println(applyShelving(connection, target, (int) duration.toMillis()));
      return 0;
    }
  }

  @CommandLine.Command(
      name = "unshelve",
      description = "End a point's shelving, and print its entry.")
  static final class Unshelve extends PointActionCommand {
    @Override
    int runAction(Connection connection, Target target) throws IOException {
      getOutput().println(applyShelving(connection, target, 0));
      return 0;
    }
  }

  private static String applyShelving(
      Connection connection, PointActionCommand.Target target, int durationMillis)
      throws IOException {
    AlarmShelving update =
        new AlarmShelving(target.substation(), target.point(), durationMillis, target.operator());
    return Values.formatColumns(describeEntry(connection.applyUpdate(update)));
  }

  static List<Object> describeEntry(AlarmEntry entry) {
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    List<String> status = new ArrayList<>();
    status.add(entry.isActive() ? "active" : "inactive");
    status.add(entry.isAcknowledged() ? "acknowledged" : "unacknowledged");
    if (entry.shelving() != null) {
      status.add("shelved_until=" + Values.formatTime(entry.shelving().endMicros()));
    }
    if (last.possibleRepeat()) {
      status.add("possible_repeat");
    }
    if (last.disconnectCause() != null) {
      status.add(Values.formatEnum(last.disconnectCause()));
    }
    last.quality().getFlags().forEach(flag -> status.add(Values.formatEnum(flag)));
    PointLabel label = entry.label();
    if (label != null && label.condition() != null && entry.isActive()) {
      status.add(Values.formatEnum(label.condition()));
    }
    if (label != null && label.priority() != 0) {
      status.add("priority=" + label.priority());
    }
    SwitchState state = last.type().findSwitchState(last.value());
    List<Object> columns =
        new ArrayList<>(
            List.of(
                ClientId.ofSubstation(entry.substation()),
                entry.point(),
                "occurrence " + last.number(),
                Values.formatTime(last.timestampMicros()),
                state == null
                    ? Values.formatValue(last.value(), last.type(), label)
                    : Values.formatEnum(state),
                String.join(",", status)));
    if (label != null && entry.point().hasNumber()) {
      columns.add(label.name());
    }
    return columns;
  }
}
