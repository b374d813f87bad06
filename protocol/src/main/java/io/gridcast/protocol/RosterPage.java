package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/** Consecutive entries of a group's roster. Only the last page has fewer than the maximum. */
public record RosterPage(List<RosterEntry> entries) implements Encodable {
  public static final int MAX_ENTRIES = 256;

  public RosterPage {
    entries = List.copyOf(entries);
  }

  public static RosterPage readFrom(Decoder decoder) {
    return new RosterPage(
        decoder.getList(
            MAX_ENTRIES,
            input ->
                new RosterEntry(ClientIds.read(input), input.getCounter(), input.getBoolean())));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(entries.size());
    for (RosterEntry entry : entries) {
      ClientIds.write(encoder, entry.client())
          .putLong(entry.generation())
          .putBoolean(entry.isProvisioned());
    }
  }
}
