package io.gridcast.wormhole.process;

import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.log.LogFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Creates a wormhole's data directory before its first start. */
public final class DataDirectories {
  private static final FileStorage.Writer INLINE_WRITER =
      (task, onDone) -> {
        task.run();
        onDone.run();
      };

  private DataDirectories() {}

  /**
   * Prepares the data directory of a host of a new cell. A host that replaces a lost one must start
   * without this, so that the cell knows that its disk is empty.
   */
  public static void initializeDataDirectory(WormholeConfig config) throws IOException {
    initializeDataDirectory(config.dataDirectory(), config.cellId(), config.core().host(), null);
    Files.deleteIfExists(LogCopyFile.getPath(config));
  }

  /** The same for a cell that starts from {@code genesis}, unless that is null. */
  public static void initializeDataDirectory(
      Path dataDirectory, CellId cellId, int host, @Nullable Genesis genesis) throws IOException {
    Path unusedLogCopy = dataDirectory.resolve("log-copy");
    try (FileStorage storage =
        new FileStorage(
            dataDirectory,
            unusedLogCopy,
            new FileStorage.Writers(INLINE_WRITER, INLINE_WRITER, INLINE_WRITER))) {
      LogFormatter.initializeStorage(storage, cellId, host, genesis);
    }
  }
}
