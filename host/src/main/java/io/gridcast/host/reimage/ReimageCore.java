package io.gridcast.host.reimage;

import io.gridcast.host.reimage.ReimageState.Phase;
import io.gridcast.provisioning.config.ReimageSpec;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides when a host is fenced and reinstalled, without I/O. It uses only what the cell log has
 * committed, so the host can neither delay nor hasten it. See journal/reimaging.md.
 */
public final class ReimageCore {
  /** Without a checkpoint in this time the cell needs the host, and gets it back unchanged. */
  public static final long CHECKPOINT_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(60);

  /** A request starts in the first half of its slot's turn, so the next slot sees its fence. */
  private static final long REQUEST_TURN_MICROS = TimeUnit.SECONDS.toMicros(4);

  /** Each method's effect is durable when it returns. */
  public interface Ports {
    void storeState(ReimageState state) throws IOException;

    void setFence(boolean isFenced) throws IOException;

    /**
     * Starts the fence command unless it runs. Returns nothing until it has ended, and then why it
     * failed, or an empty string.
     */
    Optional<String> pollCommand() throws IOException;
  }

  private final ReimageSpec spec;
  private final int slot;
  private final Ports ports;

  /** For each shard, the last index when the host was first seen outside its view. */
  private final Map<Integer, Long> removalIndexes = new HashMap<>();

  public ReimageCore(ReimageSpec spec, int slot, Ports ports) {
    this.spec = spec;
    this.slot = slot;
    this.ports = ports;
  }

  /** Takes at most one step. Each is safe to repeat after a crash. */
  public void poll(ReimageState state, CellStatus cell, long nowMicros) throws IOException {
    if (state.phase() != Phase.CHECKPOINTING) {
      removalIndexes.clear();
    }
    switch (state.phase()) {
      case IDLE, REQUESTED -> {
        if (isCurrent(cell)) {
          startIfDue(state, cell, nowMicros);
        }
      }
      case CHECKPOINTING -> waitForCheckpoints(state, cell, nowMicros);
      case INSTALLING -> runCommand(state, cell, nowMicros);
      case UNFENCING -> {
        ports.setFence(state.isHeld());
        ports.storeState(state.withPhase(Phase.IDLE, state.failure()));
      }
    }
  }

  /** Returns why an operator must act, if so. */
  public Optional<String> findAlarm(ReimageState state, long nowMicros) {
    if (state.phase() == Phase.INSTALLING && !state.failure().isEmpty()) {
      return Optional.of("the host stays fenced, since " + state.failure());
    }
    long ageSeconds = TimeUnit.MICROSECONDS.toSeconds(nowMicros - state.cleanMicros());
    boolean mayRun =
        !state.isHeld() && (state.phase() == Phase.IDLE || state.phase() == Phase.REQUESTED);
    if (spec.isScheduled()
        && mayRun
        && state.cleanMicros() > 0
        && ageSeconds > spec.getMaxInterval().toSeconds()) {
      return Optional.of(
          "the host was not reinstalled for ageSeconds=%s%s"
              .formatted(
                  ageSeconds, state.failure().isEmpty() ? "" : ", since " + state.failure()));
    }
    return Optional.empty();
  }

  private void startIfDue(ReimageState state, CellStatus cell, long nowMicros) throws IOException {
    if (state.cleanMicros() == 0) {
      ports.storeState(state.withTimes(0, nowMicros));
      return;
    }
    int otherCount = countOtherMembers(cell);
    if ((state.phase() == Phase.REQUESTED && mayStartRequest(state, otherCount, nowMicros))
        || isDue(state, otherCount, nowMicros)) {
      ports.storeState(
          state.withPhase(Phase.CHECKPOINTING, "").withTimes(nowMicros, state.cleanMicros()));
      ports.setFence(true);
    }
  }

  /**
   * Requests on several hosts run one after another. A host that is fenced already costs no member.
   */
  private boolean mayStartRequest(ReimageState state, int otherCount, long nowMicros) {
    long elapsedMicros =
        Math.floorMod(
            nowMicros - slot * REQUEST_TURN_MICROS, Thresholds.SLOT_COUNT * REQUEST_TURN_MICROS);
    return state.isHeld()
        ? otherCount >= Thresholds.QUORUM
        : otherCount == Thresholds.SLOT_COUNT - 1 && elapsedMicros < REQUEST_TURN_MICROS / 2;
  }

