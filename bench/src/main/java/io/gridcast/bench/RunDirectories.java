package io.gridcast.bench;

import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Where a run writes.
 *
 * @param output receives the results
 * @param dataParent holds, in a new subdirectory, the replicas' state and the raw history
 * @param keepData whether that subdirectory stays after the run
 */
public record RunDirectories(Path output, Path dataParent, boolean keepData) {
  private static final int MAX_DELETE_ATTEMPTS = 10;

  /** Creates both directories, and returns the subdirectory, which {@code cleanup} deletes. */
  Path createDataDirectory(String name, Cleanup cleanup, Consumer<String> log) throws IOException {
    Files.createDirectories(output);
    Path directory = FileTrees.createPrivateDirectory(dataParent.resolve(name)).toRealPath();
    cleanup.addStep(
        () -> {
          if (keepData) {
            log.accept("kept " + directory);
          } else {
            deleteDirectory(directory);
          }
        });
    return directory;
  }

  /** After an interruption, other threads write in the directory until they find it gone. */
  private static void deleteDirectory(Path directory) throws IOException {
    for (int attempt = 1; Files.exists(directory); attempt++) {
      try {
        FileTrees.deleteTree(directory);
      } catch (IOException | UncheckedIOException e) {
        if (attempt == MAX_DELETE_ATTEMPTS) {
          throw e;
        }
      }
    }
  }
}
