package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A substation's report on one of its commands. The first report for a command is final.
 *
 * @param detail the cause, for an operator to read; may be empty
 * @param expiryMicros see {@link CommandClaim#expiryMicros}. The group does not store it.
 * @param checksum see {@link CommandReference#checksum}. The group does not store it.
 * @param hasAddedIdentity see {@link CommandReference#hasAddedIdentity}
 * @param keepsSelection whether a select keeps its selection although its status is {@code UNKNOWN}
 */
public record CommandResult(
    long commandNumber,
    Status status,
    String detail,
    long expiryMicros,
    long checksum,
    boolean hasAddedIdentity,
    boolean keepsSelection)
    implements GridUpdate<CommandResult.Receipt>, CommandReference {
  public static final int MAX_DETAIL_BYTES = 256;

  /** The reason with which the group rejects a second result. */
  public static final String DUPLICATE_REASON = "the command already has a result";

  private static final Status[] STATUSES = Status.values();

  /** The status code of {@code UNKNOWN} with {@code keepsSelection}. */
  private static final int KEPT_SELECTION_CODE = 0x83;

  /** What the substation did. */
  public enum Status {
    SUCCEEDED,
    /** The command was not carried out. */
    FAILED,
    /** The command was not carried out, because it expired first. */
    EXPIRED,
    /** The command may or may not have been carried out, and is not repeated. */
    UNKNOWN
  }

  /** What the group did with a report. */
  public enum Receipt implements Encodable {
    /** It is recorded and in the issuing console's outbox. */
    DELIVERED,
    /** It is recorded for {@link GridQuery.ReadCommand}, but the console's outbox is full. */
    RECORDED,
    /** The command already had a result, which stays. */
    DUPLICATE;

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(this);
    }
  }

  public CommandResult {
    GridFormat.checkCounter("commandNumber", commandNumber);
    GridFormat.checkText("detail", detail, MAX_DETAIL_BYTES);
    GridFormat.checkCounter("expiryMicros", expiryMicros);
    GridFormat.checkRange(
        "checksum", checksum, hasAddedIdentity ? 1 : 0, expiryMicros == 0 ? 0 : 0xffffffffL);
    keepsSelection &= status == Status.UNKNOWN;
  }

  public CommandResult(
      long commandNumber,
      Status status,
      String detail,
      long expiryMicros,
      long checksum,
      boolean hasAddedIdentity) {
    this(commandNumber, status, detail, expiryMicros, checksum, hasAddedIdentity, false);
  }

  public CommandResult(
      long commandNumber, Status status, String detail, long expiryMicros, long checksum) {
    this(commandNumber, status, detail, expiryMicros, checksum, false);
  }

  public CommandResult(long commandNumber, Status status, String detail, long expiryMicros) {
    this(commandNumber, status, detail, expiryMicros, 0);
  }

  public CommandResult(GridEvent.CommandIssued issued, Status status, String detail) {
    this(issued.commandNumber(), status, detail, issued.expiryMicros(), issued.computeChecksum());
  }

  /** Lacks the expiry, which {@code GridClient} adds if its outbox listener had the command. */
  public CommandResult(long commandNumber, Status status, String detail) {
    this(commandNumber, status, detail, 0);
  }

  /** For an {@code UNKNOWN} select whose positive confirmation may belong to an earlier one. */
  public CommandResult withKeptSelection() {
    return new CommandResult(
        commandNumber, status, detail, expiryMicros, checksum, hasAddedIdentity, true);
  }

  /** Returns whether an operate may follow a select that has this result. */
  public boolean permitsOperate() {
    return status == Status.SUCCEEDED || keepsSelection;
  }

  public CommandResult withExpiry(long value) {
    return withIdentity(value, 0);
  }

  @Override
  public CommandResult withIdentity(long commandExpiryMicros, long commandChecksum) {
    return new CommandResult(
        commandNumber, status, detail, commandExpiryMicros, commandChecksum, false, keepsSelection);
  }

  @Override
  public CommandResult withAddedIdentity(long commandExpiryMicros, long commandChecksum) {
    return new CommandResult(
        commandNumber, status, detail, commandExpiryMicros, commandChecksum, true, keepsSelection);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(
        bytes, decoder -> GridFormat.checkVersion(decoder).getEnum(Receipt.values()));
  }

  @Override
  public @Nullable Receipt decodeRejection(String reason, long timestampMicros) {
    return reason.equals(DUPLICATE_REASON) ? Receipt.DUPLICATE : null;
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.COMMAND_RESULT.writeHeader(encoder).putLong(commandNumber);
    if (keepsSelection) {
      encoder.putByte(KEPT_SELECTION_CODE);
    } else {
      encoder.putEnum(status);
    }
    encoder.putBytes(detail.getBytes(StandardCharsets.UTF_8));
    if (expiryMicros != 0) {
      encoder.putLong(expiryMicros);
    }
    GridFormat.putChecksum(encoder, checksum);
    GridFormat.putAddedIdentityFlag(encoder, hasAddedIdentity);
  }

  static CommandResult readBody(Decoder decoder) {
    long commandNumber = decoder.getCounter();
    int statusCode = decoder.getByte();
    boolean keepsSelection = statusCode == KEPT_SELECTION_CODE;
    if (!keepsSelection) {
      GridFormat.checkRange("statusCode", statusCode, 0, STATUSES.length - 1);
    }
    return new CommandResult(
        commandNumber,
        keepsSelection ? Status.UNKNOWN : STATUSES[statusCode],
        GridFormat.decodeText(decoder.getBytes(MAX_DETAIL_BYTES)),
        decoder.getRemaining() > 0 ? GridFormat.getFlaggedCounter(decoder, "expiryMicros") : 0,
        GridFormat.getChecksum(decoder),
        GridFormat.getAddedIdentityFlag(decoder),
        keepsSelection);
  }
}
