package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.HostPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link HostPort} on the configuration directory, and on the replica's own directory. */
public final class HostFiles implements HostPort {
  /** In a replica's directory and in the configuration directory, an encoded {@link Placement}. */
  public static final String PLACEMENT_FILE_NAME = "newest.placement";

  private final Consumer<Placement> addressUpdater;
  private final Path configDirectory;
  private final Path directory;
  private final Map<Integer, RosterImporter> importers = new HashMap<>();
  private final Map<Integer, RosterExporter> exporters = new HashMap<>();

  /** Keeps only the newest waiting write. */
  private final Executor counterWriter =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          HostFiles::createThread,
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private List<GroupCounters> exportedCounters = List.of();
  private byte[] importedPlacement = new byte[0];

  HostFiles(Path configDirectory, Path directory, Consumer<Placement> addressUpdater) {
    this.addressUpdater = addressUpdater;
    this.configDirectory = configDirectory;
    this.directory = directory;
  }

  /** Replaces {@code file} atomically, without a sync. Other hosts have its content too. */
  static void exportFile(Path file, byte[] content) {
    try {
      Path temporary = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      System.err.println("replica: cannot export " + file.getFileName() + ": " + e);
    }
  }

  @Override
  public List<RosterUpdate> readRosterUpdates(int group) {
    return importers
        .computeIfAbsent(
            group,
            unused -> new RosterImporter(configDirectory.resolve(RosterFile.getFileName(group))))
        .get();
  }

  @Override
  public void exportRosterUpdate(int group, RosterUpdate update) {
    exporters.computeIfAbsent(group, unused -> new RosterExporter(directory, group)).accept(update);
  }

  @Override
  public @Nullable Placement readPlacement() {
    byte[] previous = importedPlacement;
    try {
      importedPlacement = Files.readAllBytes(configDirectory.resolve(PLACEMENT_FILE_NAME));
    } catch (IOException e) {
      return null; // Peers and the log supply it too.
    }
    return Arrays.equals(previous, importedPlacement)
        ? null
        : Decoder.decode(importedPlacement, Placement::readFrom);
  }

  @Override
  public void exportPlacement(Placement placement) {
    addressUpdater.accept(placement);
    exportFile(directory.resolve(PLACEMENT_FILE_NAME), placement.encode());
  }

  @Override
  public void logWarning(String line) {
    System.err.println("replica: " + line);
  }

  @Override
  public void exportCounters(List<GroupCounters> counters) {
    if (!counters.equals(exportedCounters)) {
      exportedCounters = counters;
      Path file = directory.resolve(GroupCountersFile.FILE_NAME);
      counterWriter.execute(() -> exportFile(file, GroupCountersFile.encodeCounters(counters)));
    }
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "counters");
    thread.setDaemon(true);
    return thread;
  }
}
