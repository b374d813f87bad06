package io.gridcast.wormhole.process;

import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.DataFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty file that names the cell of a directory, which may be a disk of its own. */
public final class CellMarker {
  private static final String PREFIX = "cell-";

  private CellMarker() {}

  /** Marks {@code directory} unless it has a marker. Returns another cell if one has marked it. */
  public static CellId claimDirectory(Path directory, CellId cellId) throws IOException {
    Path marker = directory.resolve(PREFIX + cellId);
    try (DirectoryStream<Path> markers =
        Files.newDirectoryStream(directory, PREFIX + "[0-9a-f]".repeat(2 * Long.BYTES))) {
      for (Path found : markers) {
        if (!found.equals(marker)) {
          return CellId.parseHex(String.valueOf(found.getFileName()).substring(PREFIX.length()));
        }
      }
    }
    if (Files.notExists(marker)) {
      Files.createFile(marker);
      DataFile.syncDirectory(directory);
    }
    return cellId;
  }
}
