package io.gridcast.gateway.process;

import io.gridcast.base.MalformedDataException;
import io.gridcast.gateway.SpoolPort;
import io.gridcast.gateway.SpooledLog;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.wormhole.api.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A spool in a directory. The gateways of one substation may share it without a lock: a log is
 * immutable once it has its name, any of them may submit it, and only the lease holder records
 * commands.
 */
public final class DirectorySpool implements SpoolPort {
  /**
   * The JDK keeps a direct buffer of the size of its largest transfer for each gateway's thread.
   */
  static final int MAX_TRANSFER_BYTES = 64 * 1024;

  private static final String LOG_SUFFIX = ".log";
  private static final String PARTIAL_SUFFIX = ".partial";

  /** A partial file of this age has no writer. */
  private static final Duration MAX_PARTIAL_AGE = Duration.ofMinutes(1);

  private interface Operation<T> {
    T runOperation() throws IOException;
  }

  private final Path directory;
  private final Path journalFile;

  /** Holds the blocks of the next log, so that a disk that fills later cannot refuse it. */
  private final Path reserveFile;

  private final CommandJournal journal;
  private final Consumer<String> log;

  /** Creates {@code directory} if it is absent. {@code log} is told of interrupted writes. */
  public DirectorySpool(Path directory, Consumer<String> log) throws IOException {
    this.directory = directory;
    this.log = log;
    journalFile = directory.resolve("commands");
    reserveFile = directory.resolve("reserve");
    journal = new CommandJournal(journalFile);
    createDirectory(directory.toAbsolutePath());
  }

  static IOException createDamageException(Path file, String defect) {
    return new IOException(
        "file="
            + file
            + " is damaged ("
            + defect
            + "); move it out of the directory to continue without it");
  }

  @Override
  public void reserveSpace() throws IOException {
    runChecked(
        () -> {
          createDirectory(directory.toAbsolutePath());
          if (!Files.exists(journalFile)) {
            createZeroFile(journalFile, CommandJournal.FILE_BYTES);
          }
          journal.verifyFile();
          if (!Files.exists(reserveFile)) {
            createZeroFile(reserveFile, SpoolFormat.MAX_FILE_BYTES);
          }
          return true;
        });
  }

  @Override
  public List<SpooledLog> readLogs() throws IOException {
    return runChecked(
        () -> {
          for (Path file : listFiles(PARTIAL_SUFFIX)) {
            recoverPartialFile(file);
          }
          List<SpooledLog> logs = new ArrayList<>();
          for (Path file : listFiles(LOG_SUFFIX)) {
            try {
              SpooledLog spooled = readLog(file);
              if (!file.equals(getLogFile(spooled.leaseId()))) {
                throw createDamageException(file, "it has leaseId=" + spooled.leaseId());
              }
              logs.add(spooled);
            } catch (NoSuchFileException e) {
              log.accept("another gateway has submitted file=" + file);
            } catch (MalformedDataException e) {
              throw createDamageException(file, String.valueOf(e.getMessage()));
            }
          }
          return logs;
        });
  }

  @Override
  public void writeLog(SpooledLog spooled) throws IOException {
    Path partialFile = directory.resolve(spooled.leaseId() + LOG_SUFFIX + PARTIAL_SUFFIX);
    runChecked(
        () -> {
          try {
            if (!Files.exists(partialFile)) {
              Files.move(reserveFile, partialFile, StandardCopyOption.ATOMIC_MOVE);
            }
          } catch (NoSuchFileException e) {
            createDirectory(directory.toAbsolutePath()); // The log then needs free space.
          }
          overwriteFile(partialFile, SpoolFormat.encodeLog(spooled));
          return publishLog(partialFile, spooled);
        });
  }

  @Override
  public void deleteLog(long leaseId) throws IOException {
    // It needs no sync: the group skips the records of a log that returns.
    runChecked(() -> Files.deleteIfExists(getLogFile(leaseId)));
  }

  @Override
  public boolean containsCommand(GridEvent.CommandIssued issued) throws IOException {
    return runChecked(() -> journal.containsCommand(issued));
  }

  @Override
  public void recordCommand(GridEvent.CommandIssued issued) throws IOException {
    runChecked(
        () -> {
          journal.recordCommand(issued);
          return true;
        });
  }

  private <T> T runChecked(Operation<T> operation) throws IOException {
    try {
      return operation.runOperation();
    } catch (IOException e) {
      throw new IOException(
          "directory="
              + directory
              + ": "
              + (e.getClass() == IOException.class ? e.getMessage() : e),
          e);
    }
  }

  /** Completes the write of a process that was killed before its rename, if the log is whole. */
  private void recoverPartialFile(Path file) throws IOException {
    try {
      try {
        publishLog(file, readLog(file));
      } catch (MalformedDataException e) {
        if (file.toString().endsWith(LOG_SUFFIX + PARTIAL_SUFFIX)) {
          log.accept(
              "the write of file=" + file + " is incomplete; its frames were not acknowledged");
        }
        if (Files.getLastModifiedTime(file)
            .toInstant()
            .plus(MAX_PARTIAL_AGE)
            .isBefore(Instant.now())) {
          Files.delete(file);
        }
      }
    } catch (NoSuchFileException e) {
      log.accept("another gateway has completed file=" + file);
    }
  }

  private Path publishLog(Path partialFile, SpooledLog spooled) throws IOException {
    Path file =
        Files.move(partialFile, getLogFile(spooled.leaseId()), StandardCopyOption.ATOMIC_MOVE);
    DataFile.syncDirectory(directory);
    return file;
  }

  private static SpooledLog readLog(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return SpoolFormat.decodeLog(input.readNBytes(SpoolFormat.MAX_FILE_BYTES + 1));
    }
  }

  private Path getLogFile(long leaseId) {
    return directory.resolve(leaseId + LOG_SUFFIX);
  }

  private List<Path> listFiles(String suffix) throws IOException {
    createDirectory(directory.toAbsolutePath());
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  /** Leaves a file that another gateway has created meanwhile. */
  private void createZeroFile(Path file, int length) throws IOException {
    Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", PARTIAL_SUFFIX);
    try {
      overwriteFile(partialFile, new byte[length]);
      if (!Files.exists(file)) {
        Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      }
      DataFile.syncDirectory(directory);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Truncates last, so that the content uses the blocks that the file has. */
  private static void overwriteFile(Path file, byte[] content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int offset = 0; offset < content.length; ) {
        offset +=
            channel.write(
                ByteBuffer.wrap(
                    content, offset, Math.min(MAX_TRANSFER_BYTES, content.length - offset)));
      }
      channel.truncate(content.length).force(true);
    }
  }

  /** Syncs each parent, or a power failure could lose the directory with its files. */
  private static void createDirectory(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectory(parent);
      Files.createDirectories(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DataFile.syncDirectory(parent);
    }
  }
}
