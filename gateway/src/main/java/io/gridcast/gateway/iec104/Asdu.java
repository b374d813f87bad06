package io.gridcast.gateway.iec104;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An application service data unit with the field sizes of IEC 60870-5-104: 2 octets for the cause
 * of transmission, 2 for the common address and 3 for an information object address.
 *
 * @param structure the variable structure qualifier
 * @param causeOctet the cause of transmission with its test and negative bits
 * @param originator the controlling station that a response is for; the gateway is 0
 * @param objects the encoded information objects
 */
public record Asdu(
    int typeId, int structure, int causeOctet, int originator, int commonAddress, byte[] objects) {
  public static final int TYPE_END_OF_INITIALIZATION = 70;
  public static final int TYPE_INTERROGATION = 100;
  public static final int TYPE_COUNTER_INTERROGATION = 101;
  public static final int TYPE_READ = 102;
  public static final int TYPE_CLOCK_SYNCHRONIZATION = 103;
  public static final int TYPE_TEST_COMMAND = 107;

  public static final int CAUSE_BACKGROUND_SCAN = 2;
  public static final int CAUSE_SPONTANEOUS = 3;
  public static final int CAUSE_REQUEST = 5;
  public static final int CAUSE_ACTIVATION = 6;
  public static final int CAUSE_ACTIVATION_CONFIRMATION = 7;
  public static final int CAUSE_DEACTIVATION = 8;
  public static final int CAUSE_DEACTIVATION_CONFIRMATION = 9;
  public static final int CAUSE_ACTIVATION_TERMINATION = 10;
  public static final int CAUSE_REMOTE_COMMAND = 11;
  public static final int CAUSE_LOCAL_COMMAND = 12;
  public static final int CAUSE_INTERROGATED = 20;
  public static final int CAUSE_COUNTER_REQUEST = 37;
  public static final int CAUSE_UNKNOWN_TYPE = 44;
  public static final int CAUSE_UNKNOWN_CAUSE = 45;
  public static final int CAUSE_UNKNOWN_COMMON_ADDRESS = 46;
  public static final int CAUSE_UNKNOWN_OBJECT_ADDRESS = 47;
  public static final int GLOBAL_ADDRESS = 0xffff;

  public static final int MAX_OBJECT_ADDRESS = 0xffffff;
  public static final int ADDRESS_BYTES = 3;
  static final int HEADER_BYTES = 6;
  private static final int NEGATIVE_BIT = 0x40;
  private static final int TEST_BIT = 0x80;
  private static final int FIRST_TIME_TAGGED_COMMAND = 58;
  private static final byte STATION_INTERROGATION = 20;

  /** The qualifier that reads all counters, and freezes and resets none. */
  private static final byte READ_ALL_COUNTERS = 5;

  /** Creates an ASDU with originator address 0. */
  public Asdu(int typeId, int structure, int causeOctet, int commonAddress, byte[] objects) {
    this(typeId, structure, causeOctet, 0, commonAddress, objects);
  }

  public static Asdu createInterrogation(int commonAddress) {
    return new Asdu(
        TYPE_INTERROGATION,
        1,
        CAUSE_ACTIVATION,
        commonAddress,
        new byte[] {0, 0, 0, STATION_INTERROGATION});
  }

  public static Asdu createCounterInterrogation(int commonAddress) {
    return new Asdu(
        TYPE_COUNTER_INTERROGATION,
        1,
        CAUSE_ACTIVATION,
        commonAddress,
        new byte[] {0, 0, 0, READ_ALL_COUNTERS});
  }

  public Asdu withCause(int cause) {
    return new Asdu(typeId, structure, cause, originator, commonAddress, objects);
  }

  /** Returns the negative answer to this request. */
  public Asdu createRefusal(int cause) {
    return withCause(cause | NEGATIVE_BIT | (causeOctet & TEST_BIT));
  }

  /** Returns the cause of this activation's or deactivation's confirmation. */
  public int getConfirmationCause() {
    return getCause() == CAUSE_DEACTIVATION
        ? CAUSE_DEACTIVATION_CONFIRMATION
        : CAUSE_ACTIVATION_CONFIRMATION;
  }

  /** Returns the address of its only object, whose element must have {@code elementBytes}. */
  public int readSingleAddress(int elementBytes) throws MalformedAsduException {
    if (getObjectCount() != 1 || objects.length != ADDRESS_BYTES + elementBytes) {
      throw new MalformedAsduException(
          "typeId=%d has objectCount=%d and objectBytes=%d, expected 1 and %d"
              .formatted(typeId, getObjectCount(), objects.length, ADDRESS_BYTES + elementBytes));
    }
    return ByteBuffer.wrap(Arrays.copyOf(objects, Integer.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt()
        & MAX_OBJECT_ADDRESS;
  }

  public int getCause() {
    return causeOctet & 0x3f;
  }

  public boolean isTest() {
    return (causeOctet & TEST_BIT) != 0;
  }

  /** Returns whether it reports a change, and not a value that was polled or is sent cyclically. */
  public boolean isChangeReport() {
    return getCause() == CAUSE_SPONTANEOUS
        || getCause() == CAUSE_REMOTE_COMMAND
        || getCause() == CAUSE_LOCAL_COMMAND;
  }

  /** Returns whether it carries values for a station interrogation. */
  public boolean isInterrogated() {
    return getCause() == STATION_INTERROGATION;
  }

  /** Returns whether the cause says that a field of the mirrored request is unknown. */
  public boolean hasUnknownFieldCause() {
    return getCause() >= 44 && getCause() <= 47;
  }

  /** Returns whether the type is process information in the control direction. */
  public boolean isProcessCommand() {
    return typeId >= 45 && typeId <= 69;
  }

  /** Returns why the outstation refuses the request that this mirrors, or null if it does not. */
  public @Nullable String describeRefusal() {
    return switch (getCause()) {
      case 44 -> "unknown type identification " + typeId;
      case 45 -> "unknown cause of transmission";
      case 46 -> "unknown common address " + commonAddress;
      case 47 -> "unknown information object address";
      default -> (causeOctet & NEGATIVE_BIT) != 0 ? "negative confirmation" : null;
    };
  }

  /**
   * Returns whether this mirrors {@code command}: its type, addresses, value and qualifier, which
   * has the select bit. A time tag may differ, since some outstations substitute their own.
   */
  public boolean isResponseTo(Asdu command) {
    return getCommandKey().equals(command.getCommandKey());
  }

  /** Returns what a command shares with its responses and with equal commands. */
  public String getCommandKey() {
    return formatKey(getUntaggedLength());
  }

  /** Returns {@link #getCommandKey} with the time tag. */
  public String getContentKey() {
    return formatKey(objects.length);
  }

  /** Returns whether it is the positive or negative confirmation of a request. */
  public boolean isConfirmation() {
    return getCause() == CAUSE_ACTIVATION_CONFIRMATION
        || getCause() == CAUSE_DEACTIVATION_CONFIRMATION
        || hasUnknownFieldCause();
  }

  /** Returns whether it confirms a command positively, and its qualifier lacks the select bit. */
  public boolean isAcceptedExecute() {
    return causeOctet == CAUSE_ACTIVATION_CONFIRMATION
        && getUntaggedLength() > 0
        && (objects[getUntaggedLength() - 1] & CommandEncoder.SELECT_BIT) == 0;
  }

  private int getUntaggedLength() {
    return Math.max(0, objects.length - (typeId >= FIRST_TIME_TAGGED_COMMAND ? TimeTag.BYTES : 0));
  }

  private String formatKey(int length) {
    return List.of(typeId, getObjectCount(), originator, commonAddress, objects.length)
        + HexFormat.of().formatHex(objects, 0, length);
  }

  /** Returns whether this has the type and the objects of {@code other}, time tags included. */
  public boolean hasSameObjects(Asdu other) {
    return typeId == other.typeId && Arrays.equals(objects, other.objects);
  }

  int getObjectCount() {
    return structure & 0x7f;
  }

  /** Returns whether only the first object has an address, and the others follow consecutively. */
  boolean isSequence() {
    return (structure & 0x80) != 0;
  }

  public static Asdu decode(byte[] bytes) throws MalformedAsduException {
    if (bytes.length < HEADER_BYTES) {
      throw new MalformedAsduException(
          "asduBytes=" + bytes.length + " is less than " + HEADER_BYTES);
    }
    return new Asdu(
        Byte.toUnsignedInt(bytes[0]),
        Byte.toUnsignedInt(bytes[1]),
        Byte.toUnsignedInt(bytes[2]),
        Byte.toUnsignedInt(bytes[3]),
        Byte.toUnsignedInt(bytes[4]) | Byte.toUnsignedInt(bytes[5]) << 8,
        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + objects.length).order(ByteOrder.LITTLE_ENDIAN);
    buffer.put((byte) typeId).put((byte) structure).put((byte) causeOctet);
    return buffer.put((byte) originator).putShort((short) commonAddress).put(objects).array();
  }
}
