package io.gridcast.bench.check;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.MalformedDataException;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.HistoryEntry;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.history.RecordDigest;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.WorkloadPointList;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.StandingClaim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An independent model of the grid application. It replays the messages that clients sent, computes
 * each answer and compares it with the one that the client accepted. It shares only the encodings
 * with the state machine.
 */
final class GridModel {
  private final RecordLayout records;
  private final ViolationLog violations;
  private final boolean hasExtension;
  private long currentLogIndex;
  private long maxCallMicros;

  /** The value of {@code maxCallMicros} before the entry at {@code currentLogIndex}. */
  private long minCallMicros;

  private final Map<Key, Register> registers = new HashMap<>();
  private final Map<Integer, List<PointState>> listedPoints = new TreeMap<>();
  private final Map<Key, Call> commands = new HashMap<>();
  private final Set<Key> grantedCommands = new HashSet<>();
  private long readRecordCount;

  private enum Table {
    POINT,
    RECORD,
    COMMAND_COUNTER,
    COMMAND
  }

  private record Key(Table table, int substation, long number) {}

  /** A counter of writes, and the last of them. */
  private static final class Register {
    long version;
    @Nullable Call lastWrite;

    /** Writes without an answer. Each may have been applied, so answers cannot be predicted. */
    int unknownWriteCount;

    Register(long version) {
      this.version = version;
    }
  }

  GridModel(RecordLayout records, ViolationLog violations, boolean hasExtension) {
    this.hasExtension = hasExtension;
    this.records = records;
    this.violations = violations;
  }

  /** Notes, before the replay, a call whose outcome is unknown. */
  void addUnknownCall(Call call) {
    if (!call.getKind().isQuery() && !call.getKind().isResponse()) {
      getRegister(call).unknownWriteCount++;
    }
  }

  /** Applies the next call in the agreed order. */
  void applyCall(Call call) {
    if (hasExtension && Receipts.hasCallMicros(call)) {
      checkCallOrder(call);
    }
    switch (call.getKind()) {
      case TELEMETRY, ALARM, RECORD_LOAD, RECORD_OVERWRITE -> applyWrite(call);
      case COMMAND -> {
        applyWrite(call);
        commands.put(
            new Key(Table.COMMAND, call.invocation().substation(), Receipts.getNumber(call)), call);
      }
      case COMMAND_CLAIM, STANDING_GRANT -> checkGrant(call);
      case COMMAND_RESULT -> checkCommandResult(call);
      case LIST_POINTS -> addListedPoints(call);
      case RECORD_QUERY, READ_RECORD -> checkRecord(call);
    }
  }

  /** Checks a rejection, after the replay. Only the claim of an expired command is invalid. */
  void checkRejection(Call call) {
    if (call.getKind() == Invocation.Kind.COMMAND_CLAIM
        && call.formatResult().equals(CommandClaim.Status.EXPIRED.getRejectionReason())) {
      Call command = findCommand(call);
      if (command == null || call.answeredMicros() >= Receipts.getEarliestExpiryMicros(command)) {
        return;
      }
    }
    violations.add(Kind.WRONG_ANSWER, () -> call + " is valid, but: " + call.formatResult());
  }

  /** Compares the points that the final queries listed with the model; returns their count. */
  long checkListedPoints() {
    Map<Key, PointState> listed = new HashMap<>();
    listedPoints.forEach(
        (substation, points) ->
            points.forEach(
                point ->
                    listed.put(new Key(Table.POINT, substation, point.point().number()), point)));
    long listedCount = listed.size();
    registers.forEach(
        (key, register) -> {
          PointState actual = listed.remove(key);
          Call write = register.lastWrite;
          if (key.table == Table.POINT
              && listedPoints.containsKey(key.substation)
              && register.unknownWriteCount == 0
              && write != null) {
            PointId point = PointId.ofNumber((int) key.number);
            PointState expected =
                new PointState(
                    point,
                    (double) write.getId(),
                    Quality.GOOD,
                    0,
                    getCallMicros(write),
                    register.version);
            if (!expected.equals(actual)) {
              violations.add(
                  Kind.READ_BACK, () -> "after " + write + " read " + actual + ", not " + expected);
            }
          }
        });
    listed.forEach(
        (key, point) ->
            violations.add(
                Kind.READ_BACK, () -> "substation-" + key.substation + " never wrote " + point));
    return listedCount;
  }

