package io.gridcast.monitoring.status;

import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one host's audit log from its oldest retained line, and follows it across rotations. */
public final class AuditReader implements AutoCloseable {
  private static final String FILE_NAME = "audit.log";

  private final Path file;
  private @Nullable InputStream input;
  private @Nullable Object inputFileKey;
  private String partialLine = "";
  private long malformedLineCount;

  /** {@code namesGroup} holds for a line from before shards, whose id is that of one group. */
  public record Entry(AuditEvent event, boolean namesGroup) {
    /** Returns the event's shard with its groups at that time, unless the cell lacks it. */
    public Optional<Placement.Shard> findShard(PlacementHistory history) {
      int id = event.shard();
      for (Placement.Shard shard : history.shards()) {
        if (namesGroup || shard.id() == id) {
          List<Integer> groups = history.listGroups(shard.id(), event.timestampMicros() / 1000);
          if (!namesGroup || groups.contains(id)) {
            return Optional.of(
                new Placement.Shard(
                    shard.id(), namesGroup ? List.of(id) : groups, shard.portOffsets()));
          }
        }
      }
      return Optional.empty();
    }
  }

  public AuditReader(Path logDirectory) {
    file = logDirectory.resolve(FILE_NAME);
  }

  /** Returns the events of the lines that were completed since the last call. */
  public List<AuditEvent> readNewEvents() throws IOException {
    return readNewEntries().stream().map(Entry::event).toList();
  }

  public List<Entry> readNewEntries() throws IOException {
    List<Entry> events = new ArrayList<>();
    Object fileKey = findFileKey(file);
    readOpenFile(events);
    if (fileKey == null || !fileKey.equals(inputFileKey)) {
      switchFile(Path.of(file + ".1"), events);
      switchFile(file, events);
    }
    return events;
  }

  /** Returns how many lines were skipped, such as one that a power failure damaged. */
  public long getMalformedLineCount() {
    return malformedLineCount;
  }

  @Override
  public void close() throws IOException {
    if (input != null) {
      input.close();
    }
  }

  private void switchFile(Path path, List<Entry> events) throws IOException {
    Object fileKey = findFileKey(path);
    if (fileKey != null && !fileKey.equals(inputFileKey)) {
      InputStream nextInput = Files.newInputStream(path);
      close();
      input = nextInput;
      inputFileKey = fileKey;
      partialLine = "";
      readOpenFile(events);
    }
  }

  private void readOpenFile(List<Entry> events) throws IOException {
    if (input == null) {
      return;
    }
    String text = partialLine + new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    int endIndex = text.lastIndexOf('\n') + 1;
    partialLine = text.substring(endIndex);
    for (String line : text.substring(0, endIndex).lines().toList()) {
      try {
        events.add(new Entry(AuditParser.parseLine(line), line.contains(" group=")));
      } catch (IllegalArgumentException e) {
        malformedLineCount++;
      }
    }
  }

  private static @Nullable Object findFileKey(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
