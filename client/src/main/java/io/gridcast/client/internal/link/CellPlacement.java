package io.gridcast.client.internal.link;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The newest verified placement of one cell. The cores of one thread may share it. */
public final class CellPlacement {
  /** How long the other groups wait for the first one's shard, which may be down. */
  private static final long DISCOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final VerificationKey authorityKey;
  private final Verifier verifier;
  private @Nullable Placement placement;
  private int firstGroup = -1;
  private long discoveryEndNanos;

  public CellPlacement(VerificationKey authorityKey, Verifier verifier) {
    this.authorityKey = authorityKey;
    this.verifier = verifier;
  }

  public @Nullable Placement findPlacement() {
    return placement;
  }

  /** Has {@code listener} run after each newer placement. Thread-safe. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** Returns when {@code group} may dial. Without a placement, each would need its own links. */
  long reserveFirstDial(int group, long nowNanos) {
    if (firstGroup < 0) {
      firstGroup = group;
      discoveryEndNanos = nowNanos + DISCOVERY_NANOS;
    }
    return placement != null || group == firstGroup ? nowNanos : discoveryEndNanos;
  }

  /** See {@link Placement#findShardAt}. */
  Placement.@Nullable Shard findShardAt(int slot, InetSocketAddress address) {
    return placement == null ? null : placement.findShardAt(slot, address);
  }

  /** Routes {@code group} to {@code shard} for good. */
  public void pinGroup(Placement signed, int group, int shard) {
    Placement.Shard pinned =
        new Placement.Shard(shard, List.of(group), signed.getShard(shard).portOffsets());
    placement =
        new Placement(
            Placement.PINNED_VERSION, signed.hosts(), List.of(pinned), signed.keys(), new byte[0]);
  }

  public boolean isPinned() {
    return getVersion() == Placement.PINNED_VERSION;
  }

  long getVersion() {
    return placement == null ? Placement.NO_VERSION : placement.version();
  }

  /**
   * Adopts {@code candidate} if it is newer. Any other costs no signature check.
   *
   * @throws MalformedDataException if it is forged, or of another cell than that of {@code group}
   */
  void acceptPlacement(Placement candidate, int group) {
    if (candidate.version() <= getVersion()) {
      return;
    }
    if (candidate.findShardOfGroup(group) == null
        || (placement != null && !candidate.supersedes(placement))
        || !candidate.isIssuedBy(authorityKey, verifier)) {
      throw new MalformedDataException(
          "invalid placement with version=" + candidate.version() + " for group=" + group);
    }
    placement = candidate;
    listeners.forEach(Runnable::run);
  }
}
