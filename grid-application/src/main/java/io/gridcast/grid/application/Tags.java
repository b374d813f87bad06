package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The tags of points. A point's tags share a row, so that a command checks them with one get. */
final class Tags {
  private static final String REFUSAL_PREFIX = "the point is tagged: ";

  private Tags() {}

  /**
   * Rejects a command to a tagged point. The point's name is left out, so that no reason is cut.
   */
  static void requireUntagged(Command command, StateReader state) {
    List<Tag> tags = readTags(command.substation(), command.point(), state);
    if (!tags.isEmpty()) {
      throw new RejectedMessageException(REFUSAL_PREFIX + describeTags(tags));
    }
  }

  static TagSet.Receipt setTag(
      Actor actor,
      Message message,
      TagSet update,
      SubstationAccount account,
      Transaction transaction) {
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
    writeTags(update, tags, transaction);
    return CommandRefusals.refusePoint(
        update, number, REFUSAL_PREFIX + update.reason(), message, transaction);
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
    writeTags(update, tags, transaction);
    transaction.creditUsage(ClientId.ofConsole(tag.setBy().console()), tag.encode().length);
    return tag;
  }

  static Page<Tag> listTags(PointRange range, StateReader state) {
    return Pages.readPage(Table.TAGS, range, state, Tags::decodeRow);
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

  private static void writeTags(OperatorUpdate<?> update, List<Tag> tags, Transaction transaction) {
    byte[] key = Table.TAGS.createKey(update.substation(), update.point());
    if (tags.isEmpty()) {
      transaction.delete(key);
    } else {
      transaction.put(key, GridFormat.putVersion(new Encoder(128)).putList(tags).toBytes());
    }
  }
}
