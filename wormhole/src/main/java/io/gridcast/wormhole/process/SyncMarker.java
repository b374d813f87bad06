package io.gridcast.wormhole.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp of the newest record that this host has synced since its machine booted. The file
 * is in memory, so a rollback of the data directory does not change it, and a reboot removes it.
 */
public final class SyncMarker {
  private static final int FILE_BYTES = 2 * Long.BYTES;

  /** Opening the file for each sync costs CPU, but it must return soon after its deletion. */
  private static final long REOPEN_INTERVAL_MICROS = 200_000;

  private Path file;
  private @Nullable FileChannel channel;
  private long reopenAtMicros;
  private long id = new SecureRandom().nextLong();
  private long syncedMicros;
  private boolean hasFailed;

  SyncMarker(Path file) {
    this.file = file;
    try {
      ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
      if (reopenFile().read(content, 0) == FILE_BYTES) {
        id = content.getLong(0);
        syncedMicros = content.getLong(Long.BYTES);
      }
    } catch (IOException e) {
      handleFailure(e);
    }
    writeFile(false);
  }

  /** Takes over the file of an earlier control key. The first of {@code files} has the newest. */
  static SyncMarker openFirstExisting(List<Path> files) {
    SyncMarker marker =
        new SyncMarker(files.stream().filter(Files::exists).findFirst().orElse(files.get(0)));
    marker.moveFile(files.get(0));
    return marker;
  }

  /** Every user can write to /dev/shm, but without the key none can predict the name. */
  public static Path getFile(byte[] controlKey, int host) throws IOException {
    byte[] bootId = Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id"));
    Digest name =
        Digest.compute(
            new Encoder(128).putBytes(controlKey).putByte(host).putBytes(bootId).toBytes());
    return Path.of("/dev/shm", "gridcast-sync-" + name);
  }

  /** Returns a number that changes whenever the file is lost, as at a reboot. */
  long getId() {
    return id;
  }

  long getSyncedMicros() {
    return syncedMicros;
  }

  void recordSync(long timestampMicros) {
    if (timestampMicros > syncedMicros) {
      syncedMicros = timestampMicros;
      boolean reopens = timestampMicros >= reopenAtMicros;
      reopenAtMicros = reopens ? timestampMicros + REOPEN_INTERVAL_MICROS : reopenAtMicros;
      writeFile(reopens);
    }
  }

  /** Deletes first, so that a crash leaves no outdated file. */
  void moveFile(Path newFile) {
    if (!newFile.equals(file)) {
      try {
        Files.deleteIfExists(file);
      } catch (IOException e) {
        handleFailure(e);
      }
      file = newFile;
      writeFile(true);
    }
  }

  private void writeFile(boolean reopens) {
    if (!hasFailed) {
      try {
        FileChannel target = reopens || channel == null ? reopenFile() : channel;
        target.write(ByteBuffer.allocate(FILE_BYTES).putLong(id).putLong(syncedMicros).flip(), 0);
      } catch (IOException e) {
        handleFailure(e);
      }
    }
  }

  private FileChannel reopenFile() throws IOException {
    if (channel != null) {
      channel.close();
    }
    channel =
        FileChannel.open(
            file,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    return channel;
  }

  /** The next boot must not trust an outdated file. Without one it gets another id. */
  private void handleFailure(IOException failure) {
    hasFailed = true;
    boolean isDeleted = file.toFile().delete();
    SystemPorts.enqueueLogLine(
        "cannot use file=%s (isDeleted=%b), so a restart counts as a reboot: %s"
            .formatted(file, isDeleted, failure));
  }
}
