package io.gridcast.protocol.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NonBlockingLogTest {
  private static final int LINE_COUNT = 500_000;

  private final StringBuilder output = new StringBuilder();
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();

  private interface WriteHook {
    void beforeWrite(String text) throws IOException;
  }

  @Test
  void blockedSinkGetsNewestLinesAndCountOfTheOthers() {
    NonBlockingLog log = createLog(60_000, text -> resumption.join());
    printNumbers(log);

    resumption.complete(null);
    log.drainForExit();

    assertThat(output.length()).isLessThan(NonBlockingLog.MAX_QUEUED_BYTES + 200);
    assertEveryLineIsPrintedOrCounted();
  }

  @Test
  void slowSinkGetsLastLineAtExit() {
    NonBlockingLog log = createLog(4000, text -> LockSupport.parkNanos(5_000_000));
    printNumbers(log);
    String lastError = "error".repeat(1000);
    new PrintStream(log, false, UTF_8).println(lastError);

    log.drainForExit();

    assertThat(output.toString()).endsWith("not writable\n" + lastError + "\n");
  }

  @Test
  void blockedSinkDelaysExitByOneTimeout() {
    NonBlockingLog log = createLog(100, text -> resumption.join());
    log.drainForExit();

    printNumbers(log);

    assertThat(output).isEmpty();
    resumption.complete(null);
  }

  @Test
  void writesUnterminatedLineAndLinesOfLaterShutdownHooks() {
    NonBlockingLog log = createLog(60_000, text -> LockSupport.parkNanos(20_000_000));
    PrintStream stream = new PrintStream(log, false, UTF_8);
    stream.print("stopping: ");
    log.drainForExit();
    assertThat(output).hasToString("stopping: ");

    stream.println("failed");

    assertThat(output).hasToString("stopping: failed\n");
  }

  @Test
  void countsLinesThatTheSinkRefuses() {
    NonBlockingLog log =
        createLog(
            60_000,
            text -> {
              if (text.equals("7\n") || text.equals("8\n")) {
                throw new IOException("No space left on device");
              }
            });
    printNumbers(log);

    log.drainForExit();

    assertEveryLineIsPrintedOrCounted();
  }

  @Test
  void splitsLineAtMaxLineBytes() {
    NonBlockingLog log = createLog(60_000, text -> {});
    new PrintStream(log, false, UTF_8).println("x".repeat(NonBlockingLog.MAX_LINE_BYTES + 3));

    log.drainForExit();

    assertThat(output.toString().lines().map(String::length))
        .containsExactly(NonBlockingLog.MAX_LINE_BYTES, 3);
  }

  private void assertEveryLineIsPrintedOrCounted() {
    List<String> lines = output.toString().lines().filter(line -> !line.isEmpty()).toList();
    int nextNumber = 0;
    for (String line : lines) {
      if (line.startsWith("log: droppedLineCount=")) {
        nextNumber += Integer.parseInt(line.replaceAll("\\D", ""));
      } else {
        assertThat(Integer.parseInt(line)).isEqualTo(nextNumber++);
      }
    }
    assertThat(nextNumber).isEqualTo(LINE_COUNT);
    assertThat(lines).endsWith(Integer.toString(LINE_COUNT - 1));
  }

  private static void printNumbers(NonBlockingLog log) {
    PrintStream stream = new PrintStream(log, false, UTF_8);
    for (int number = 0; number < LINE_COUNT; number++) {
      stream.println(number);
    }
  }

  private NonBlockingLog createLog(long exitTimeoutMillis, WriteHook hook) {
    OutputStream sink =
        new OutputStream() {
          @Override
          public void write(int value) {
            throw new AssertionError("expected one write for each line");
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            String text = new String(bytes, offset, length, UTF_8);
            hook.beforeWrite(text);
            output.append(text);
          }
        };
    return new NonBlockingLog(sink, TimeUnit.MILLISECONDS.toNanos(exitTimeoutMillis));
  }
}