  long getReadRecordCount() {
    return readRecordCount;
  }

  boolean hasExtension() {
    return hasExtension;
  }

  /** Deferred calls apply in the order of their commits, so their times never decrease. */
  private void checkCallOrder(Call call) {
    if (call.logIndex() > currentLogIndex) {
      currentLogIndex = call.logIndex();
      minCallMicros = maxCallMicros;
    }
    long callMicros = getCallMicros(call);
    if (callMicros < minCallMicros) {
      violations.add(
          Kind.WRONG_ANSWER,
          () ->
              call + " has callMicros=" + callMicros + ", before that of an earlier entry's call");
    }
    maxCallMicros = Math.max(maxCallMicros, callMicros);
  }

  private Register getRegister(Call call) {
    Invocation invocation = call.invocation();
    Key key =
        switch (call.getKind()) {
          case TELEMETRY, ALARM -> new Key(Table.POINT, invocation.substation(), invocation.key());
          case COMMAND -> new Key(Table.COMMAND_COUNTER, invocation.substation(), 0);
          default -> new Key(Table.RECORD, invocation.substation(), invocation.key());
        };
    return registers.computeIfAbsent(
        key, unused -> new Register(key.table == Table.RECORD && records.isComputed() ? 1 : 0));
  }

  private void applyWrite(Call call) {
    Register register = getRegister(call);
    long expectedVersion = register.version + 1;
    long version = Receipts.getNumber(call);
    Encodable expected = computeResult(call, expectedVersion, register.lastWrite);
    boolean isExplained =
        register.unknownWriteCount > 0
            && version > expectedVersion
            && version <= expectedVersion + register.unknownWriteCount;
    if (!isExplained && !Receipts.hasResult(call, expected)) {
      Supplier<String> evidence =
          () ->
              call
                  + " returned "
                  + call.formatResult()
                  + " (number="
                  + version
                  + "), not "
                  + expected;
      violations.add(Kind.WRONG_ANSWER, evidence);
      if (version > expectedVersion) {
        violations.add(Kind.DUPLICATED_MESSAGE, evidence);
      } else if (version < expectedVersion && version != Receipts.MALFORMED) {
        violations.add(Kind.LOST_MESSAGE, evidence);
      }
    }
    // Following the answer keeps one fault from being reported for every later write.
    register.version = version == Receipts.MALFORMED ? expectedVersion : version;
    register.lastWrite = call;
  }

  /**
   * A call that waits for an extension has the time of its own entry, and its reply that of the
   * decision. Only the result shows the former, which must lie within the call's latency.
   */
  long getCallMicros(Call call) {
    if (!hasExtension) {
      return call.timestampMicros();
    }
    long resultMicros = Receipts.getCallMicros(call);
    long waitMicros = call.timestampMicros() - resultMicros;
    boolean isPossible =
        waitMicros >= 0 && waitMicros <= call.answeredMicros() - call.invocation().sentMicros();
    return isPossible ? resultMicros : call.timestampMicros();
  }

  private Encodable computeResult(Call call, long version, @Nullable Call previousWrite) {
    long timestampMicros = getCallMicros(call);
    return switch (call.getKind()) {
      case TELEMETRY, ALARM ->
          new PointUpdate.Receipt(
              version, previousWrite == null ? 0 : (double) previousWrite.getId(), timestampMicros);
      case COMMAND -> new Command.Receipt(version, Receipts.getExpiryMicros(call));
      default -> describeRecord(call, version);
    };
  }

  private RecordInfo describeRecord(Call write, long version) {
    int dataBytes = write.invocation().byteCount() - RecordWrite.OVERHEAD_BYTES;
    return new RecordInfo(write.invocation().key(), version, dataBytes, getCallMicros(write));
  }

