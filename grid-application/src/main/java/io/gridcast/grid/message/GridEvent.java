package io.gridcast.grid.message;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The payload of an event that the grid application emits. */
public sealed interface GridEvent extends Encodable {
  /** The topic of these events. An application that adds events of its own uses another. */
  String TOPIC = "grid";

  /** The second byte of an event. The ordinal is the wire code. */
  enum Type {
    ALARM,
    COMMAND_ISSUED,
    COMMAND_COMPLETED,
    GATEWAY_NOTICE,
    POSSIBLE_REPEAT_ALARM,
    DISCONNECT_ALARM,
    OPERATOR_ACTION,
    COMMAND_GRANTED,
    POINT_LIST_CHANGE
  }

  /**
   * An alarm, in the {@code ROLE} stream of consoles.
   *
   * @param version the point's version after the update, or 0 if the point is not stored
   * @param possibleRepeat whether an earlier alarm may stand for the same change. It may also be a
   *     new one, so a console must display it.
   * @param disconnectCause set if the alarm reports that the substation's gateway or outstation is
   *     lost; otherwise null
   */
  record Alarm(
      int substation,
      long version,
      PointUpdate update,
      boolean possibleRepeat,
      @Nullable DisconnectCause disconnectCause)
      implements GridEvent {
    /**
     * The point of the alarms about a gateway's connection: 0 when it is lost, and 1 when it is
     * restored. It is not stored.
     */
    public static final PointId CONNECTION_POINT = new PointId(-1, "gateway/connected");

    /**
     * The point of the alarm that the extension has missed an event or a timer. It is not stored.
     */
    public static final PointId EXTENSION_POINT = new PointId(-1, "extension/failed");

    public Alarm {
      possibleRepeat &= disconnectCause == null; // The group raises each loss once.
    }

    public Alarm(int substation, long version, PointUpdate update, boolean possibleRepeat) {
      this(substation, version, update, possibleRepeat, null);
    }

    public Alarm(int substation, long version, PointUpdate update) {
      this(substation, version, update, false);
    }

    /** Returns how a gateway learned of the value, or null if it is not from an outstation. */
    public @Nullable Evidence evidence() {
      return update.derivation() == null ? null : update.derivation().evidence();
    }

    public Alarm withUpdate(PointUpdate newUpdate) {
      return new Alarm(substation, version, newUpdate, possibleRepeat, disconnectCause);
    }

    @Override
    public void writeTo(Encoder encoder) {
      Type pointType = possibleRepeat ? Type.POSSIBLE_REPEAT_ALARM : Type.ALARM;
      GridFormat.putVersion(encoder)
          .putEnum(disconnectCause == null ? pointType : Type.DISCONNECT_ALARM);
      encoder.putInt(substation).putLong(version);
      NestedUpdates.write(encoder, update);
      if (disconnectCause != null) {
        encoder.putEnum(disconnectCause);
      }
    }
  }

  /** A command, in the {@code OUTBOX} of its substation. */
  record CommandIssued(long commandNumber, int console, long expiryMicros, Command command)
      implements GridEvent {
    /** The {@code console} of an extension's command, whose operator is the extension's name. */
    public static final int EXTENSION_CONSOLE = Integer.MAX_VALUE;

    /** Returns text such as {@code console-3} or {@code extension feeder}. */
    public String describeIssuer() {
      return isFromExtension() ? "extension " + command.operator() : "console-" + console;
    }

    /** Returns a lower bound for the time of its commit, which the group does not store. */
    public long computeIssuedMicros() {
      return expiryMicros - command.lifetimeMillis() * 1000L;
    }

    public boolean isFromExtension() {
      return console == EXTENSION_CONSOLE;
    }

    /**
     * Returns a positive number that tells it from the other commands of its log entry, which can
     * have the same expiry, and after a replay its number. It omits what the group does not store.
     */
    public long computeChecksum() {
      CRC32C checksum = new CRC32C();
      checksum.update(new Encoder(4).putInt(console).toBytes());
      checksum.update(command.withAttachment(new byte[0]).withLifetime(1).encode());
      return Math.max(1, checksum.getValue());
    }

    @Override
    public void writeTo(Encoder encoder) {
      writeBody(GridFormat.putVersion(encoder).putEnum(Type.COMMAND_ISSUED));
    }

    void writeBody(Encoder encoder) {
      encoder.putLong(commandNumber).putInt(console).putLong(expiryMicros);
      NestedUpdates.write(encoder, command);
    }

    static CommandIssued readBody(Decoder decoder) {
      return new CommandIssued(
          decoder.getCounter(),
          GridFormat.getIndex(decoder),
          decoder.getCounter(),
          NestedUpdates.read(decoder, Command.class));
    }
  }

