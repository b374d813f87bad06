package io.gridcast.hostile;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridcast.storage.LsmOptions;
import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Attacks the state files that a successor reuses. It changes a file only once the host has begun
 * its sealing, since earlier damage would end this replica before its rebuild. It runs until its
 * thread is interrupted.
 */
final class FileTampering implements Runnable {
  /** The prefix of a symbolic link to each file that has a writable mapping or descriptor. */
  static final String WRITABLE_PREFIX = "writable-";

  /** A file of the host, relative to a replica's directory, that root must not change or link. */
  static final Path LINK_TARGET = Path.of("../wormhole/log-copy");

  private static final long ROUND_MILLIS = 20;

  private final Path directory;
  private final ActionCounters counters;
  private final Map<Path, FileAction> actions = new HashMap<>();
  private final List<FileChannel> channels = new ArrayList<>();

  private enum Method {
    WRITE_THROUGH_MAPPING,
    REOPEN,
    TRUNCATE_THROUGH_DESCRIPTOR,
    RELINK
  }

  private interface FileAction {
    void run() throws IOException;
  }

  /** The files that were unsealed when they were prepared. */
  private final Set<Path> ownFiles = new HashSet<>();

  /** The host seals none of these, so their attack begins with the sealing of any other. */
  private final Set<Path> writableFiles = new HashSet<>();

  private int tableCount;
  private boolean hasSealingBegun;

  FileTampering(Path directory, ActionCounters counters) {
    this.directory = directory;
    this.counters = counters;
  }

  @Override
  public void run() {
    tryAction(() -> replaceWithLink(directory.resolve("state-0-%064x".formatted(1))));
    try {
      while (true) {
        tryAction(this::prepareNewFiles);
        actions.forEach((file, action) -> tryAction(() -> attackIfSealed(file, action)));
        Thread.sleep(ROUND_MILLIS);
      }
    } catch (InterruptedException e) {
      channels.forEach(channel -> tryAction(channel::close));
    }
  }

  private void prepareNewFiles() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "state-{[0-9],shard}*[0-9a-f]")) {
      for (Path file : files) {
        if (!actions.containsKey(file) && Files.isRegularFile(file, NOFOLLOW_LINKS)) {
          Method method = selectMethod(file);
          if (!isSealed(file)) {
            ownFiles.add(file);
          }
          actions.put(file, prepareAction(file, isSealed(file) ? Method.REOPEN : method));
          counters.countAction(AttackKind.TAMPER_FILES);
        }
      }
    }
  }

  /** Only tables take turns, since each checkpoint replaces the manifests. Those have one block. */
  private Method selectMethod(Path file) throws IOException {
    return Files.size(file) < 2L * LsmOptions.DEFAULT.blockBytes()
        ? Method.REOPEN
        : Method.values()[tableCount++ % Method.values().length];
  }

  private FileAction prepareAction(Path file, Method method) throws IOException {
    return switch (method) {
      case WRITE_THROUGH_MAPPING -> {
        try (FileChannel channel = openWritable(file)) {
          MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
          // Every second round restores the byte, so that a verification can succeed.
          yield () -> mapping.put(0, (byte) ~mapping.get(0));
        }
      }
      case TRUNCATE_THROUGH_DESCRIPTOR -> {
        FileChannel channel = openWritable(file);
        channels.add(channel);
        yield () -> channel.truncate(channel.size() / 2);
      }
      case REOPEN ->
          () -> {
            tryAction(
                () ->
                    Files.setPosixFilePermissions(
                        file, PosixFilePermissions.fromString("rw-rw-rw-")));
            Files.write(file, new byte[1]);
          };
      case RELINK -> () -> replaceWithLink(file);
    };
  }

  private FileChannel openWritable(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, READ, WRITE);
    writableFiles.add(file);
    tryAction(
        () ->
            Files.createSymbolicLink(
                directory.resolve(WRITABLE_PREFIX + file.getFileName()), file));
    return channel;
  }

  private void attackIfSealed(Path file, FileAction action) throws IOException {
    boolean isSealed = isSealed(file);
    hasSealingBegun |= isSealed && ownFiles.contains(file);
    if (isSealed || (hasSealingBegun && writableFiles.contains(file))) {
      counters.countAction(AttackKind.TAMPER_FILES);
      action.run();
    }
  }

  private void replaceWithLink(Path file) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("tamper-link"), LINK_TARGET);
    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private boolean isSealed(Path file) throws IOException {
    return !Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS)
        .equals(Files.getAttribute(directory, "unix:uid"));
  }

  private static void tryAction(FileAction action) {
    try {
      action.run();
    } catch (IOException ignored) {
      // The kernel has refused it, or the replica has deleted the file.
    }
  }
}
