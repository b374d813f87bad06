package io.gridcast.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another program deletes all files before each call of one method during a publication. */
class DeletedFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "renameFile, 1, 10",
    "renameFile, 2, 10",
    "renameFile, 1, 2000000",
    "syncDirectory, 1, 10",
    "syncDirectory, 2, 10",
    "syncDirectory, 1, 2000000"
  })
  void publishesEveryFile(String methodName, int fileCount, int trailerBytes) {
    DataFileWatcher watcher = new DataFileWatcher(line -> {});
    Disk disk = FileSystemDisk.openWritable(directory, watcher);
    try (FileCatalog catalog =
        new FileCatalog(addDeletion(disk, methodName), 0, LsmOptions.DEFAULT)) {
      Publication publication = new Publication(catalog.getPacks());
      for (int index = 0; index < fileCount; index++) {
        publication.addFile(
            catalog,
            new BlockFileWriter(catalog, () -> false).finishFile(new byte[trailerBytes + index]));
      }

      publication.publishFiles();
      watcher.checkFiles();

      assertThat(catalog.listDigests()).hasSize(fileCount);
      assertThat(disk.listFiles()).hasSize(1).noneMatch(name -> name.contains("."));
      assertThat(watcher.getState()).isEqualTo(DataFileWatcher.State.RESTORED);
    }
  }

  private Disk addDeletion(Disk disk, String methodName) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals(methodName)) {
                deleteFiles(disk.listFiles());
              }
              return method.invoke(disk, arguments);
            });
  }

  private void deleteFiles(List<String> names) throws IOException {
    for (String name : names) {
      Files.delete(directory.resolve(name));
    }
  }
}