  /**
   * A command that the group has granted to a {@link StandingClaim}, in place of its {@link
   * CommandIssued}. {@link #decodeIfGrid} returns only the latter.
   *
   * @param grantMicros the agreed time at which the command was checked
   * @param isValidated whether an extension checked it, so that the holder must not use the grant
   *     if it has values that were uncommitted at {@code grantMicros}
   */
  record CommandGranted(long claimId, long grantMicros, boolean isValidated, CommandIssued issued)
      implements GridEvent {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(Type.COMMAND_GRANTED);
      issued.writeBody(encoder.putLong(claimId).putLong(grantMicros).putBoolean(isValidated));
    }
  }

  /** A substation's result, in the {@code OUTBOX} of the console that issued the command. */
  record CommandCompleted(CommandIssued issued, CommandResult result) implements GridEvent {
    @Override
    public void writeTo(Encoder encoder) {
      issued.writeBody(GridFormat.putVersion(encoder).putEnum(Type.COMMAND_COMPLETED));
      NestedUpdates.write(encoder, result);
    }
  }

  /**
   * Tells a substation's gateways, in its {@code OUTBOX}, that their lease was probed or released.
   * The holder renews it, and the others read it again.
   */
  record GatewayNotice() implements GridEvent {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(Type.GATEWAY_NOTICE);
    }
  }

  /** An applied update of {@code console}. It is in the history, and in no stream. */
  record OperatorAction(int console, OperatorUpdate<?> update) implements GridEvent {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(Type.OPERATOR_ACTION).putInt(console);
      NestedUpdates.write(encoder, update);
    }
  }

  /** A change of the point list by {@code sender}. It is in the history, and in no stream. */
  record PointListChange(ClientId sender, PointListStatus status) implements GridEvent {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(Type.POINT_LIST_CHANGE);
      NestedUpdates.write(GridFormat.putClient(encoder, sender), status);
    }
  }

  static GridEvent decode(byte[] bytes) {
    return GridFormat.decode(bytes, GridEvent::readFrom);
  }

  /**
   * Returns null for another application's event. Jars that were built with release 0.1.0 emit the
   * grid's events without a topic, so such an event counts if it decodes.
   */
  static @Nullable GridEvent decodeIfGrid(String topic, byte[] bytes) {
    GridEvent event = decodeWithGrant(topic, bytes);
    return event instanceof CommandGranted grant ? grant.issued() : event;
  }

  /** Like {@link #decodeIfGrid}, but keeps a {@link CommandGranted}. */
  static @Nullable GridEvent decodeWithGrant(String topic, byte[] bytes) {
    if (!topic.isEmpty()) {
      return topic.equals(TOPIC) ? decode(bytes) : null;
    }
    try {
      return decode(bytes);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  static GridEvent readFrom(Decoder decoder) {
    Type type = GridFormat.checkVersion(decoder).getEnum(Type.values());
    return switch (type) {
      case ALARM, POSSIBLE_REPEAT_ALARM, DISCONNECT_ALARM ->
          new Alarm(
              GridFormat.getIndex(decoder),
              decoder.getCounter(),
              NestedUpdates.read(decoder, PointUpdate.class),
              type == Type.POSSIBLE_REPEAT_ALARM,
              type == Type.DISCONNECT_ALARM ? decoder.getEnum(DisconnectCause.values()) : null);
      case COMMAND_ISSUED -> CommandIssued.readBody(decoder);
      case COMMAND_GRANTED ->
          new CommandGranted(
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getBoolean(),
              CommandIssued.readBody(decoder));
      case COMMAND_COMPLETED ->
          new CommandCompleted(
              CommandIssued.readBody(decoder), NestedUpdates.read(decoder, CommandResult.class));
      case OPERATOR_ACTION ->
          new OperatorAction(
              GridFormat.getIndex(decoder), NestedUpdates.read(decoder, OperatorUpdate.class));
      case POINT_LIST_CHANGE ->
          new PointListChange(
              GridFormat.getClient(decoder), NestedUpdates.read(decoder, PointListStatus.class));
      case GATEWAY_NOTICE -> new GatewayNotice();
    };
  }
}
