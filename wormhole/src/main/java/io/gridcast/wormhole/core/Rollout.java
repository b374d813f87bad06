package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;

/**
 * What the cell has agreed about images. It keeps one invariant: the pinned image and every running
 * incarnation have each application version that the shard's retained entries need.
 */
final class Rollout implements Encodable {
  private static final int MAX_TEXT_BYTES = 512;

  Image pinnedImage = Image.NONE;

  /** The image that the hosts are checking, or {@link Image#NONE}. */
  Image proposedImage = Image.NONE;

  long pinCount;

  /** Why the last proposed pin was refused, or empty. */
  String refusal = "";

  /** Why an upgrade has stopped the pinned image's rollout in every slot, or empty. */
  String failure = "";

  /** The last image that was pinned before {@code pinnedImage}, and whose rollout did not fail. */
  private Image previousImage = Image.NONE;

  private int confirmedHostMask;
  private int failedCheckCount;
  private boolean proposalIgnoresFailures;
  private boolean ignoresFailures;

  /** Writes {@code text}, truncated so that a command fits a record. */
  static void putText(Encoder encoder, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
    encoder.putBytes(Arrays.copyOf(bytes, Math.min(bytes.length, MAX_TEXT_BYTES)));
  }

  static String getText(Decoder decoder) {
    return new String(decoder.getBytes(MAX_TEXT_BYTES), StandardCharsets.ISO_8859_1);
  }

  boolean hasProposal() {
    return !proposedImage.equals(Image.NONE);
  }

  boolean awaitsHost(int host) {
    return hasProposal() && (confirmedHostMask & 1 << host) == 0;
  }

  void applyCommand(Command command, Collection<ShardState> shards) {
    if (command instanceof Command.ProposePin pin && pin.pinCount() == pinCount) {
      if (pinCount++ == 0) {
        pinnedImage = pin.image();
      } else {
        proposedImage = pin.image();
        proposalIgnoresFailures = pin.ignoresFailures();
        confirmedHostMask = 0;
        failedCheckCount = 0;
      }
    } else if (command instanceof Command.ImageChecked check
        && check.pinCount() == pinCount
        && awaitsHost(check.host())) {
      confirmedHostMask |= 1 << check.host();
      // Hostile hosts could otherwise veto every pin.
      if (!check.error().isEmpty()
          && (!proposalIgnoresFailures || ++failedCheckCount > Thresholds.MAX_HOSTILE)) {
        endProposal("host=" + check.host() + ": " + check.error(), shards);
      }
    } else if (command instanceof Command.CommitPin commit
        && commit.pinCount() == pinCount
        && hasProposal()) {
      endProposal(findIncompatibility(shards), shards);
    }
  }

  /**
   * Returns the image of the instance's next incarnation. A restart after a crash keeps its image.
   */
  Image selectImage(
      ShardState shard, int slotIndex, ReplicaInstance instance, boolean hostReturned) {
    boolean isRestart =
        !hostReturned
            && !instance.wipePending
            && instance.image.equals(shard.slots[slotIndex].lastKnownGoodImage);
    int pinnedCount = 0;
    for (int index = 0; index < Thresholds.SLOT_COUNT; index++) {
      boolean hasImage = shard.slots[index].current.image.equals(pinnedImage);
      pinnedCount += hasImage && shard.view.isMember(index) ? 1 : 0;
    }
    // A hostile slot could otherwise prevent the activation, by falling back again and again.
    boolean isRequired =
        pinnedCount >= Thresholds.QUORUM && instance.stopCause != Command.StopCause.IMAGE_REFUSED;
    if (instance.stopCause == Command.StopCause.REPLAY) {
      return pinnedImage;
    } else if (isRequired || (failure + shard.slots[slotIndex].rolloutFailure).isEmpty()) {
      return isRestart && shard.canRun(instance.image) ? instance.image : pinnedImage;
    }
    // The slot's own last image that worked, or else one that works in another slot.
    for (int offset = 0; offset < Thresholds.SLOT_COUNT; offset++) {
      int index = (slotIndex + offset) % Thresholds.SLOT_COUNT;
      Image image =
          shard.view.isMember(index)
              ? shard.slots[index].current.image
              : shard.slots[index].lastKnownGoodImage;
      if (shard.canRun(image)) {
        return image;
      }
    }
    boolean mayRunPrevious =
        !shard.hasHadMember()
            && !previousImage.equals(Image.NONE)
            && pinnedImage.hasApplication(previousImage.manifest().getTargetApplication());
    return mayRunPrevious ? previousImage : pinnedImage;
  }

