package io.gridcast.host;

import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives each {@link Sandbox} command of a machine its own user, since the limit on threads is per
 * user. A reservation is a lock on one byte of a file, so it ends with its owner.
 */
final class UserReservations {
  private static final Path LOCK_FILE = Path.of("/run/gridcast-users.lock");

  /** A replica's offset from the first user ID is at least a port, so the lower ones are free. */
  private static final int OFFSET_COUNT = Inventory.MIN_PORT;

  /** It stays open, since closing any descriptor of the file releases all locks of the process. */
  private static @Nullable FileChannel channel;

  private UserReservations() {}

  /** Returns a lock whose position is an unused offset from the first user ID. */
  static synchronized FileLock reserveOffset() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              LOCK_FILE,
              Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    // A random start avoids the user of a command whose killed children are still exiting.
    int start = ThreadLocalRandom.current().nextInt(OFFSET_COUNT);
    for (int index = 0; index < OFFSET_COUNT; index++) {
      try {
        FileLock lock = channel.tryLock((start + index) % OFFSET_COUNT, 1, false);
        if (lock != null) {
          return lock;
        }
      } catch (OverlappingFileLockException ignored) {
        // Another command of this process has that offset.
      }
    }
    throw new IOException("all userCount=" + OFFSET_COUNT + " sandbox users are in use");
  }

  static void releaseOffset(FileLock lock) {
    try {
      lock.release();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
