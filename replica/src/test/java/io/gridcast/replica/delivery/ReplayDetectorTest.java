package io.gridcast.replica.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import org.junit.jupiter.api.Test;

class ReplayDetectorTest {

  private static final Digest FIRST = new Digest(2, 0, 0, 0);
  private static final Digest SECOND = new Digest(3, 0, 0, 0);

  private ReplayDetector detector = resumeDetector(FIRST, 0, new byte[0]);

  @Test
  void newShardMayBeReplayedUntilItsFirstCheckpointCommits() {
    assertThat(detector.mayBeInReplay()).isTrue();
    commitCheckpoint(1);
    assertThat(detector.mayBeInReplay()).isFalse();
  }

  @Test
  void restartAndRolloutAreNoReplay() {
    commitCheckpoint(1);
    detector = resumeDetector(FIRST, 10, detector.encode());
    detector.addEntry(new LogEntry.ApplicationActivated(11, 0, SECOND));
    detector = resumeDetector(SECOND, 11, detector.encode());
    assertThat(detector.mayBeInReplay()).isFalse();
  }

  @Test
  void checkpointOfAnotherVersionStartsAReplayThatALaterCommitEnds() {
    commitCheckpoint(1);
    detector = resumeDetector(SECOND, 10, detector.encode());
    commitCheckpoint(10);
    detector = resumeDetector(SECOND, 15, detector.encode());
    assertThat(detector.mayBeInReplay()).isTrue();
    commitCheckpoint(15);
    assertThat(detector.mayBeInReplay()).isFalse();
  }

  @Test
  void activationOfTheActiveVersionStartsAReplay() {
    commitCheckpoint(1);
    detector.addEntry(new LogEntry.ApplicationActivated(11, 0, FIRST));
    assertThat(detector.mayBeInReplay()).isTrue();
  }

  private void commitCheckpoint(long index) {
    detector.addEntry(
        new LogEntry.CheckpointCommitted(index + 2, 0, new Checkpoint(index, Digest.ZERO)));
  }

  private static ReplayDetector resumeDetector(Digest version, long index, byte[] state) {
    ReplayDetector resumed = new ReplayDetector();
    resumed.setVersion(version);
    resumed.resumeFrom(index, new Decoder(state));
    return resumed;
  }
}
