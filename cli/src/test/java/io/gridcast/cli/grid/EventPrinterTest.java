package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class EventPrinterTest {
  /**
   * Another thread's progress, such as an acknowledgement's, must not delay a line past its expiry.
   */
  private final StringWriter pipe = new StringWriter();

  @Test
  void writesLineWithinTheCallThatFoundItLive() {
    startPrinter(1, 0).onEvent(createEvent(1));

    assertThat(pipe.toString()).startsWith("{\"sequence\":1,").endsWith("}\n");
  }

  /** At the start the outbox holds 1, 3, 4 and 5. Another consumer then removes the last two. */
  @Test
  void reportsOnlyEventsThatWereRemovedAfterTheStartAsGap() {
    EventPrinter printer = startPrinter(6, 4);

    printer.onEvent(createEvent(1));
    printer.onGap(2, 3);
    printer.onEvent(createEvent(3));
    printer.onGap(4, 6);

    assertThat(pipe.toString().lines().filter(line -> line.contains("gap")))
        .containsExactly("{\"sequence\":4,\"type\":\"gap\",\"missing_count\":2}");
  }

  private static Event createEvent(long sequence) {
    return new Event(sequence, 1, 1, 1000, Event.Kind.APPLICATION, "other", null, new byte[0]);
  }

  private EventPrinter startPrinter(long firstGapSequence, int pendingCount) {
    JsonOutput output = new JsonOutput(new PrintWriter(new BufferedWriter(pipe)));
    EventPrinter printer = new EventPrinter(output, null, 10, true, firstGapSequence, pendingCount);
    printer.onStart(
        new StreamCursor(
            "0",
            HistoryId.UPGRADED,
            0,
            ClientId.ofSubstation(0),
            StreamId.OUTBOX,
            1,
            0,
            1,
            BranchPosition.START));
    return printer;
  }
}
