package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.process.AuditLog;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * Copies a separate wormhole's audit log to its host, whose metrics and dashboard read it. A
 * request names the end of the host's copy, so neither side keeps a state.
 */
final class AuditMirror {
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  static final int MAX_ANSWER_BYTES = MAX_CHUNK_BYTES + 16;

  /** Shorter than any line, and long enough for the index and the time that identify a file. */
  private static final int HEAD_BYTES = 64;

  private final Path file;
  private final Path rotatedFile;

  AuditMirror(Path logDirectory) {
    file = AuditLog.getFile(logDirectory);
    rotatedFile = Path.of(file + ".1");
  }

  byte[] createRequest() throws IOException {
    return new Encoder(64).put(digestHead(file)).putLong(file.toFile().length()).toBytes();
  }

  /** Returns the lines that follow the copy, or the first of the file that replaces it. */
  byte[] answerRequest(byte[] request) throws IOException {
    Decoder decoder = new Decoder(request);
    Digest head = Digest.readFrom(decoder);
    long offset = decoder.getCounter();
    boolean isCurrent = head.equals(digestHead(file)) && offset <= file.toFile().length();
    byte[] lines = {};
    if (isCurrent || (offset > 0 && head.equals(digestHead(rotatedFile)))) {
      lines = readLines(isCurrent ? file : rotatedFile, offset);
    }
    boolean startsFile = !isCurrent && lines.length == 0;
    return new Encoder(256)
        .putBoolean(startsFile)
        .putBytes(startsFile ? readLines(file, 0) : lines)
        .toBytes();
  }

  void applyAnswer(byte[] answer) throws IOException {
    Decoder decoder = new Decoder(answer);
    boolean startsFile = decoder.getBoolean();
    byte[] lines = decoder.getBytes(MAX_CHUNK_BYTES);
    if (lines.length > 0) {
      if (startsFile && Files.exists(file)) {
        Files.move(file, rotatedFile, StandardCopyOption.ATOMIC_MOVE);
      }
      Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  private static Digest digestHead(Path path) throws IOException {
    return Digest.compute(readBytes(path, 0, HEAD_BYTES));
  }

  /** Omits a line that is still being written. */
  private static byte[] readLines(Path path, long offset) throws IOException {
    byte[] bytes = readBytes(path, offset, MAX_CHUNK_BYTES);
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] != '\n') {
      length--;
    }
    return Arrays.copyOf(bytes, length);
  }

  private static byte[] readBytes(Path path, long offset, int maxBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return Channels.newInputStream(channel.position(Math.min(offset, channel.size())))
          .readNBytes(maxBytes);
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }
}