  /** Returns why the rollout has halted in some slot, or an empty string. */
  String findFailure(Collection<ShardState> shards) {
    return shards.stream()
        .flatMap(shard -> Arrays.stream(shard.slots).map(slot -> slot.rolloutFailure))
        .reduce(failure, (first, next) -> first.isEmpty() ? next : first);
  }

  /** Halts the rollout only in this slot, since its instance may be hostile. */
  void recordFailure(ShardState shard, int slotIndex, ReplicaInstance instance) {
    if (!ignoresFailures
        && instance.image.equals(pinnedImage)
        && !shard.slots[slotIndex].lastKnownGoodImage.equals(pinnedImage)
        && pinCount > 1) {
      shard.slots[slotIndex].rolloutFailure =
          "image=%s failed in shard=%s slot=%s with cause=%s"
              .formatted(pinnedImage.digest(), shard.id, slotIndex, instance.stopCause);
    }
  }

  /** A quorum of members shows that the image works before the shard comes to depend on it. */
  boolean canActivate(ShardState shard) {
    Digest version = pinnedImage.manifest().getTargetApplication();
    return failure.isEmpty()
        && shard.hasQuorumExcept(-1)
        && !version.equals(shard.getApplicationAfter(Long.MAX_VALUE))
        && Arrays.stream(shard.slots)
            .flatMap(slot -> slot.listInstances().stream())
            .allMatch(instance -> instance.bootId == 0 || instance.image.hasApplication(version));
  }

  /** Returns whether {@code replay} is current, and changes the version of any entry. */
  boolean canReplay(ShardState shard, Command.Replay replay) {
    Long activationIndex = shard.applications.floorKey(replay.checkpointIndex());
    return activationIndex != null
        && replay.checkpointIndex() == shard.checkpoint.index()
        && pinnedImage.hasApplication(replay.version())
        && !shard.applications.tailMap(activationIndex).values().stream()
            .allMatch(replay.version()::equals);
  }

  static Rollout readFrom(Decoder decoder) {
    Rollout rollout = new Rollout();
    rollout.pinnedImage = Image.readFrom(decoder);
    rollout.proposedImage = Image.readFrom(decoder);
    rollout.pinCount = decoder.getLong();
    rollout.confirmedHostMask = decoder.getByte();
    rollout.failedCheckCount = decoder.getByte();
    rollout.proposalIgnoresFailures = decoder.getBoolean();
    rollout.ignoresFailures = decoder.getBoolean();
    rollout.refusal = getText(decoder);
    rollout.failure = getText(decoder);
    rollout.previousImage = Image.readFrom(decoder);
    return rollout;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(pinnedImage).put(proposedImage).putLong(pinCount).putByte(confirmedHostMask);
    encoder
        .putByte(failedCheckCount)
        .putBoolean(proposalIgnoresFailures)
        .putBoolean(ignoresFailures);
    putText(encoder, refusal);
    putText(encoder, failure);
    encoder.put(previousImage);
  }

  private void endProposal(String reason, Collection<ShardState> shards) {
    if (reason.isEmpty()) {
      if (findFailure(shards).isEmpty() && !pinnedImage.equals(proposedImage)) {
        previousImage = pinnedImage;
      }
      pinnedImage = proposedImage;
      ignoresFailures = proposalIgnoresFailures;
      failure = "";
      shards.forEach(shard -> Arrays.stream(shard.slots).forEach(slot -> slot.rolloutFailure = ""));
    }
    refusal = reason;
    proposedImage = Image.NONE;
  }

  private String findIncompatibility(Collection<ShardState> shards) {
    int stateVersion = proposedImage.manifest().stateVersion();
    if (stateVersion != pinnedImage.manifest().stateVersion()) {
      return "the image has stateVersion=%s, the cell stateVersion=%s; that change needs a full stop and `gridcast upgrade`"
          .formatted(stateVersion, pinnedImage.manifest().stateVersion());
    }
    for (ShardState shard : shards) {
      for (Digest version : shard.applications.values()) {
        if (!proposedImage.hasApplication(version)) {
          return "the image lacks an application version that the log of shard=%s needs; build one with `gridcast image build --keep %s`"
              .formatted(shard.id, version);
        }
      }
    }
    return "";
  }
}
