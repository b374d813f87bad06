package io.gridcast.replica.process;

import io.gridcast.protocol.RosterUpdate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the host's roster updates whenever the host has replaced their file. */
final class RosterImporter implements Supplier<List<RosterUpdate>> {
  private final Path file;
  private @Nullable FileTime importedTime;

  RosterImporter(Path file) {
    this.file = file;
  }

  @Override
  public List<RosterUpdate> get() {
    try {
      FileTime modifiedTime = Files.getLastModifiedTime(file);
      if (modifiedTime.equals(importedTime)) {
        return List.of();
      }
      List<RosterUpdate> updates = RosterFile.decodeUpdates(Files.readAllBytes(file));
      importedTime = modifiedTime;
      return updates;
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
