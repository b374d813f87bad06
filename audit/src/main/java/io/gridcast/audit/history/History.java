package io.gridcast.audit.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The record of one run. Its file is gzipped JSON. */
public record History(
    int version,
    List<Call> calls,
    List<Completion> completions,
    List<Subscriber> subscribers,
    List<Phase> phases) {
  public static final int VERSION = 3;

  public static History read(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      History history = new ObjectMapper().readValue(input, History.class);
      if (history.version != VERSION) {
        throw new IOException("history version=" + history.version + ", expected " + VERSION);
      }
      return history;
    }
  }

  public void write(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      new ObjectMapper().writeValue(output, this);
    }
  }
}
