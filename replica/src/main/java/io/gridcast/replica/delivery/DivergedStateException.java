package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import org.jspecify.annotations.Nullable;

/** This replica's state contradicts a committed checkpoint, which its successor restores. */
public final class DivergedStateException extends IllegalStateException {
  DivergedStateException(int shard, String location, @Nullable Digest root, Digest committedRoot) {
    super(
        "diverged from shard=%s in %s: root=%s, but the shard committed root=%s"
                .formatted(shard, location, root, committedRoot)
            + ": the application is not deterministic, or the log has forked");
  }
}
