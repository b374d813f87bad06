package io.gridcast.replica.process;

import io.gridcast.protocol.RosterUpdate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a group's latest applied roster updates to the replica's directory, where its host reads
 * them.
 */
public final class RosterExporter implements Consumer<RosterUpdate> {

  /** Room for about 1,000 single revocations between two reads of the host. */
  public static final int MAX_FILE_BYTES = 256 * 1024;

  private final Path file;
  private final List<RosterUpdate> updates = new ArrayList<>();

  RosterExporter(Path directory, int group) {
    file = directory.resolve(getFileName(group));
  }

  public static String getFileName(int group) {
    return "applied-" + group + ".roster";
  }

  @Override
  public void accept(RosterUpdate update) {
    updates.add(update);
    byte[] content = RosterFile.encodeUpdates(updates);
    while (content.length > MAX_FILE_BYTES) {
      updates.remove(0);
      content = RosterFile.encodeUpdates(updates);
    }
    HostFiles.exportFile(file, content);
  }
}
