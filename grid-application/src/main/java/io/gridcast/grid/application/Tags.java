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
  private static final String REFUSAL_PREFIX = "the point is tagged: ";

  private Tags() {}

  /**
   * Rejects a command if its point or its feedback is tagged. No name is given, so that no reason
   * is cut.
   */
  static void requireUntagged(
      int substation, PointId point, @Nullable Integer feedbackAddress, StateReader state) {
    List<Tag> tags = new ArrayList<>(readTags(substation, point, state));
    if (feedbackAddress != null) {
      tags.addAll(readTags(substation, PointId.ofNumber(feedbackAddress), state));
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
    return CommandRefusals.refusePoints(
        update.substation(), refusals, list, number, message, transaction);
  }

  /**
   * Rejects the message unless each tag protects the same equipment under {@code next}. A tag on
   * one of its names moves to the address.
   */
  static void transferTags(
      int substation,
      ListedPoints previous,
      ListedPoints next,
      Message message,
      Transaction transaction) {
    Map<PointId, String> refusals = CommandRefusals.createPointMap();
    for (byte[] row :
        Table.TAGS.scanValues(
            transaction,
            substation,
            Table.TAGS.createKey(substation),
            Quotas.MAX_TAGS_PER_SUBSTATION)) {
      List<Tag> tags = decodeRow(row);
      PointId point = tags.get(0).point();
      ListedPoint listed = next.findPoint(point);
      String conflict = ListedPoint.findTagConflict(point, previous.findPoint(point), listed);
      if (listed == null || !conflict.isEmpty()) {
        throw new RejectedMessageException(conflict);
      }
      PointId address = listed.definition().getPoint();
      if (!point.hasNumber()) {
        List<Tag> merged = new ArrayList<>(readTags(substation, address, transaction));
        tags.forEach(tag -> merged.add(tag.withPoint(address, "")));
        if (merged.size() > Quotas.MAX_TAGS_PER_POINT) {
          throw new RejectedMessageException(
              "point=" + address + " would exceed its quota of tags with those of " + point);
        }
        merged.sort(Comparator.comparingLong(Tag::number));
        writeTags(substation, point, List.of(), transaction);
        writeTags(substation, address, merged, transaction);
      }
      addRefusals(refusals, address, listed, tags.get(0).reason());
    }
    if (!refusals.isEmpty()) { // A tag may now block a command that is already waiting.
      CommandRefusals.refusePoints(substation, refusals, next, 0, message, transaction);
    }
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
          return listed == null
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
