package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.CellId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The cell log's frames and files. */
public final class LogTargets {
  private static final int SEGMENT_BYTES = 256;
  private static final DiskOwner OWNER = new DiskOwner(new CellId(1), 0);

  private LogTargets() {}

  /** Holds the first segment, and discards writes. */
  private record SegmentStorage(byte[] content) implements Storage {
    @Override
    public byte[] read(String name) {
      return name.equals(SegmentFiles.NAMES.get(0)) ? content : new byte[0];
    }

    @Override
    public void write(String name, int offset, byte[] bytes, Runnable onDurable) {}

    @Override
    public void replace(String name, Supplier<byte[]> newContent, Runnable onDurable) {}

    @Override
    public byte[] readLogCopy() {
      return content;
    }

    @Override
    public void writeLogCopy(int offset, byte[] bytes, Consumer<Boolean> onFinished) {}
  }

  public static List<FuzzTarget> listTargets() {
    List<byte[]> frames =
        Samples.encodeSamples(ControlMessage.class).stream()
            .map(
                message ->
                    new ControlFrame(1, 2, 3, 4, Decoder.decode(message, ControlMessage::readFrom))
                        .encode())
            .toList();
    byte[] recordItem =
        new Encoder(128)
            .putByte(1)
            .putLong(1)
            .put(Digest.ZERO)
            .put(Samples.createSample(LogRecord.class))
            .toBytes();
    byte[] items = new Encoder(256).putFixedBytes(new byte[26]).putFixedBytes(recordItem).toBytes();
    byte[] header = Snapshot.capture(LogPosition.START, encoder -> {}).bytes();
    return List.of(
        FuzzTarget.create(
                "control-frame",
                frames,
                input ->
                    FuzzTarget.checkCanonical(
                        input, Decoder.decode(input, ControlFrame::readFrom).encode()))
            .withException(MalformedDataException.class),
        FuzzTarget.createCodec("log-record", LogRecord.class, LogRecord::readFrom),
        FuzzTarget.create(
                "log-segment",
                List.of(items),
                input -> {
                  recoverSegment(input);
                  recoverSegment(encodeBlock(input));
                })
            .withException(MalformedDataException.class)
            .withException(RefusedException.class),
        FuzzTarget.create(
                "snapshot-header",
                List.of(Arrays.copyOfRange(header, Integer.BYTES, header.length)),
                input -> {
                  Snapshot.parse(input);
                  assertThat(
                          Snapshot.parse(
                              StoredFormat.addChecksum(
                                  new Encoder(64).putInt(0).putFixedBytes(input).toBytes())))
                      .matches(snapshot -> snapshot.isPresent() || input.length == 0);
                })
            .withException(MalformedDataException.class)
            .withException(RefusedException.class));
  }

  private static void recoverSegment(byte[] content) {
    LogStore store =
        new LogStore(new SegmentStorage(content), OWNER, SEGMENT_BYTES, LogPosition.START);
    store.repairLog(new LogCopy(new SegmentStorage(content)).lastSlot.items());
    store.files.writeItems(() -> {});
  }

  /** Makes the input the items of a block, so that the fuzzer gets past the checksum. */
  private static byte[] encodeBlock(byte[] input) {
    byte[] block = new byte[SegmentBlock.BYTES];
    int length = Math.min(input.length, SegmentBlock.MAX_ITEM_BYTES);
    new SegmentBlock(OWNER, 1, 0, 0, Arrays.copyOf(input, length)).writeAt(block, 0);
    return block;
  }
}
