package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameSizeTest {
  @Test
  void longestRecordFitsAFrame() {
    LogRecord record = createRecord(LogRecord.MAX_PAYLOAD_BYTES);

    assertThat(record.getEncodedSize()).isLessThanOrEqualTo(ControlMessage.MAX_BODY_BYTES);
    assertThatMessageFits(new Append(0, Digest.ZERO, 0, 0, 0, false, false, List.of(record)));
  }

  @Test
  void probeFitsAFrameAfterManyColdStarts() {
    LogPosition last = LogPosition.START;
    for (int count = 0; count < 100; count++) {
      last = last.appendRecord(createRecord(0));
    }
    StoredPosition stored = new StoredPosition(last);

    assertThatMessageFits(
        new Probe(
            0,
            0,
            0,
            0,
            true,
            true,
            true,
            true,
            true,
            true,
            true,
            true,
            true,
            0,
            HostState.INITIAL,
            stored,
            stored,
            last));
  }

  private static LogRecord createRecord(int payloadBytes) {
    List<LogRecord.Boot> boots = Collections.nCopies(7, new LogRecord.Boot(0, 1));
    return new LogRecord(1, 0, 0, 0, LogRecord.Kind.NEW_BRANCH, boots, new byte[payloadBytes]);
  }

  private static void assertThatMessageFits(ControlMessage message) {
    assertThat(new ControlFrame(1, 1, 1, 1, message).encode().length)
        .isLessThanOrEqualTo(WormholePorts.MAX_FRAME_BYTES);
  }
}
