package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.function.Function;

/** Carries orders and reports as files in a replica's data directory, which its sandbox shows. */
public final class OrderChannel {
  private static final String ORDER_FILE_PREFIX = "attack-order-";
  private static final String REPORT_FILE = "attack-report";

  /** One page, so that a reader never sees part of an append. */
  private static final int MAX_REPORT_FILE_BYTES = 4096;

  private OrderChannel() {}

  /** Replaces the last order for the incarnation that {@code order} names. */
  public static void writeOrder(Path replicaDirectory, AttackOrder order) throws IOException {
    writeFile(replicaDirectory.resolve(ORDER_FILE_PREFIX + order.incarnation()), order);
  }

  public static Optional<AttackReport> readReport(Path replicaDirectory) throws IOException {
    return readFile(replicaDirectory.resolve(REPORT_FILE), OrderChannel::readLastReport);
  }

  static Optional<AttackOrder> readOrder(Path replicaDirectory, long incarnation)
      throws IOException {
    return readFile(
        replicaDirectory.resolve(ORDER_FILE_PREFIX + incarnation), AttackOrder::readFrom);
  }

  /** Appends, since replacing a file costs the disk a write and a discard for every report. */
  static void writeReport(Path replicaDirectory, AttackReport report) throws IOException {
    Path file = replicaDirectory.resolve(REPORT_FILE);
    Encodable record = encoder -> encoder.putBytes(report.encode());
    if (Files.exists(file) && Files.size(file) + record.encode().length <= MAX_REPORT_FILE_BYTES) {
      Files.write(file, record.encode(), StandardOpenOption.APPEND);
    } else {
      writeFile(file, record);
    }
  }

  private static AttackReport readLastReport(Decoder decoder) {
    byte[] last = decoder.getBytes(MAX_REPORT_FILE_BYTES);
    while (decoder.getRemaining() > 0) {
      last = decoder.getBytes(MAX_REPORT_FILE_BYTES);
    }
    return Decoder.decode(last, AttackReport::readFrom);
  }

  /** Replaces {@code file} atomically. Its reader may be another user. */
  static void writeFile(Path file, Encodable content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content.encode());
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static <T> Optional<T> readFile(Path file, Function<Decoder, T> reader) throws IOException {
    try {
      return Optional.of(Decoder.decode(Files.readAllBytes(file), reader));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }
}
