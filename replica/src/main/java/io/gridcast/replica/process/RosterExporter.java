package io.gridcast.replica.process;

import io.gridcast.protocol.RosterUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes the latest applied roster updates to the replica's directory, where its host reads them.
 */
public final class RosterExporter implements Consumer<RosterUpdate> {
  public static final String FILE_NAME = "applied.roster";

  /** Room for about 1,000 single revocations between two reads of the host. */
  public static final int MAX_FILE_BYTES = 256 * 1024;

  private final Path directory;
  private final List<RosterUpdate> updates = new ArrayList<>();

  RosterExporter(Path directory) {
    this.directory = directory;
  }

  @Override
  public void accept(RosterUpdate update) {
    updates.add(update);
    byte[] content = RosterFile.encodeUpdates(updates);
    while (content.length > MAX_FILE_BYTES) {
      updates.remove(0);
      content = RosterFile.encodeUpdates(updates);
    }
    try {
      Path temporary = Files.write(directory.resolve(FILE_NAME + ".tmp"), content);
      Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) { // The replicated state has the update, and so do the other hosts.
      System.err.println("cannot export a roster update: " + e);
    }
  }
}
