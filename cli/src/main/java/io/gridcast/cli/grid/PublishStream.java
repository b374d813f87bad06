package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.RejectedException;
import io.gridcast.json.Publication;
import io.gridcast.json.PublicationParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes JSON Lines with many in flight, and writes one result for each line, in input order.
 */
final class PublishStream {

  private record PendingLine(
      long lineNumber, int length, CompletableFuture<Supplier<ObjectNode>> result) {}

  private static final PendingLine END_OF_INPUT = new PendingLine(0, 0, new CompletableFuture<>());

  private final Connection connection;
  private final JsonOutput output;
  private final PrintWriter errors;
  private final PublishWindow window;
  private final BlockingQueue<PendingLine> pendingLines = new LinkedBlockingQueue<>();

  // Guarded by this.
  private long lastSubmittedLine;
  private @Nullable String stopCause;

  PublishStream(Connection connection, PrintWriter output, PrintWriter errors) {
    this.connection = connection;
    this.output = new JsonOutput(output);
    this.errors = errors;
    window = new PublishWindow(connection.getSendOptions().expiry());
  }

  /**
   * Returns the number of lines that were invalid or refused. After any other failure it stops
   * reading, reports the lines in flight, and throws.
   */
  long publishLines(InputStream input) throws IOException, InterruptedException {
    Thread reader = new Thread(() -> readLines(new LineReader(input)), "publish-input");
    reader.setDaemon(true); // A read of standard input cannot be interrupted.
    reader.start();
    long failedCount = 0;
    for (PendingLine line = takeLine(); !line.equals(END_OF_INPUT); line = takeLine()) {
      failedCount += reportLine(line) ? 0 : 1;
      window.releaseLine(line.length());
    }
    output.flushLines();
    synchronized (this) {
      if (stopCause != null) {
        throw new IOException(
            "stopped, and sent nothing after line " + lastSubmittedLine + ": " + stopCause);
      }
    }
    return failedCount;
  }

  private PendingLine takeLine() throws IOException, InterruptedException {
    PendingLine next = pendingLines.peek();
    if (next == null || !next.result().isDone()) {
      output.flushLines();
    }
    return pendingLines.take();
  }

  /** Returns whether the line was committed. */
  private boolean reportLine(PendingLine line) throws IOException {
    ObjectNode json = JsonOutput.createObject().put("line", line.lineNumber());
    try {
      output.writeLine(json.setAll(line.result().join().get()));
      return true;
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      boolean invalid = cause instanceof IllegalArgumentException;
      String message =
          invalid ? String.valueOf(cause.getMessage()) : connection.describeFailure(cause);
      output.writeLine(json.put("error", message));
      if (invalid || cause instanceof RejectedException) {
        errors.println("line " + line.lineNumber() + ": " + message);
      } else {
        stopReading("line " + line.lineNumber() + ": " + message);
      }
      return false;
    }
  }

  private void readLines(LineReader lines) {
    PublicationParser parser = new PublicationParser();
    try {
      boolean running = true;
      for (long lineNumber = 1; running && lines.advanceLine(); lineNumber++) {
        try {
          String text = lines.decodeLine();
          if (!text.isBlank()) {
            Publication publication = parser.parseLine(text);
            running =
                submitLine(
                    lineNumber,
                    text.length(),
                    () -> publication.submitTo(connection.getGridClient()));
          }
        } catch (IllegalArgumentException e) {
          running = submitLine(lineNumber, 0, () -> CompletableFuture.failedFuture(e));
        }
      }
      pendingLines.add(END_OF_INPUT);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stopReading("cannot read standard input: " + e.getMessage());
    }
  }

  /** Returns false, without submitting, once the stream has stopped. */
  private boolean submitLine(
      long lineNumber, int length, Supplier<CompletableFuture<Supplier<ObjectNode>>> submission)
      throws InterruptedException {
    window.acquireLine(length);
    long startNanos = System.nanoTime();
    synchronized (this) {
      if (stopCause == null) {
        pendingLines.add(
            new PendingLine(
                lineNumber,
                length,
                submission
                    .get()
                    .thenApply(
                        result -> {
                          window.recordLatency(length, System.nanoTime() - startNanos);
                          return result;
                        })));
        lastSubmittedLine = lineNumber;
      }
      return stopCause == null;
    }
  }

  private synchronized void stopReading(String cause) {
    if (stopCause == null) {
      stopCause = cause;
      pendingLines.add(END_OF_INPUT);
    }
  }
}
