package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A replica that joins, reports progress and checkpoints, and votes when a test tells it to. */
final class ScriptedReplica {
  static final int CHECKPOINT_INTERVAL = 64;

  final ReplicaLaunch launch;

  final List<ViewCertificate> certificates = new ArrayList<>();
  final List<WormholeCall.FirstPlacement> firstPlacements = new ArrayList<>();

  /** Each announced branch, with the last entry before its notice. */
  final List<Fork> branches = new ArrayList<>();

  View view = View.INITIAL;
  long lastIndex;
  long checkpointIndex;
  Digest openDigest;

  boolean silent;
  boolean reportsSyncs = true;
  boolean reading = true;
  boolean checkpointing = true;

  private final Consumer<WormholeCall> socket;
  private long joinIndex;

  ScriptedReplica(ReplicaLaunch launch, Consumer<WormholeCall> socket) {
    this.launch = launch;
    this.socket = socket;
  }

  void sendCall(WormholeCall call) {
    if (!silent) {
      socket.accept(call);
    }
  }

  /** Votes, and votes again if a checkpoint voids that. */
  void sendVote(Digest digest) {
    openDigest = digest;
    sendCall(new WormholeCall.Vote(view.number(), checkpointIndex, digest));
  }

  void onNotice(WormholeNotice notice) {
    if (notice instanceof WormholeNotice.Welcome welcome) {
      joinIndex = welcome.viewIndex();
      lastIndex = welcome.checkpoint().index();
    } else if (notice instanceof WormholeCall.FirstPlacement first) {
      firstPlacements.add(first);
    } else if (notice instanceof WormholeNotice.BranchBegun branch) {
      branches.add(new Fork(lastIndex, branch.branchId()));
    } else if (notice instanceof LogEntry entry) {
      assertThat(entry.index()).isEqualTo(++lastIndex);
      if (entry instanceof LogEntry.ViewCommitted committed) {
        view = committed.view();
      } else if (entry instanceof LogEntry.CheckpointCommitted committed) {
        checkpointIndex = committed.checkpoint().index();
        if (openDigest != null) {
          sendVote(openDigest);
        }
      } else if (entry instanceof LogEntry.BatchCommitted batch) {
        openDigest = batch.digest().equals(openDigest) ? null : openDigest;
      }
      if (lastIndex >= joinIndex && entry instanceof LogEntry.ViewCommitted && reportsSyncs) {
        sendCall(new WormholeCall.Synced(lastIndex));
      }
      if (checkpointing && lastIndex % CHECKPOINT_INTERVAL == 0) {
        sendCall(
            new WormholeCall.CheckpointVote(
                new Checkpoint(lastIndex, new Digest(lastIndex, 0, 0, 0))));
      }
    }
  }
}
