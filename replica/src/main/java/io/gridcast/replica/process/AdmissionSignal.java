package io.gridcast.replica.process;

import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Tells the sandbox that this replica has become a member or has a large state to fetch, so that it
 * gets its own share of the CPU. Outside the sandbox it does nothing.
 */
final class AdmissionSignal {
  private static final Path PIPE = Path.of("/admitted");
  private static final long MAX_BACKGROUND_BYTES = 128 << 20;

  private final int slot;
  private final VerificationKey key;
  private boolean isAdmitted;
  private boolean hasSignalled;

  AdmissionSignal(int slot, VerificationKey key) {
    this.slot = slot;
    this.key = key;
  }

  void onNotice(WormholeNotice notice) {
    // The key is compared because a joiner replays views in which its predecessor is the member.
    if (!isAdmitted
        && notice instanceof LogEntry.ViewCommitted change
        && change.view().isMember(slot)
        && change.view().slots().get(slot).hasKey(key)) {
      isAdmitted = true;
      signalOnce();
    }
  }

  /** A long transfer cannot spend its first seconds on a fraction of a share. */
  void checkTransfer(ShardStore store) {
    if (!hasSignalled && store.getStatistics().remainingBytes() > MAX_BACKGROUND_BYTES) {
      signalOnce();
    }
  }

  private void signalOnce() {
    if (!hasSignalled && Files.exists(PIPE)) {
      try {
        Files.writeString(PIPE, "\n", StandardOpenOption.WRITE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    hasSignalled = true;
  }
}
