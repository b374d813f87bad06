package io.gridcast.storage.lsm;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.table.TableInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one compaction step, as the log carries it. It suffices to compute the next
 * manifest, without any of the files.
 *
 * @param stepId the {@link CompactionStep#id} of the step
 * @param outputs the tables that the step appends to its run, written or moved from an input
 * @param nextKey the first key that is left for the next step, or null if the merge is complete
 * @param mergedBytes the logical size of the input that the step consumed
 * @param liveValueBytes the new {@link ValueFile#liveBytes} of each of the manifest's value files
 * @param newValueFiles the inputs whose large values stay where they are
 */
public record CompactionRecord(
    Digest stepId,
    List<TableInfo> outputs,
    byte @Nullable [] nextKey,
    long mergedBytes,
    List<Integer> liveValueBytes,
    List<ValueFile> newValueFiles)
    implements Encodable {
  private static final int VERSION = 1;

  public static CompactionRecord readFrom(Decoder decoder) {
    decoder.expectVersion("compaction record", VERSION);
    return new CompactionRecord(
        Digest.readFrom(decoder),
        Run.readTables(decoder),
        decoder.getBoolean() ? decoder.getBytes(StateStore.MAX_KEY_BYTES) : null,
        decoder.getCounter(),
        decoder.getList(
            Manifest.MAX_FILE_COUNT, item -> item.getBoundedInt("liveBytes", Integer.MAX_VALUE)),
        decoder.getList(Manifest.MAX_FILE_COUNT, ValueFile::readFrom));
  }

  public List<Digest> listOutputFiles() {
    return outputs.stream().map(TableInfo::digest).toList();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).put(stepId).putList(outputs).putBoolean(nextKey != null);
    if (nextKey != null) {
      encoder.putBytes(nextKey);
    }
    encoder.putLong(mergedBytes).putInt(liveValueBytes.size());
    liveValueBytes.forEach(encoder::putInt);
    encoder.putList(newValueFiles);
  }
}
