package io.gridcast.grid.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.PointRange;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.Varint;
import io.gridcast.wormhole.api.HistoryId;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The text of a {@link FleetCursor}: a version, and Base64 with a checksum. It must fit an HTTP
 * header, so each number is stored as its exclusive or with the previous group's.
 */
final class FleetCursorFormat {
  private static final String PREFIX = "f1.";

  /** The content of such a cursor begins with a {@link SubscriptionStart}. */
  private static final String START_PREFIX = "f2.";

  private static final int MAX_GROUP_COUNT = 65_536;
  private static final int NUMBER_COUNT = 7;
  private static final int HISTORY_FLAG = 1;
  private static final int UNLISTED_FLAG = 2;
  private static final int FIRST_SNAPSHOT_FLAG = 4;

  /** Clear in a position of a release before 0.5.0, which lacks the last number. */
  private static final int EXACT_FLAG = 8;

  private FleetCursorFormat() {}

  static String formatCursor(
      long snapshotId,
      List<GroupPosition> positions,
      List<Integer> unreachableGroups,
      @Nullable SubscriptionStart start) {
    Encoder encoder = new Encoder(64 + 16 * positions.size());
    if (start != null) {
      encoder.putInt(start.group()).putLong(start.epochMicros()).putLong(start.startMicros());
    }
    encoder.putLong(snapshotId).putInt(positions.size());
    long[] previous = new long[NUMBER_COUNT];
    HistoryId history = null;
    for (GroupPosition position : positions) {
      StreamCursor stream = position.stream();
      if (history == null) {
        encoder.putLong(HexFormat.fromHexDigitsToLong(stream.deployment()));
        encoder
            .putEnum(stream.client().role())
            .putInt(stream.client().index())
            .putEnum(stream.stream());
      }
      boolean hasNewHistory = !stream.historyId().equals(history);
      history = stream.historyId();
      encoder.putByte(
          (hasNewHistory ? HISTORY_FLAG : 0)
              | (position.unlisted() == null ? 0 : UNLISTED_FLAG)
              | (position.isFirstSnapshot() ? FIRST_SNAPSHOT_FLAG : 0)
              | (stream.lastEntry().isExact() ? EXACT_FLAG : 0));
      if (hasNewHistory) {
        encoder.put(history);
      }
      long[] numbers = listNumbers(stream);
      for (int index = 0; index < countNumbers(stream.lastEntry().isExact()); index++) {
        Varint.write(encoder, numbers[index] ^ previous[index]);
        previous[index] = numbers[index];
      }
      if (position.unlisted() != null) {
        encoder.put(position.unlisted());
      }
    }
    unreachableGroups.forEach(encoder::putInt);
    encoder.putInt(computeChecksum(encoder.toBytes()));
    return (start == null ? PREFIX : START_PREFIX)
        + Base64.getUrlEncoder().withoutPadding().encodeToString(encoder.toBytes());
  }

  static FleetCursor parseCursor(String text) {
    boolean hasStart = text.startsWith(START_PREFIX);
    if (!hasStart && !text.startsWith(PREFIX)) {
      throw new IllegalArgumentException("the text is not a cursor: it lacks prefix=" + PREFIX);
    }
    try {
      Decoder decoder = new Decoder(Base64.getUrlDecoder().decode(text.substring(PREFIX.length())));
      byte[] content = decoder.getFixedBytes(Math.max(0, decoder.getRemaining() - Integer.BYTES));
      if (decoder.getInt() != computeChecksum(content)) {
        throw new MalformedDataException("its checksum does not match");
      }
      return Decoder.decode(
          content,
          fields -> {
            SubscriptionStart start = hasStart ? readStart(fields) : null;
            return new FleetCursor(
                fields.getLong(), readPositions(fields), readUnreachableGroups(fields), start);
          });
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the cursor is truncated or damaged: " + e.getMessage(), e);
    }
  }

  private static SubscriptionStart readStart(Decoder decoder) {
    return new SubscriptionStart(
        decoder.getBoundedInt("group", Integer.MAX_VALUE),
        decoder.getCounter(),
        decoder.getCounter());
  }

  private static List<GroupPosition> readPositions(Decoder decoder) {
    int groupCount = decoder.getBoundedInt("groupCount", MAX_GROUP_COUNT);
    List<GroupPosition> positions = new ArrayList<>();
    if (groupCount == 0) {
      return positions;
    }
    String deployment = HexFormat.of().toHexDigits(decoder.getLong());
    ClientId client = new ClientId(decoder.getEnum(Role.values()), decoder.getInt());
    StreamId stream = decoder.getEnum(StreamId.values());
    HistoryId history = HistoryId.UPGRADED;
    long[] numbers = new long[NUMBER_COUNT];
    while (positions.size() < groupCount) {
      int flags = decoder.getByte();
      history = (flags & HISTORY_FLAG) == 0 ? history : HistoryId.readFrom(decoder);
      long previousGroup = positions.isEmpty() ? -1 : numbers[0];
      boolean isExact = (flags & EXACT_FLAG) != 0;
      for (int index = 0; index < countNumbers(isExact); index++) {
        numbers[index] ^= Varint.readCounter(decoder);
      }
      if (numbers[0] <= previousGroup) {
        throw new MalformedDataException("group=" + numbers[0] + " is out of order");
      }
      // The text is the only way to construct a StreamCursor.
      String text =
          "v%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s%s"
              .formatted(
                  isExact ? 3 : 2,
                  deployment,
                  history,
                  numbers[0],
                  client,
                  stream,
                  numbers[1],
                  numbers[5] == 1 ? StreamCursor.BEFORE_UPGRADE : ((numbers[5] / 2) ^ numbers[2]),
                  numbers[1],
                  numbers[3],
                  numbers[4],
                  numbers[2],
                  isExact ? "/" + (numbers[6] ^ numbers[3]) : "");
      PointRange unlisted = (flags & UNLISTED_FLAG) == 0 ? null : PointRange.readFrom(decoder);
      positions.add(
          new GroupPosition(
              StreamCursor.parse(text), unlisted, (flags & FIRST_SNAPSHOT_FLAG) != 0));
    }
    return positions;
  }

  /** They have no count, so a cursor without any is that of release 0.4.0. */
  private static List<Integer> readUnreachableGroups(Decoder decoder) {
    List<Integer> groups = new ArrayList<>();
    while (decoder.getRemaining() > 0 && groups.size() < MAX_GROUP_COUNT) {
      groups.add(decoder.getBoundedInt("group", Integer.MAX_VALUE));
    }
    return groups;
  }

  private static long[] listNumbers(StreamCursor stream) {
    BranchPosition entry = stream.lastEntry();
    long previousMicros = stream.maxPreviousMicros();
    return new long[] {
      stream.group(),
      stream.nextSequence(),
      entry.timestampMicros(),
      entry.branchId(),
      entry.logIndex(),
      // The two times are usually equal. BEFORE_UPGRADE exceeds a varint, and is the only odd code.
      previousMicros == StreamCursor.BEFORE_UPGRADE
          ? 1
          : 2 * (previousMicros ^ entry.timestampMicros()),
      entry.commitBranchId() ^ entry.branchId()
    };
  }

  private static int countNumbers(boolean isExact) {
    return isExact ? NUMBER_COUNT : NUMBER_COUNT - 1;
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
