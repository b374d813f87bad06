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
  @Test
  void writesLineWithinTheCallThatFoundItLive() {
    StringWriter pipe = new StringWriter();
    EventPrinter printer =
        new EventPrinter(
            new JsonOutput(new PrintWriter(new BufferedWriter(pipe))), null, 10, true, 1);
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

    printer.onEvent(new Event(1, 1, 1, 1000, Event.Kind.APPLICATION, "other", null, new byte[0]));

    assertThat(pipe.toString()).startsWith("{\"sequence\":1,").endsWith("}\n");
  }
}
