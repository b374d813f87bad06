package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.fuzz.Step;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.MalformedDataException;
import java.util.List;
import java.util.zip.CRC32C;

/** The cell log's frames and files. */
public final class LogTargets {
  private static final int SEGMENT_BYTES = 256;
  private static final LogPosition ORIGIN = new LogPosition(0, 0, 0, Digest.ZERO);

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
    public void replace(String name, byte[] newContent, Runnable onDurable) {}
  }

  public static List<FuzzTarget> listTargets() {
    List<byte[]> frames =
        Samples.encodeSamples(ControlMessage.class).stream()
            .map(
                message ->
                    new ControlFrame(1, 2, 3, Decoder.decode(message, ControlMessage::readFrom))
                        .encode())
            .toList();
    byte[] recordItem =
        new Encoder(128)
            .putByte(1)
            .putLong(1)
            .put(Digest.ZERO)
            .put(Samples.createSample(LogRecord.class))
            .toBytes();
    byte[] items =
        Step.encodeScript(
            List.of(
                new Step(0, new Encoder(9).putByte(2).putLong(0).toBytes()),
                new Step(0, new byte[10]),
                new Step(0, recordItem)));
    return List.of(
        FuzzTarget.create(
                "control-frame",
                frames,
                input ->
                    FuzzTarget.checkCanonical(
                        input, Decoder.decode(input, ControlFrame::readFrom).encode()))
            .withException(MalformedDataException.class),
        FuzzTarget.createCodec(
            "log-record", LogRecord.class, decoder -> LogRecord.readFrom(decoder, 1, Digest.ZERO)),
        FuzzTarget.create(
                "log-segment",
                List.of(items),
                input -> {
                  new LogStore(new SegmentStorage(input), SEGMENT_BYTES, ORIGIN).files.startSync();
                  new LogStore(new SegmentStorage(addChecksums(input)), SEGMENT_BYTES, ORIGIN)
                      .files.startSync();
                })
            .withException(MalformedDataException.class),
        FuzzTarget.create(
                "snapshot-header",
                List.of(new Encoder(64).putByte(2).put(ORIGIN).toBytes()),
                input -> {
                  Snapshot.parse(input);
                  assertThat(
                          Snapshot.parse(
                              new Encoder(64)
                                  .putInt(computeChecksum(input))
                                  .putFixedBytes(input)
                                  .toBytes()))
                      .matches(snapshot -> snapshot.isPresent() || input.length == 0);
                })
            .withException(MalformedDataException.class));
  }

  /** Frames each step as a segment item, so that the fuzzer gets past the chained checksums. */
  private static byte[] addChecksums(byte[] input) {
    Encoder segment = new Encoder(input.length);
    int checksum = 0;
    for (Step step : Step.parseScript(input)) {
      checksum =
          computeChecksum(new Encoder(64).putInt(checksum).putFixedBytes(step.data()).toBytes());
      segment.putBytes(step.data()).putInt(checksum);
    }
    return segment.toBytes();
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
