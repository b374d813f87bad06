package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A shard's superseded checkpoints, against which the data of an outdated disk can be verified. */
final class OlderCheckpoints implements Encodable {
  static final int MAX_COUNT = 32;

  /**
   * One checkpoint.
   *
   * @param timestampMicros the agreed time of its last entry, or 0 if that is unknown
   * @param application the version for the entry after it
   */
  record Entry(Checkpoint checkpoint, long timestampMicros, Digest application)
      implements Encodable {
    private static Entry readFrom(Decoder decoder) {
      return new Entry(Checkpoint.readFrom(decoder), decoder.getLong(), Digest.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.put(checkpoint).putLong(timestampMicros).put(application);
    }
  }

  /** What joiners restore, on an operator's order, instead of the last committed checkpoint. */
  @Nullable Entry fallback;

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>();

  void addEntry(Entry entry) {
    entries.add(entry);
    if (entries.size() > MAX_COUNT) {
      entries.remove(0);
    }
  }

  Optional<Entry> findNewestBefore(long index) {
    return entries.stream()
        .filter(entry -> entry.checkpoint.index() < index)
        .reduce((older, newer) -> newer);
  }

  void discardFrom(long index) {
    entries.removeIf(entry -> entry.checkpoint.index() >= index);
  }

  void restoreFrom(Decoder decoder) {
    entries.addAll(decoder.getList(MAX_COUNT, Entry::readFrom));
    fallback = decoder.getBoolean() ? Entry.readFrom(decoder) : null;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putList(entries).putBoolean(fallback != null);
    if (fallback != null) {
      encoder.put(fallback);
    }
  }
}
