package io.gridcast.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PredecessorPackTest {
  private static final Digest MISSING_DIGEST = new Digest(1, 0, 0, 0);

  @TempDir Path predecessorDirectory;

  @Test
  void hugeFilesAndIndexesDoNotExhaustTheSuccessorsMemory() throws IOException {
    String name = createCatalog().getFinalName(MISSING_DIGEST);
    writeSparseFile(name, new byte[0]);
    writeSparseFile("state-pack-huge-index", new Encoder(4).putInt(1 << 30).toBytes());
    writeSparseFile("state-pack-many-members", encodeIndex("m", 500_000, 8));
    writeSparseFile("state-pack-huge-member", encodeIndex(name, 1, 1 << 30));
    // Each index is valid, and together they exceed the heap.
    byte[] fullIndex = encodeIndex(name, PackIndex.MAX_ENTRY_COUNT, 8);
    for (int index = 0; index < 600; index++) {
      writeSparseFile("state-pack-" + index, fullIndex);
    }

    Process successor =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                PredecessorPackTest.class.getName(),
                predecessorDirectory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(successor.inputReader(StandardCharsets.UTF_8).lines()).contains("isComplete=false");
  }

  /** Searches the directory in {@code arguments[0]} for a missing file, as a successor does. */
  public static void main(String[] arguments) {
    FileImport fileImport = new FileImport(createCatalog(), MISSING_DIGEST);
    fileImport.copyFromDirectory(FileSystemDisk.openReadOnly(Path.of(arguments[0])), () -> {});
    System.out.println("isComplete=" + fileImport.isComplete());
  }

  private static FileCatalog createCatalog() {
    return new FileCatalog(new MemoryDisk(), 0, LsmOptions.DEFAULT);
  }

  private static byte[] encodeIndex(String memberName, int memberCount, int memberBytes) {
    Encoder body = new Encoder(256).putByte(1).putInt(memberCount);
    for (int index = 0; index < memberCount; index++) {
      body.putBytes(memberName.getBytes(StandardCharsets.US_ASCII)).putInt(memberBytes);
    }
    return new Encoder(256).putBytes(body.toBytes()).toBytes();
  }

  private void writeSparseFile(String name, byte[] prefix) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(predecessorDirectory.resolve(name).toFile(), "rw")) {
      file.write(prefix);
      file.setLength(16L << 30);
    }
  }
}
