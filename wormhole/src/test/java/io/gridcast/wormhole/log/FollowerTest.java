package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.core.MemoryStorage;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator resends from the last index that was requested, in one frame for each record. */
class FollowerTest {
  private static final int COMMIT_INDEX = 10;
  private static final int COORDINATOR_LAST_INDEX = 20;

  private final LogStore coordinatorLog = createLog(COORDINATOR_LAST_INDEX, 2);
  private final List<Ack> acks = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesConflictingSuffixAlthoughLaterFramesShowOnlyAGap(boolean answersEachFrame) {
    Follower follower = new Follower(createLog(COMMIT_INDEX + 2, 1), acks::add);

    long nextIndex = resendFrom(follower, COORDINATOR_LAST_INDEX, answersEachFrame);
    assertThat(nextIndex).isEqualTo(COMMIT_INDEX + 3);
    nextIndex = resendFrom(follower, nextIndex, answersEachFrame);
    assertThat(nextIndex).isEqualTo(COMMIT_INDEX + 1);
    resendFrom(follower, nextIndex, answersEachFrame);

    assertThat(follower.matchIndex).isEqualTo(COORDINATOR_LAST_INDEX);
  }

  @Test
  void requestsOnlyTheGapOnceTheConflictIsReplaced() {
    Follower follower = new Follower(createLog(COMMIT_INDEX + 2, 1), acks::add);
    resendFrom(follower, COMMIT_INDEX + 3, false);
    follower.appendRecords(createAppend(COMMIT_INDEX + 1), COMMIT_INDEX);

    assertThat(resendFrom(follower, COORDINATOR_LAST_INDEX, false)).isEqualTo(COMMIT_INDEX + 2);
  }

  /** Returns the index that the follower's last answer requests. */
  private long resendFrom(Follower follower, long startIndex, boolean answersEachFrame) {
    for (long index = startIndex; index <= COORDINATOR_LAST_INDEX; index++) {
      follower.appendRecords(createAppend(index), COMMIT_INDEX);
      if (answersEachFrame || index == COORDINATOR_LAST_INDEX) {
        follower.sendAckIfDue(0, true);
      }
    }
    return acks.get(acks.size() - 1).nextIndex();
  }

  private Append createAppend(long index) {
    return new Append(
        index - 1,
        coordinatorLog.getPosition(index - 1).hash(),
        COMMIT_INDEX,
        COMMIT_INDEX + 1,
        0,
        true,
        false,
        List.of(coordinatorLog.getRecord(index)));
  }

  private static LogStore createLog(int lastIndex, long uncommittedTerm) {
    LogStore log =
        new LogStore(new MemoryStorage(), new DiskOwner(new CellId(1), 0), 1024, LogPosition.START);
    for (int index = 1; index <= lastIndex; index++) {
      long term = index <= COMMIT_INDEX ? 1 : uncommittedTerm;
      log.appendRecord(
          index, new LogRecord(term, index, 0, 0, LogRecord.Kind.ORDINARY, List.of(), new byte[0]));
    }
    return log;
  }
}
