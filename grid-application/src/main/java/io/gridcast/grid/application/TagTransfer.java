package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a substation's tags protect the same equipment under a new list. Each check seeks, so
 * many tags take several calls. These follow the tags' numbers, and so include a tag that is set
 * between two of them.
 */
final class TagTransfer {
  private static final int CHECKED_ROWS_PER_CALL = 128;

  private final Transaction transaction;
  private final int substation;
  private final ListedPoints next;
  private final List<List<Tag>> rows;
  private final Map<PointId, List<Tag>> tagsByPoint = CommandRefusals.createPointMap();

  TagTransfer(Transaction transaction, int substation, ListedPoints next) {
    this.transaction = transaction;
    this.substation = substation;
    this.next = next;
    rows = Tags.scanRows(substation, null, Quotas.MAX_TAGS_PER_SUBSTATION, transaction);
    rows.forEach(tags -> tagsByPoint.put(tags.get(0).point(), tags));
  }

  /** Rejects the message at a conflict, and returns whether all tags have been checked. */
  boolean checkTags(ListedPoints previous, PointListRow header) {
    List<List<Tag>> unchecked = new ArrayList<>(rows);
    long checkedNumber = header.lastCheckedTagNumber;
    unchecked.removeIf(tags -> findNextNumber(tags, checkedNumber) == 0);
    unchecked.sort(Comparator.comparingLong(tags -> findNextNumber(tags, checkedNumber)));
    for (List<Tag> tags : unchecked.subList(0, Math.min(unchecked.size(), CHECKED_ROWS_PER_CALL))) {
      PointId point = tags.get(0).point();
      ListedPoint listed = next.findPoint(point);
      String conflict = ListedPoint.findTagConflict(point, previous.findPoint(point), listed);
      if (listed == null || !conflict.isEmpty()) {
        throw new RejectedMessageException(conflict);
      }
      if (listTags(listed).size() > Quotas.MAX_TAGS_PER_POINT) {
        throw new RejectedMessageException(
            "point="
                + listed.definition().address()
                + " would exceed its quota of tags with those of "
                + listed.definition().name());
      }
      header.lastCheckedTagNumber = findNextNumber(tags, checkedNumber);
    }
    return unchecked.size() <= CHECKED_ROWS_PER_CALL;
  }

  /** Under the new list, a tag may block a command that is already waiting. */
  void refuseCommands(Message message) {
    if (!rows.isEmpty()) {
      CommandRefusals.refuseCommands(substation, this::findRefusal, 0, message, transaction);
    }
  }

  private @Nullable String findRefusal(Command command) {
    ListedPoint listed = next.findPoint(command.point());
    List<Tag> tags = listTags(listed);
    if (listed != null && listed.definition().feedbackAddress() != null) {
      tags.addAll(listTags(next.findAddress(listed.definition().feedbackAddress())));
    }
    if (command.binding() != null && command.binding().feedbackAddress() != null) {
      tags.addAll(getTags(PointId.ofNumber(command.binding().feedbackAddress())));
    }
    return tags.isEmpty() ? null : Tags.REFUSAL_PREFIX + tags.get(0).reason();
  }

  private List<Tag> listTags(@Nullable ListedPoint listed) {
    List<Tag> tags = new ArrayList<>();
    if (listed != null) {
      tags.addAll(getTags(listed.definition().getPoint()));
      tags.addAll(getTags(new PointId(-1, listed.definition().name())));
    }
    return tags;
  }

  private List<Tag> getTags(PointId point) {
    List<Tag> tags = tagsByPoint.get(point);
    return tags == null ? List.of() : tags;
  }

  /** Returns the lowest number of {@code tags} above {@code afterNumber}, or 0. */
  private static long findNextNumber(List<Tag> tags, long afterNumber) {
    for (Tag tag : tags) {
      if (tag.number() > afterNumber) {
        return tag.number();
      }
    }
    return 0;
  }
}
