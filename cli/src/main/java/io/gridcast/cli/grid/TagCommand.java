package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.Values;
import java.io.IOException;
import java.lang.annotation.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Sets, clears and lists tags. */
@CommandLine.Command(
    name = "tag",
    description =
        "Set, clear or list tags. A tag blocks the commands that address or move its point.",
    subcommands = {TagCommand.SetTag.class, TagCommand.ClearTag.class, TagCommand.ListTags.class})
public final class TagCommand {
  private TagCommand() {}

  @CommandLine.Command(
      name = "set",
      description = {
        "Add a tag to a point, and stop its waiting commands. Without a point list, tag the point that commands address.",
        "Exit 1 if the tag is set, but a claimed command may still move the equipment."
      })
  static final class SetTag extends PointActionCommand {
    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        required = true,
        description = "What a refused console is told.")
    private String reason = "";

    @Option(
        names = "--exact-name",
        description = "Accept an unpublished name that could be a list or range, such as 52-1.")
    private boolean isExactName;

    @Override
    int runAction(Connection connection, Target target) throws IOException {
      if (!isExactName
          && Values.isPointList(target.point())
          && !connection.awaitResult(
              new PointListClient(connection.getGridClient())
                  .probePoint(target.substation(), target.point()))) {
        throw Values.createPointListRefusal(target.point(), "--exact-name");
      }
      TagSet.Receipt receipt =
          connection.applyUpdate(
              new TagSet(
                  target.substation(),
                  target.point(),
                  Values.parseText("--reason", reason),
                  target.operator()));
      getOutput()
          .println(
              "tag "
                  + receipt.tagNumber()
                  + " is set on "
                  + target.describePoint()
                  + "; waiting commands stopped: "
                  + receipt.refusedCount()
                  + "; already claimed: "
                  + receipt.claimedCount());
      for (long number : receipt.claimedCommandNumbers()) {
        getOutput()
            .println(
                "command "
                    + number
                    + " is already claimed, or its claim may be lost, and may still move the equipment");
      }
      printBlockedCommands(connection, target);
      return receipt.claimedCount() == 0 ? 0 : EXIT_NEGATIVE;
    }

    /** The tag is set, so a failure of this read is no failure of the command. */
    private void printBlockedCommands(Connection connection, Target target) {
      Optional<ListedPoint> listed =
          new PointListClient(connection.getGridClient())
              .readListedPoint(target.substation(), target.point())
              .exceptionally(failure -> Optional.empty())
              .join();
      if (listed.isEmpty() || listed.get().definition().type().isCommand()) {
        return;
      }
      if (listed.get().commandAddresses().isEmpty()) {
        printNotice("the tag blocks nothing: no listed command has this point as its feedback");
      } else {
        getOutput().println("it blocks commands=" + listed.get().commandAddresses());
      }
    }
  }

  @CommandLine.Command(name = "clear", description = "Remove one tag, by its reason or number.")
  static final class ClearTag extends PointActionCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "The reason that the tag has.")
    private @Nullable String reason;

    @Option(names = "--tag", paramLabel = "N", description = "Its number, from `tag list`.")
    private long number;

    @Override
    int runAction(Connection connection, Target target) throws IOException {
      if (reason == null && number == 0) {
        throw new IllegalArgumentException("missing option: --reason TEXT or --tag N");
      }
      Tag tag =
          connection.applyUpdate(
              new TagClear(
                  target.substation(),
                  target.point(),
                  number,
                  reason == null ? "" : Values.parseText("--reason", reason),
                  target.operator()));
      getOutput()
          .println(
              Values.formatText(
                  "tag "
                      + tag.number()
                      + " is cleared from "
                      + target.describePoint()
                      + "; "
                      + tag.setBy()
                      + " had set it: "
                      + tag.reason()));
      return 0;
    }
  }

  @CommandLine.Command(
      name = "list",
      description =
          "List the tags of all of a console's groups: substation, point, number, time, who set it, and reason.")
  static final class ListTags extends ListCommand<Tag> {
    @Override
    GridQuery.RangeQuery<Tag> createQuery(PointRange range) {
      return new GridQuery.ListTags(range);
    }

    @Override
    ObjectNode putEntry(ObjectNode object, Tag tag) {
      return ControlRoomJson.putTag(object, tag);
    }

    @Override
    List<Object> listColumns(Tag tag) {
      List<Object> columns =
          new ArrayList<>(
              List.of(
                  ClientId.ofSubstation(tag.substation()),
                  tag.point(),
                  "tag " + tag.number(),
                  Values.formatTime(tag.timestampMicros()),
                  tag.setBy(),
                  tag.reason()));
      if (!tag.name().isEmpty()) {
        columns.add(tag.name());
      }
      return columns;
    }
  }
}
