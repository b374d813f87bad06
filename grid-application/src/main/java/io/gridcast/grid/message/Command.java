package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A console's command to a substation. A single or double command to a numbered point, with no
 * deadline and no attachment, encodes to 16 bytes.
 *
 * @param state the position that a single or double command orders; null for a set point or a step
 * @param value a set point's finite number. It is 0 for {@code OFF} and 1 for {@code ON}, which
 *     differs from the value of a double point: compare positions by {@code state}. A step has 1 to
 *     raise, and -1 to lower.
 * @param lifetimeMillis how long after its commit the command, and a selection, stays valid
 * @param deadlineMicros an agreed time at which it expires if that is earlier, or 0 for none
 * @param attachment opaque bytes that are delivered with the command
 * @param operator the name that the history records, or empty
 * @param binding set by the group if the substation has a point list; otherwise null
 */
public record Command(
    int substation,
    PointId point,
    Action action,
    Type type,
    @Nullable SwitchState state,
    double value,
    int lifetimeMillis,
    long deadlineMicros,
    byte[] attachment,
    String operator,
    @Nullable CommandBinding binding)
    implements GridUpdate<Command.Receipt> {
  public static final int DEFAULT_LIFETIME_MILLIS = 10_000;
  public static final int MAX_LIFETIME_MILLIS = 600_000;

  /** The reason for rejecting a direct operate ends with this if its point needs a selection. */
  public static final String SELECT_REQUIRED_REASON =
      "requires a selection: send select, and then operate";

  private static final Action[] ACTIONS = Action.values();
  private static final Type[] TYPES = Type.values();
  private static final int DEADLINE_FLAG = 0x10;
  private static final int OPERATOR_FLAG = 0x20;
  private static final int BINDING_FLAG = 0x40;

  /** The step of the control sequence. */
  public enum Action {
    /** Operates without a selection. It is refused while another console has selected the point. */
    DIRECT_OPERATE,
    /** Reserves the point for this console, type and value until the command expires. */
    SELECT,
    /** Operates a point that this console has selected with the same type and value. */
    OPERATE,
    /** Releases this console's selection of the point. */
    CANCEL
  }

  /** The kind of output that is controlled. */
  public enum Type {
    SINGLE,
    DOUBLE,
    SET_POINT,
    /** One step of a tap changer. */
    STEP
  }

  /**
   * Confirms that a command is in the substation's outbox.
   *
   * @param commandNumber increases with each accepted command to the substation. Its remainder by
   *     1,000,000 counts them. It jumps at a restore and at each new epoch, and begins with such a
   *     jump in an added group.
   * @param checksum the command's {@link GridEvent.CommandIssued#computeChecksum}, or 0. The sender
   *     adds it, unless the group has bound the command to a point list.
   */
  public record Receipt(long commandNumber, long expiryMicros, long checksum) implements Encodable {
    /** Creates a receipt without a checksum, as the group returns it. */
    public Receipt(long commandNumber, long expiryMicros) {
      this(commandNumber, expiryMicros, 0);
    }

    /**
     * Returns this receipt with its checksum, or else that of {@code console}'s {@code command}.
     */
    public Receipt withChecksumOf(int console, Command command) {
      if (checksum != 0) {
        return this;
      }
      GridEvent.CommandIssued issued =
          new GridEvent.CommandIssued(commandNumber, console, expiryMicros, command);
      return new Receipt(commandNumber, expiryMicros, issued.computeChecksum());
    }

    /**
     * Returns whether {@code state} is of this command, and not of another with its number. It is
     * false for a receipt without a checksum.
     */
    public boolean matchesCommand(CommandState state) {
      return state.issued().commandNumber() == commandNumber
          && state.issued().expiryMicros() == expiryMicros
          && state.issued().computeChecksum() == checksum;
    }

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(commandNumber).putLong(expiryMicros);
      GridFormat.putChecksum(encoder, checksum);
    }

    static Receipt readFrom(Decoder decoder) {
      return new Receipt(
          GridFormat.checkVersion(decoder).getCounter(),
          decoder.getCounter(),
          GridFormat.getChecksum(decoder));
    }
  }

  public Command {
    GridFormat.checkIndex("substation", substation);
    GridFormat.checkFinite(value);
    boolean isValid =
        switch (type) {
          case SINGLE, DOUBLE -> state != null && value == encodeState(state);
          case SET_POINT -> state == null;
          case STEP -> state == null && Math.abs(value) == 1;
        };
    if (!isValid) {
      throw new IllegalArgumentException(
          "state=" + state + " does not match type=" + type + " and its value");
    }
    GridFormat.checkRange("lifetimeMillis", lifetimeMillis, 1, MAX_LIFETIME_MILLIS);
    GridFormat.checkCounter("deadlineMicros", deadlineMicros);
    GridFormat.checkAttachment(attachment);
    if (!operator.isEmpty()) {
      Actor.checkOperator(operator);
    }
  }

  /** Creates a command without a binding. */
  public Command(
      int substation,
      PointId point,
      Action action,
      Type type,
      @Nullable SwitchState state,
      double value,
      int lifetimeMillis,
      long deadlineMicros,
      byte[] attachment,
      String operator) {
    this(
        substation,
        point,
        action,
        type,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment,
        operator,
        null);
  }

  /** Creates a command without an operator's name. */
  public Command(
      int substation,
      PointId point,
      Action action,
      Type type,
      @Nullable SwitchState state,
      double value,
      int lifetimeMillis,
      long deadlineMicros,
      byte[] attachment) {
    this(
        substation,
        point,
        action,
        type,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment,
        "");
  }

  /**
   * Creates a single or double command with the default lifetime, no deadline and no attachment.
   */
  public Command(int substation, PointId point, Action action, Type type, SwitchState state) {
    this(
        substation,
        point,
        action,
        type,
        state,
        encodeState(state),
        DEFAULT_LIFETIME_MILLIS,
        0,
        GridFormat.NO_BYTES);
  }

  /**
   * Creates a set point or a single command with the default lifetime, no deadline and no
   * attachment. A double command is refused: it needs a {@link SwitchState}.
   */
  public Command(int substation, PointId point, Action action, Type type, double value) {
    this(substation, point, action, type, value, DEFAULT_LIFETIME_MILLIS, 0, GridFormat.NO_BYTES);
  }

  /** Creates a set point or a single command. A double command is refused. */
  public Command(
      int substation,
      PointId point,
      Action action,
      Type type,
      double value,
      int lifetimeMillis,
      long deadlineMicros,
      byte[] attachment) {
    this(
        substation,
        point,
        action,
        type,
        inferState(type, value),
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment);
  }

  public Command withAction(Action newAction) {
    return new Command(
        substation,
        point,
        newAction,
        type,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment,
        operator,
        binding);
  }

  public Command withLifetime(int newLifetimeMillis) {
    return new Command(
        substation,
        point,
        action,
        type,
        state,
        value,
        newLifetimeMillis,
        deadlineMicros,
        attachment,
        operator,
        binding);
  }

  public Command withDeadline(long newDeadlineMicros) {
    return new Command(
        substation,
        point,
        action,
        type,
        state,
        value,
        lifetimeMillis,
        newDeadlineMicros,
        attachment,
        operator,
        binding);
  }

  public Command withOperator(String newOperator) {
    return new Command(
        substation,
        point,
        action,
        type,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment,
        newOperator,
        binding);
  }

  public Command withBinding(PointId newPoint, Type newType, @Nullable CommandBinding newBinding) {
    return new Command(
        substation,
        newPoint,
        action,
        newType,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        attachment,
        operator,
        newBinding);
  }

  /** Each byte of {@code newAttachment} adds exactly one byte to the encoding. */
  public Command withAttachment(byte[] newAttachment) {
    return new Command(
        substation,
        point,
        action,
        type,
        state,
        value,
        lifetimeMillis,
        deadlineMicros,
        newAttachment,
        operator,
        binding);
  }

  /** Returns the time at which the command expires if it commits at {@code timestampMicros}. */
  public long computeExpiry(long timestampMicros) {
    long expiryMicros = timestampMicros + lifetimeMillis * 1000L;
    return deadlineMicros == 0 ? expiryMicros : Math.min(expiryMicros, deadlineMicros);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    int control =
        action.ordinal()
            | type.ordinal() << 2
            | (deadlineMicros != 0 ? DEADLINE_FLAG : 0)
            | (operator.isEmpty() ? 0 : OPERATOR_FLAG)
            | (binding == null ? 0 : BINDING_FLAG);
    RequestType.COMMAND.writeHeader(encoder).putByte(control).putInt(substation).put(point);
    if (binding != null) {
      encoder.put(binding);
    }
    if (state == null) {
      GridFormat.putDouble(encoder, value);
    } else {
      encoder.putByte((int) value);
    }
    encoder.putInt(lifetimeMillis);
    if (deadlineMicros != 0) {
      encoder.putLong(deadlineMicros);
    }
    if (!operator.isEmpty()) {
      GridFormat.putShortText(encoder, operator);
    }
    encoder.putFixedBytes(attachment);
  }

  static Command readNested(Decoder decoder) {
    RequestType type = RequestType.readHeader(decoder);
    if (type != RequestType.COMMAND) {
      throw new MalformedDataException("type=" + type + " is not a command");
    }
    return readBody(decoder);
  }

  static Command readBody(Decoder decoder) {
    int control = decoder.getByte();
    int typeCode = (control & ~(DEADLINE_FLAG | OPERATOR_FLAG | BINDING_FLAG)) >> 2;
    GridFormat.checkRange("commandType", typeCode, 0, TYPES.length - 1);
    Type type = TYPES[typeCode];
    int substation = GridFormat.getIndex(decoder);
    PointId point = PointId.readFrom(decoder);
    CommandBinding binding =
        (control & BINDING_FLAG) != 0 ? CommandBinding.readFrom(decoder) : null;
    boolean hasState = type == Type.SINGLE || type == Type.DOUBLE;
    double value = hasState ? decoder.getByte() : GridFormat.getDouble(decoder);
    int lifetimeMillis = decoder.getInt();
    long deadlineMicros =
        (control & DEADLINE_FLAG) != 0
            ? GridFormat.getFlaggedCounter(decoder, "deadlineMicros")
            : 0;
    String operator = (control & OPERATOR_FLAG) != 0 ? readOperator(decoder) : "";
    return new Command(
        substation,
        point,
        ACTIONS[control & 3],
        type,
        hasState ? SwitchState.ofSinglePoint(value) : null,
        value,
        lifetimeMillis,
        deadlineMicros,
        GridFormat.getAttachment(decoder),
        operator,
        binding);
  }

  private static String readOperator(Decoder decoder) {
    String operator = GridFormat.getShortText(decoder);
    if (operator.isEmpty()) {
      throw new MalformedDataException("an empty operator must be omitted");
    }
    return operator;
  }

  private static int encodeState(SwitchState state) {
    if (state != SwitchState.OFF && state != SwitchState.ON) {
      throw new IllegalArgumentException("state=" + state + " cannot be commanded");
    }
    return state == SwitchState.ON ? 1 : 0;
  }

  private static @Nullable SwitchState inferState(Type type, double value) {
    if (type == Type.DOUBLE) {
      throw new IllegalArgumentException(
          "a DOUBLE command takes a SwitchState, not a number: a double point reads 1 for OFF");
    }
    return type == Type.SINGLE ? SwitchState.ofSinglePoint(value) : null;
  }
}