  /** Returns null for a command whose own outcome is unknown. */
  private @Nullable Call findCommand(Call claim) {
    return commands.get(
        new Key(Table.COMMAND, claim.invocation().substation(), claim.invocation().key()));
  }

  /** Checks, after the replay, that the grant is from its command's entry, and was used in time. */
  void checkStandingGrant(Call claim) {
    checkGrant(claim);
    Call command = findCommand(claim);
    if (command != null
        && (claim.logIndex() != command.logIndex()
            || claim.invocation().sentMicros() - command.answeredMicros()
                > StandingClaim.MAX_GRANT_AGE_MICROS)) {
      violations.add(Kind.WRONG_ANSWER, () -> claim + " is no recent grant of " + command);
    }
  }

  private void checkGrant(Call claim) {
    if (!grantedCommands.add(
        new Key(Table.COMMAND, claim.invocation().substation(), claim.invocation().key()))) {
      violations.add(Kind.DUPLICATED_MESSAGE, () -> claim + " is the second grant of its command");
    }
    Call command = findCommand(claim);
    if (command == null) {
      return;
    }
    long expiryMicros = Receipts.getExpiryMicros(command);
    CommandClaim.Receipt grant =
        new CommandClaim.Receipt(CommandClaim.Status.GRANTED, getCallMicros(claim), expiryMicros);
    if (getCallMicros(claim) >= expiryMicros || !Receipts.hasResult(claim, grant)) {
      violations.add(
          Kind.WRONG_ANSWER,
          () -> claim + " returned " + claim.formatResult() + " for expiryMicros=" + expiryMicros);
    }
  }

  /** A substation reports each command once, so the group must never call it a duplicate. */
  private void checkCommandResult(Call call) {
    if (Receipts.hasResult(call, CommandResult.Receipt.DUPLICATE)) {
      violations.add(Kind.DUPLICATED_MESSAGE, () -> call + " was answered as a duplicate");
    } else if (!Receipts.hasResult(call, CommandResult.Receipt.DELIVERED)
        && !Receipts.hasResult(call, CommandResult.Receipt.RECORDED)) {
      violations.add(Kind.WRONG_ANSWER, () -> call + " returned " + call.formatResult());
    }
  }

  private void addListedPoints(Call call) {
    int substation = call.invocation().substation();
    List<PointState> points = listedPoints.computeIfAbsent(substation, unused -> new ArrayList<>());
    try {
      new GridQuery.ListPoints(substation, null)
          .decodeResult(call.result())
          .forEach(point -> points.add(WorkloadPointList.removeLabel(point)));
    } catch (MalformedDataException e) {
      violations.add(Kind.WRONG_ANSWER, () -> call + " is malformed: " + e.getMessage());
    }
  }

  private void checkRecord(Call call) {
    Register register = getRegister(call);
    Call write = register.lastWrite;
    readRecordCount++;
    if ((write != null || records.isComputed()) && register.unknownWriteCount == 0) {
      RecordDigest expected =
          write == null
              ? describePreloadedRecord(call)
              : new RecordDigest(
                  describeRecord(write, register.version), write.invocation().checksum());
      if (!Receipts.hasResult(call, expected)) {
        violations.add(
            Kind.READ_BACK, () -> call + " returned " + call.formatResult() + ", not " + expected);
      }
    }
  }

  /** The seed determines all but the time of the write, which is taken from the answer. */
  private RecordDigest describePreloadedRecord(Call read) {
    Invocation invocation = read.invocation();
    long timestampMicros =
        read.result().length == 0
            ? 0
            : RecordInfo.readFrom(new Decoder(read.result())).timestampMicros();
    return new RecordDigest(
        new RecordInfo(invocation.key(), 1, records.recordBytes(), timestampMicros),
        HistoryEntry.computeChecksum(
            records.createPreloadedData(invocation.substation(), invocation.key())));
  }
}
