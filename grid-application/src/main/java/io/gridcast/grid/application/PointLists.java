package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointListPage;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Applies the steps of a point list's import, and answers the reads of a list. */
final class PointLists {

  private static final int MOVED_ROWS_PER_SWEEP = 128;
  private static final int REVISIONS_PER_PAGE = 128;

  /** Leaves room for the page's header. */
  private static final int MAX_PAGE_BYTES = StateMachine.MAX_QUERY_RESULT_BYTES - 256;

  private final Transaction transaction;
  private final Message message;
  private final int substation;
  private final PointListRow header;

  private PointLists(Transaction transaction, Message message, int substation) {
    this.transaction = transaction;
    this.message = message;
    this.substation = substation;
    header = new PointListRow(transaction, substation);
  }

  static PointListUpdate.Receipt applyUpdate(
      Message message, PointListUpdate update, CommandHooks hooks, Transaction transaction) {
    requirePermission(message.sender(), transaction);
    SubstationMarkers.requireSubstation(transaction, update.substation());
    return new PointLists(transaction, message, update.substation()).applyStep(update, hooks);
  }

  static byte[] applyPermission(
      Message message, PointListPermission update, Transaction transaction) {
    byte[] key = Table.POINT_LIST_EDITORS.createKey(update.console());
    boolean wasPermitted = transaction.get(key) != null;
    if (update.isPermitted()) {
      transaction.requireKnownClient(ClientId.ofConsole(update.console()));
      transaction.put(key, GridFormat.putVersion(new Encoder(1)).toBytes());
    } else {
      transaction.delete(key);
    }
    return GridFormat.putVersion(new Encoder(2)).putBoolean(wasPermitted).toBytes();
  }

  static PointListPage readPage(GridQuery.ReadPointList query, StateReader state) {
    PointListRow header = new PointListRow(state, query.substation());
    List<PointDefinition> definitions = new ArrayList<>();
    int byteCount = 0;
    for (Map.Entry<byte[], byte[]> row :
        new ListedPoints(state, query.substation(), header.active)
            .scanDefinitions(query.afterAddress() + 1L, PointListPage.MAX_DEFINITION_COUNT)) {
      byteCount += row.getValue().length;
      if (byteCount > MAX_PAGE_BYTES) {
        break;
      }
      definitions.add(decodeDefinition(row));
    }
    return new PointListPage(header.revision, header.getPointCount(), definitions);
  }

  static Page<PointListStatus> listRevisions(PointRange range, StateReader state) {
    List<PointListStatus> entries = new ArrayList<>();
    int substation = 0;
    for (Map.Entry<byte[], byte[]> row :
        state.scan(
            Table.POINT_LISTS.createKey(range.firstSubstation()),
            Table.POINT_LISTS.createKey(range.lastSubstation() + 1),
            REVISIONS_PER_PAGE)) {
      Decoder key = new Decoder(row.getKey());
      key.getByte();
      substation = key.getInt();
      PointListRow header = new PointListRow(state, substation);
      entries.add(
          new PointListStatus(substation, false, header.revision, header.getPointCount(), ""));
    }
    boolean isLast = entries.size() < REVISIONS_PER_PAGE || substation == range.lastSubstation();
    return new Page<>(
        entries, isLast ? null : new PointRange(substation + 1, null, range.lastSubstation()));
  }

  private static void requirePermission(ClientId sender, StateReader state) {
    if (sender.role() == Role.SUBSTATION
        || (sender.role() == Role.CONSOLE
            && state.get(Table.POINT_LIST_EDITORS.createKey(sender.index())) == null)) {
      throw new RejectedMessageException(
          sender
              + " may not change a point list: that needs the administrator, or a console that"
              + " `gridcast point permit` has named");
    }
  }

  static PointDefinition decodeDefinition(Map.Entry<byte[], byte[]> row) {
    return GridFormat.decode(row.getValue(), ListedPoint::readFrom).definition();
  }

  private PointListUpdate.Receipt applyStep(PointListUpdate update, CommandHooks hooks) {
    if (update instanceof PointListUpdate.Begin begin) {
      header.importId = begin.importId();
      header.lastCheckedTagNumber = 0;
      if (header.spare != null && header.deletionAddress == PointListRow.NOT_DELETING) {
        header.deletionAddress = 0;
      }
    } else if (update instanceof PointListUpdate.Stage stage) {
      stageDefinitions(stage);
      header.lastCheckedTagNumber = 0;
    } else if (update instanceof PointListUpdate.Activate activate) {
      activateList(activate, hooks);
    } else if (header.hasUncheckedValues) {
      checkValues();
      PointListDeletion.scheduleDeletion(
          substation, header, message.timestampMicros(), transaction);
    } else {
      PointListDeletion.deleteRows(substation, header, transaction);
    }
    transaction.setStreamPayload(createStatus(update).encode());
    header.hasUnreportedMove = false;
    transaction.put(Table.POINT_LISTS.createKey(substation), header.encode());
    return new PointListUpdate.Receipt(header.revision, header.needsSweep(), header.importId != 0);
  }

  private PointListStatus createStatus(PointListUpdate update) {
    String operator =
        update instanceof PointListUpdate.Activate activate && header.importId == 0
            ? activate.operator()
            : null;
    return new PointListStatus(
        substation,
        operator != null || header.hasUnreportedMove,
        header.revision,
        header.getPointCount(),
        Objects.requireNonNullElse(operator, ""));
  }

