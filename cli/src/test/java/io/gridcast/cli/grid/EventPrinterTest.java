package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.HistoryId;
import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventPrinterTest {
  /**
   * Another thread's progress, such as an acknowledgement's, must not delay a line past its expiry.
   */
  private final StringWriter pipe = new StringWriter();

  @Test
  void writesLineWithinTheCallThatFoundItLive() {
    startPrinter(1, List.of()).onEvent(createEvent(1));

    assertThat(pipe.toString()).startsWith("{\"sequence\":1,").endsWith("}\n");
  }

  /** At the start the outbox holds 1, 3, 4 and 5. Another consumer then removes the last two. */
  @Test
  void reportsOnlyEventsThatWereRemovedAfterTheStartAsGap() {
    EventPrinter printer = startPrinter(6, List.of(1L, 3L, 4L, 5L));

    printer.onEvent(createEvent(1));
    printer.onGap(2, 3);
    printer.onEvent(createEvent(3));
    printer.onGap(4, 6);

    assertThat(pipe.toString().lines().filter(line -> line.contains("gap")))
        .containsExactly("{\"sequence\":4,\"type\":\"gap\",\"missing_count\":2}");
  }

  /** Events 4 and 7 were removed before the start, and 2, 5 and 8 to 10 after it. */
  @Test
  void gapLinesNameTheEventsThatWereRemovedAfterTheStart() {
    EventPrinter printer = startPrinter(9, List.of(1L, 2L, 3L, 5L, 6L, 8L));

    printer.onEvent(createEvent(1));
    printer.onGap(2, 3);
    printer.onEvent(createEvent(3));
    printer.onGap(4, 6);
    printer.onEvent(createEvent(6));
    printer.onGap(7, 11);

    assertThat(pipe.toString().lines().filter(line -> line.contains("gap")))
        .containsExactly(
            "{\"sequence\":2,\"type\":\"gap\",\"missing_count\":1}",
            "{\"sequence\":5,\"type\":\"gap\",\"missing_count\":1}",
            "{\"sequence\":8,\"type\":\"gap\",\"missing_count\":3}");
  }

  @Test
  void splitsGapAtEventsThatWereRemovedBeforeTheStart() throws InterruptedException {
    EventPrinter printer = startPrinter(6, List.of(1L, 3L, 4L));

    printer.onGap(1, 6);

    assertThat(pipe.toString().lines())
        .containsExactly(
            "{\"sequence\":1,\"type\":\"gap\",\"missing_count\":1}",
            "{\"sequence\":3,\"type\":\"gap\",\"missing_count\":2}");
    assertThat(printer.awaitProgress(null).position().nextSequence()).isEqualTo(6);
  }

  private static Event createEvent(long sequence) {
    return new Event(sequence, 1, 1, 1000, Event.Kind.APPLICATION, "other", null, new byte[0]);
  }

  private EventPrinter startPrinter(long firstGapSequence, List<Long> pendingSequences) {
    JsonOutput output = new JsonOutput(new PrintWriter(new BufferedWriter(pipe)));
    EventPrinter printer =
        new EventPrinter(output, EventFilter.NONE, 10, true, firstGapSequence, pendingSequences);
    printer.onStart(
        StreamCursor.parse(
            "v2/0000000000000000/" + HistoryId.UPGRADED + "/0/substation-0/OUTBOX/1/1/1/0/0/0"));
    return printer;
  }
}
