package io.gridcast.bench.result;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import io.gridcast.bench.RunClock;
import io.gridcast.provisioning.files.FileTrees;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** Writes a host's records as compressed JSON Lines that stay readable after a power loss. */
public final class HostJournal implements AutoCloseable {
  static final String FILE_GLOB = "host-*.jsonl.gz";

  private final FileOutputStream file;
  private final GZIPOutputStream output;

  public HostJournal(Path directory, int host, RunClock clock, boolean resumed) throws IOException {
    String name = "host-" + host + "." + RunClock.getEpochMicros() + ".jsonl.gz";
    file = new FileOutputStream(directory.resolve(name).toFile());
    output = new GZIPOutputStream(file, 1 << 16, true);
    append(new HostRecord.Start(Json.FORMAT_VERSION, host, clock.getOriginEpochMicros(), resumed));
    sync();
    FileTrees.syncPath(directory);
  }

  public synchronized void append(HostRecord record) {
    try {
      output.write(Json.MAPPER.writeValueAsBytes(record));
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void sync() throws IOException {
    synchronized (this) {
      output.flush();
    }
    file.getFD().sync();
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  /** Reads a journal up to its end, or up to the torn tail that a power loss left. */
  static List<HostRecord> read(Path path) throws IOException {
    List<HostRecord> records = new ArrayList<>();
    try (MappingIterator<HostRecord> lines =
        Json.MAPPER.readerFor(HostRecord.class).readValues(inflateFile(path))) {
      while (lines.hasNextValue()) {
        records.add(lines.nextValue());
      }
      return records;
    } catch (JsonProcessingException tornTail) {
      return records;
    }
  }

  private static byte[] inflateFile(Path path) throws IOException {
    byte[] compressed = Files.readAllBytes(path);
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    } catch (EOFException | ZipException tornTail) {
      return inflatePrefix(compressed);
    }
  }

  /** Reads one byte at a time, since a read that fails discards all that it has inflated. */
  private static byte[] inflatePrefix(byte[] compressed) throws IOException {
    ByteArrayOutputStream prefix = new ByteArrayOutputStream();
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      for (int value = input.read(); value >= 0; value = input.read()) {
        prefix.write(value);
      }
      return prefix.toByteArray();
    } catch (EOFException | ZipException tornTail) {
      return prefix.toByteArray();
    }
  }
}