  /**
   * It first waits for all other members, and then for 5. A hostile host has 5 correct others, so
   * none can prevent its own eviction, and a broken installer costs at most 2 hosts.
   */
  private boolean isDue(ReimageState state, int otherCount, long nowMicros) {
    if (!spec.isScheduled() || state.isHeld()) {
      return false;
    }
    long halfWindowMicros = TimeUnit.MICROSECONDS.convert(spec.getHalfWindow());
    long elapsedMicros =
        Math.floorMod(
            nowMicros - 2L * slot * halfWindowMicros,
            TimeUnit.MICROSECONDS.convert(spec.getPeriod()));
    boolean hasAttempted =
        state.attemptMicros() >= nowMicros - elapsedMicros && state.attemptMicros() <= nowMicros;
    return !hasAttempted
        && elapsedMicros < halfWindowMicros
        && (otherCount == Thresholds.SLOT_COUNT - 1
            || (otherCount > Thresholds.QUORUM && elapsedMicros >= halfWindowMicros / 2));
  }

  private void waitForCheckpoints(ReimageState state, CellStatus cell, long nowMicros)
      throws IOException {
    ports.setFence(true);
    if (isCurrent(cell) && isCheckpointedWithoutHost(cell)) {
      ports.storeState(state.withPhase(Phase.INSTALLING, ""));
    } else if (Math.abs(nowMicros - state.attemptMicros()) >= CHECKPOINT_TIMEOUT_MICROS) {
      ports.storeState(
          state.withPhase(Phase.UNFENCING, "the other members committed no checkpoint without it"));
    }
  }

  /** Then 2 correct members have stored all that this host has ever voted for. */
  private boolean isCheckpointedWithoutHost(CellStatus cell) {
    boolean isCheckpointed = true;
    for (int index = 0; index < cell.shards().size(); index++) {
      ShardStatus shard = cell.shards().get(index);
      if (shard.view().isMember(slot)) {
        removalIndexes.remove(shard.shard());
        isCheckpointed = false;
      } else {
        // An idle shard has no checkpoint after its last entry, and hostile members can change the
        // view.
        long removalIndex =
            removalIndexes.computeIfAbsent(shard.shard(), unused -> shard.lastIndex());
        isCheckpointed &=
            shard.checkpointIndex() >= removalIndex
                || cell.diagnostics().shards().get(index).isViewCheckpointed();
      }
    }
    return isCheckpointed && countOtherMembers(cell) >= Thresholds.QUORUM;
  }

  private void runCommand(ReimageState state, CellStatus cell, long nowMicros) throws IOException {
    // A wormhole that has lost its disk has also lost the fence, and may have admitted the host.
    ports.setFence(true);
    if (isCurrent(cell) && cell.shards().stream().anyMatch(shard -> shard.view().isMember(slot))) {
      ports.storeState(
          state.withPhase(Phase.CHECKPOINTING, "").withTimes(nowMicros, state.cleanMicros()));
      return;
    }
    Optional<String> failure = ports.pollCommand();
    if (failure.isPresent() && failure.get().isEmpty()) {
      ports.storeState(
          state
              .withPhase(Phase.UNFENCING, "")
              .withTimes(state.attemptMicros(), state.attemptMicros()));
    } else if (failure.isPresent()) {
      ports.storeState(state.withPhase(Phase.INSTALLING, failure.get()));
    }
  }

  /** A wormhole that is no voter yet may be replaying old views. */
  private static boolean isCurrent(CellStatus cell) {
    return cell.log().isCurrent() && cell.log().voter();
  }

  /** A member on a host that cannot vote may stay in its view. */
  private int countOtherMembers(CellStatus cell) {
    return cell.shards().stream()
        .mapToInt(
            shard ->
                (int)
                    IntStream.range(0, Thresholds.SLOT_COUNT)
                        .filter(other -> other != slot && shard.view().isMember(other))
                        .filter(other -> !cell.diagnostics().unreachableHosts().containsKey(other))
                        .count())
        .min()
        .orElse(0);
  }
}
