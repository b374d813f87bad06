package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tags of points. A point's tags share a row, so that a command checks them with one get. */
final class Tags {
  static final String REFUSAL_PREFIX = "the point is tagged: ";

  private Tags() {}

  /**
   * Rejects a command if its point or its feedback is tagged. No name is given, so that no reason
   * is cut.
   */
  static void requireUntagged(
      int substation,
      PointId point,
      @Nullable Integer feedbackAddress,
      ListedPoints list,
      StateReader state) {
    List<Tag> tags = readListedTags(substation, point, list, state);
    if (feedbackAddress != null) {
      tags.addAll(readListedTags(substation, PointId.ofNumber(feedbackAddress), list, state));
    }
    if (!tags.isEmpty()) {
      throw new RejectedMessageException(REFUSAL_PREFIX + describeTags(tags));
    }
  }

  static TagSet.Receipt setTag(
      Actor actor,
      Message message,
      TagSet update,
      ListedPoints list,
      SubstationAccount account,
      Transaction transaction) {
    ListedPoint listed = list.requirePoint(update.point());
    List<Tag> tags = new ArrayList<>(readTags(update.substation(), update.point(), transaction));
    if (tags.size() >= Quotas.MAX_TAGS_PER_POINT) {
      throw new RejectedMessageException(
          "point=" + update.point() + " has reached its quota of " + tags.size() + " tags");
    }
    account.addTags(1);
    long number = account.getNextHistorySequence();
    tags.add(
        new Tag(
            update.substation(),
            update.point(),
            number,
            update.reason(),
            actor,
            message.timestampMicros()));
    writeTags(update.substation(), update.point(), tags, transaction);
    Map<PointId, String> refusals = CommandRefusals.createPointMap();
    addRefusals(refusals, update.point(), listed, update.reason());
    return CommandRefusals.refuseCommands(
        update.substation(),
        CommandRefusals.createRefusalFinder(refusals, list),
        number,
        message,
        transaction);
  }

  /** Moves up to {@code maxCount} rows to their addresses, and returns whether there were any. */
  static boolean moveNamedTags(
      int substation, ListedPoints list, int maxCount, Transaction transaction) {
    // Without a list the names stay, and with one no tag has an unlisted name.
    List<List<Tag>> rows =
        list.isPresent()
            ? scanRows(substation, PointId.ofNumber(Integer.MAX_VALUE), maxCount, transaction)
            : List.of();
    for (List<Tag> tags : rows) {
      PointId name = tags.get(0).point();
      moveTags(substation, name, list.resolvePoint(name), transaction);
    }
    return !rows.isEmpty();
  }

  static void moveTags(int substation, PointId name, PointId address, Transaction transaction) {
    List<Tag> named = readTags(substation, name, transaction);
    if (!named.isEmpty()) {
      writeTags(substation, name, List.of(), transaction);
      List<Tag> merged = new ArrayList<>(readTags(substation, address, transaction));
      named.forEach(tag -> merged.add(tag.withPoint(address, "")));
      merged.sort(Comparator.comparingLong(Tag::number));
      writeTags(substation, address, merged, transaction);
    }
  }

  /** Returns the rows after {@code afterPoint}, or from the first if that is null. */
  static List<List<Tag>> scanRows(
      int substation, @Nullable PointId afterPoint, int maxCount, StateReader state) {
    return Table.TAGS
        .scanValues(state, substation, Table.TAGS.createKeyAfter(substation, afterPoint), maxCount)
        .stream()
        .map(Tags::decodeRow)
        .toList();
  }

  /** Until the sweep, a tag from before the first list may still have the point's name. */
  private static List<Tag> readListedTags(
      int substation, PointId point, ListedPoints list, StateReader state) {
    List<Tag> tags = new ArrayList<>(readTags(substation, point, state));
    ListedPoint listed = list.isUnswept() ? list.findPoint(point) : null;
    if (listed != null) {
      tags.addAll(readTags(substation, new PointId(-1, listed.definition().name()), state));
    }
    return tags;
  }

  private static void addRefusals(
      Map<PointId, String> refusals, PointId tagged, @Nullable ListedPoint listed, String reason) {
    refusals.put(tagged, REFUSAL_PREFIX + reason);
    if (listed != null) {
      listed
          .commandAddresses()
          .forEach(address -> refusals.put(PointId.ofNumber(address), REFUSAL_PREFIX + reason));
    }
  }

  static Tag clearTag(TagClear update, SubstationAccount account, Transaction transaction) {
    List<Tag> tags = new ArrayList<>(readTags(update.substation(), update.point(), transaction));
    if (tags.isEmpty()) {
      throw new RejectedMessageException("point=" + update.point() + " has no tag");
    }
    List<Tag> matches = tags.stream().filter(update::matchesTag).toList();
    if (matches.isEmpty()) {
      throw new RejectedMessageException("no tag matches; the point has: " + describeTags(tags));
    }
    if (matches.size() > 1) {
      throw new RejectedMessageException(
          "tags="
              + matches.stream()
                  .map(match -> "" + match.number())
                  .collect(Collectors.joining(", ", "[", "]"))
              + " have that reason; specify one by its number");
    }
    Tag tag = matches.get(0);
    tags.remove(tag);
    account.addTags(-1);
    writeTags(update.substation(), update.point(), tags, transaction);
    transaction.creditUsage(ClientId.ofConsole(tag.setBy().console()), tag.encode().length);
    return tag;
  }

  static Page<Tag> listTags(PointRange range, StateReader state) {
    IntFunction<ListedPoints> lists = ListedPoints.createCursor(state);
    return Pages.readPage(
        Table.TAGS,
        range,
        state,
        stored -> {
          List<Tag> tags = decodeRow(stored);
          ListedPoint listed = lists.apply(tags.get(0).substation()).findPoint(tags.get(0).point());
          return listed == null || !tags.get(0).point().hasNumber()
              ? tags
              : tags.stream()
                  .map(tag -> tag.withPoint(tag.point(), listed.definition().name()))
                  .toList();
        });
  }

  private static String describeTags(List<Tag> tags) {
    return tags.stream()
        .map(tag -> tag.reason() + " (tag " + tag.number() + " by " + tag.setBy() + ")")
        .collect(Collectors.joining("; "));
  }

  private static List<Tag> readTags(int substation, PointId point, StateReader state) {
    byte[] stored = state.get(Table.TAGS.createKey(substation, point));
    return stored == null ? List.of() : decodeRow(stored);
  }

  private static List<Tag> decodeRow(byte[] stored) {
    return GridFormat.checkVersion(new Decoder(stored))
        .getList(Quotas.MAX_TAGS_PER_POINT, Tag::readFrom);
  }

  private static void writeTags(
      int substation, PointId point, List<Tag> tags, Transaction transaction) {
    byte[] key = Table.TAGS.createKey(substation, point);
    if (tags.isEmpty()) {
      transaction.delete(key);
    } else {
      transaction.put(key, GridFormat.putVersion(new Encoder(128)).putList(tags).toBytes());
    }
  }
}