  private void requireStagedCount(long importId, int expectedCount) {
    if (importId == 0 || importId != header.importId) {
      throw new RejectedMessageException(
          "the import is no longer in progress: another one for substation-"
              + substation
              + " has begun");
    }
    if (header.needsSweep()) {
      throw new RejectedMessageException("the previous import has not been swept");
    }
    int stagedCount = header.spare == null ? 0 : header.spare.pointCount();
    if (stagedCount != expectedCount) {
      throw new RejectedMessageException(
          "the import has stagedCount=" + stagedCount + ", not " + expectedCount);
    }
  }

  private void stageDefinitions(PointListUpdate.Stage stage) {
    requireStagedCount(stage.importId(), stage.firstIndex());
    int pointCount = stage.firstIndex() + stage.definitions().size();
    if (pointCount > PointList.MAX_POINT_COUNT) {
      throw new RejectedMessageException(
          "pointCount=" + pointCount + " exceeds " + PointList.MAX_POINT_COUNT);
    }
    int number = header.spare == null ? ++header.lastGenerationNumber : header.spare.number();
    header.spare = new PointListRow.Generation(number, pointCount, message.sender());
    ListedPoints staged = new ListedPoints(transaction, substation, header.spare);
    Map<Integer, byte[]> buckets = new TreeMap<>();
    // These reads come first, so that a miss of the cache repeats little work.
    for (int index = 0; index < ListedPoints.NAME_BUCKET_COUNT; index++) {
      byte[] stored = transaction.get(staged.createNameKey(index));
      if (stored != null) {
        buckets.put(index, stored);
      }
    }
    for (PointDefinition definition : stage.definitions()) {
      int bucketIndex = ListedPoints.computeBucket(definition.name());
      byte[] bucket = buckets.get(bucketIndex);
      byte[] key = staged.createDefinitionKey(definition.address());
      if (staged.findName(definition.name(), bucket) != null || transaction.get(key) != null) {
        throw new RejectedMessageException(
            "address=" + definition.address() + " or name=" + definition.name() + " is repeated");
      }
      transaction.put(key, new ListedPoint(definition, List.of()).encode());
      buckets.put(bucketIndex, ListedPoints.appendName(bucket, definition));
      if (definition.feedbackAddress() != null) {
        linkFeedback(staged, definition, definition.feedbackAddress());
      }
    }
    buckets.forEach((index, bucket) -> transaction.put(staged.createNameKey(index), bucket));
  }

  private void linkFeedback(ListedPoints staged, PointDefinition command, int address) {
    ListedPoint position = staged.findAddress(address);
    if (position == null) {
      throw new RejectedMessageException("feedbackAddress=" + address + " has not been staged");
    }
    ListedPoint linked;
    try {
      linked = position.withCommand(command);
    } catch (IllegalArgumentException e) {
      throw new RejectedMessageException(String.valueOf(e.getMessage()));
    }
    transaction.put(staged.createDefinitionKey(address), linked.encode());
  }

  private void activateList(PointListUpdate.Activate activate, CommandHooks hooks) {
    requireStagedCount(activate.importId(), activate.pointCount());
    PointListRow.Generation previous = header.active;
    ListedPoints previousList = new ListedPoints(transaction, substation, previous);
    ListedPoints nextList = new ListedPoints(transaction, substation, header.spare);
    for (PointId name : hooks.listSelectedNames(substation)) {
      PointId address = previousList.resolvePoint(name);
      if (address.hasNumber() && !address.equals(nextList.resolvePoint(name))) {
        throw new RejectedMessageException(
            "extension "
                + hooks.getName()
                + " selects point="
                + address
                + " by name="
                + name
                + ", which the new list changes; change the extension first");
      }
    }
    TagTransfer tags = new TagTransfer(transaction, substation, nextList);
    if (!tags.checkTags(previousList, header)) {
      return;
    }
    tags.refuseCommands(message);
    new Selections(transaction, substation, message).requireUnchanged(nextList);

    header.active = header.spare;
    header.spare = previous;
    header.deletionAddress = previous == null ? PointListRow.NOT_DELETING : 0;
    header.importId = 0;
    header.hasUncheckedValues = true;
    header.revision = Numbering.createNextNumber(header.revision, transaction);
    SubstationAccount account = new SubstationAccount(transaction, substation);
    account.appendHistory(
        message.timestampMicros(),
        new GridEvent.PointListChange(message.sender(), createStatus(activate)));
    account.save();
  }

  /** A contact that has failed before the import reports no further change. */
  private void checkValues() {
    ListedPoints list = ListedPoints.createActive(transaction, substation, header);
    if (Tags.moveNamedTags(substation, list, MOVED_ROWS_PER_SWEEP, transaction)) {
      return;
    }
    Alarms alarms = new Alarms(transaction, substation, message, true);
    NamedValues values = new NamedValues(transaction, substation, list, alarms);
    GatewayLease lease = new GatewayLease(transaction, substation, message);
    List<byte[]> rows = Telemetry.scanRows(substation, header.lastCheckedPoint, transaction);
    boolean hasNewName = false; // A move to a name adds a row that the scan lacks.
    boolean isComplete = rows.size() < GridQuery.ListPoints.PAGE_SIZE;
    for (byte[] stored : rows) {
      PointRow row = PointRow.decode(stored);
      PointId point = row.state().point();
      if (values.getMoveCount() == MOVED_ROWS_PER_SWEEP || (hasNewName && !point.hasNumber())) {
        isComplete = false;
        break;
      }
      header.lastCheckedPoint = point;
      if (values.tryMoveRow(row)) {
        hasNewName |= point.hasNumber();
      } else {
        alarms.checkStoredValue(list, row, lease);
      }
    }
    alarms.saveAccount();
    header.hasUnreportedMove |= values.getMoveCount() > 0;
    if (isComplete && !hasNewName) {
      header.hasUncheckedValues = false;
      header.lastCheckedPoint = null;
    }
  }
}
