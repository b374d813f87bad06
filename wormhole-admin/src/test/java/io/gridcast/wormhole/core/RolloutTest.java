package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutTest {
  private static final Image FIRST_IMAGE = SimulatedHost.CONFIGURED_IMAGE;
  private static final Digest OLD_VERSION = FIRST_IMAGE.manifest().getTargetApplication();
  private static final Digest NEW_VERSION = new Digest(2, 0, 0, 0);
  private static final Image NEW_IMAGE = createImage(1, NEW_VERSION, OLD_VERSION);

  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 3);

  @Test
  void rollsOutByRebuildsAndActivatesOnceEverySlotHasTheVersion() {
    assertThat(pinImage(NEW_IMAGE)).isEmpty();
    crashReplica(0);
    cell.runFor(500);
    assertThat(cell.getReplica(0, 0).launch.image()).isEqualTo(FIRST_IMAGE.digest());
    cell.waitUntil(21_000, () -> getVersions().contains(NEW_VERSION));
    assertThat(countSlots(NEW_IMAGE)).isEqualTo(7);
    cell.runFor(100);
    assertThat(cell.hosts)
        .allMatch(host -> host.replicas.get(0).launch.image().equals(NEW_IMAGE.digest()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void newCellIgnoresTheImageOfAHostThatWasNotFormatted(int blankIndex) {
    for (long seed = 0; seed < 5; seed++) {
      SimulatedCell founded =
          new SimulatedCell(
              seed, host -> SimulatedCell.createSettings(host, 1, 180, 50_000_000, 50));
      for (SimulatedHost host : founded.hosts) {
        if (host.index == blankIndex) {
          host.storage = new MemoryStorage();
        } else {
          host.configuredImage = NEW_IMAGE;
        }
        host.start();
        founded.runFor(founded.random.nextInt(100));
      }

      founded.waitUntil(60_000, founded::isComplete);

      assertThat(founded.getCoordinator().getStatus().rollout().pinnedImage())
          .as("seed=%s", seed)
          .isEqualTo(NEW_IMAGE.digest());
    }
  }

  @Test
  void forcedStartFromBlankDisksPinsTheConfiguredImage() {
    SimulatedCell blank =
        new SimulatedCell(1, host -> SimulatedCell.createSettings(host, 1, 180, 50_000_000, 50));
    for (SimulatedHost host : blank.hosts) {
      host.storage = new MemoryStorage();
      host.start();
    }
    blank.runFor(1000);

    blank.hosts.get(0).core.getLog().forceColdStart();

    blank.waitUntil(10_000, blank::isComplete);
    assertThat(blank.getCoordinator().getStatus().rollout().pinnedImage())
        .isEqualTo(FIRST_IMAGE.digest());
  }

  @Test
  void refusesImageThatOneReachableHostCannotStart() {
    cell.hosts.get(5).imageError = "no such image";
    assertThat(pinImage(NEW_IMAGE)).isEqualTo("host=5: no such image");
    assertThat(getRollout().pinnedImage()).isEqualTo(FIRST_IMAGE.digest());
  }

  @Test
  void refusesAnotherStateVersion() {
    assertThat(pinImage(createImage(2, OLD_VERSION)))
        .contains("stateVersion=2", "gridcast upgrade");
  }

  @Test
  void requiresEveryVersionSinceTheOlderCheckpoint() {
    Image withoutOldVersion = createImage(1, NEW_VERSION);
    assertThat(pinImage(withoutOldVersion)).contains("--keep " + OLD_VERSION);
    activateNewVersion();
    assertThat(pinImage(FIRST_IMAGE)).contains("--keep " + NEW_VERSION);
    commitCheckpoint();
    assertThat(pinImage(withoutOldVersion)).contains("--keep " + OLD_VERSION);
    commitCheckpoint();
    assertThat(pinImage(withoutOldVersion)).isEmpty();
  }

  @Test
  void returnsToEarlierVersionWithoutRebuild() {
    activateNewVersion();
    pinImage(createImage(1, OLD_VERSION, NEW_VERSION));
    cell.runFor(100);
    assertThat(getVersions()).containsExactly(OLD_VERSION, NEW_VERSION, OLD_VERSION);
  }

  @Test
  void activatesWithoutDeadHostWhichReturnsOnTheNewImage() {
    SimulatedHost host = cell.getFollower(1);
    host.crash();
    activateNewVersion();
    cell.runTraffic(0, 2000);
    cell.startAllHosts();
    assertThat(host.replicas.get(0).launch.image()).isEqualTo(NEW_IMAGE.digest());
    assertThat(host.getStatus().rollout()).isEqualTo(getRollout());
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000_000, 400_000_000})
  void returnsEachSlotFromAnImageThatFailsBeforeOrAfterAdmission(long lifetimeNanos) {
    cell.hosts.forEach(host -> failNewImage(host, lifetimeNanos));
    pinImage(NEW_IMAGE);

    for (int elapsedMillis = 0; elapsedMillis < 25_000; elapsedMillis += 10) {
      cell.runFor(10);
      assertThat(countSlots(NEW_IMAGE)).isLessThanOrEqualTo(1);
      assertThat(IntStream.range(0, 7).filter(cell.getShard(0).view()::isMember))
          .hasSizeGreaterThanOrEqualTo(6);
    }
    cell.waitUntil(5000, () -> cell.isComplete() && countSlots(FIRST_IMAGE) == 7);

    assertThat(getVersions()).containsExactly(OLD_VERSION);
    assertThat(cell.getShard(0).slots()).allMatch(slot -> slot.rebuildCount() > 0);
    assertThat(cell.getCoordinator().getStatus().diagnostics().rolloutFailure()).isNotEmpty();

    cell.hosts.forEach(host -> host.onReplicaStarted = replica -> {});
    activateNewVersion();
  }

  /** Only the first incarnation on the new image exits, and no correct one does. */
  @Test
  void oneHostileExitDoesNotKeepTheOldImageInTheOtherSlots() {
    for (SimulatedHost host : cell.hosts) {
      failNewImage(host, 100_000_000);
      host.onReplicaStarted =
          host.onReplicaStarted.andThen(
              replica -> {
                if (replica.launch.image().equals(NEW_IMAGE.digest())) {
                  cell.hosts.forEach(other -> other.onReplicaStarted = later -> {});
                }
              });
    }
    pinImage(NEW_IMAGE);

    cell.runFor(45_000);

    assertThat(countSlots(NEW_IMAGE)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0,0,100000000", "0,1,400000000", "3,5,100000000", "4,6,400000000"})
  void slotsThatAlwaysExitOnTheNewImageStopNeitherTheOthersNorItsActivation(
      int firstSlot, int secondSlot, long lifetimeNanos) {
    failNewImage(cell.hosts.get(firstSlot), lifetimeNanos);
    failNewImage(cell.hosts.get(secondSlot), lifetimeNanos);
    pinImage(NEW_IMAGE);

    cell.waitUntil(
        2 * cell.getCoordinator().getStatus().exposureBoundMillis(),
        () -> getVersions().contains(NEW_VERSION));

    for (int slot = 0; slot < 7; slot++) {
      if (slot != firstSlot && slot != secondSlot) {
        assertThat(cell.getReplica(0, slot).launch.image()).isEqualTo(NEW_IMAGE.digest());
      }
    }
  }

  @Test
  void recoversFromPowerFailureAfterFaultyPin() {
    cell.hosts.forEach(host -> failNewImage(host, 100_000_000));
    pinImage(NEW_IMAGE);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.startAllHosts();
    assertThat(countSlots(FIRST_IMAGE)).isEqualTo(7);
    assertThat(getVersions()).containsExactly(OLD_VERSION);
  }

  @Test
  void activatesDespiteFailingSlotIfThePinIgnoresFailures() {
    failNewImage(cell.hosts.get(6), 100_000_000);
    cell.getCoordinator().core.getOrders().pinImage(NEW_IMAGE, true);
    cell.waitUntil(30_000, () -> getVersions().contains(NEW_VERSION));
    assertThat(cell.getShard(0).view().isMember(6)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsWithVersionThatEverySlotHasAfterPinBeforeTheFirstView(boolean keepsOldVersion) {
    SimulatedCell newCell =
        new SimulatedCell(1, host -> SimulatedCell.createSettings(host, 1, 0, 50_000_000, 50));
    newCell.hosts.forEach(SimulatedHost::start);
    newCell.waitUntil(
        1000, () -> newCell.hosts.stream().noneMatch(host -> host.launches.isEmpty()));
    Image image = keepsOldVersion ? NEW_IMAGE : createImage(1, NEW_VERSION);
    newCell.getCoordinator().core.getOrders().pinImage(image, false);
    newCell.waitUntil(5000, newCell::isComplete);
    Image expectedImage = keepsOldVersion ? FIRST_IMAGE : image;
    assertThat(newCell.getShard(0).applications())
        .isEqualTo(expectedImage.manifest().applications());
    assertThat(newCell.getShard(0).slots())
        .allMatch(slot -> slot.image().equals(expectedImage.digest()));
  }

  @Test
  void replayReplacesActivationAfterCheckpointAndRefusesRepetition() {
    activateNewVersion();
    cell.runFor(20);
    long activationIndex =
        cell.entries.get(0).values().stream()
            .filter(LogEntry.ApplicationActivated.class::isInstance)
            .findFirst()
            .orElseThrow()
            .index();
    assertThat(cell.getShard(0).checkpointIndex()).isLessThan(activationIndex);
    Digest correctedVersion = new Digest(3, 0, 0, 0);
    Image image = createImage(1, correctedVersion, NEW_VERSION, OLD_VERSION);
    assertThat(pinImage(image)).isEmpty();
    ShardLineage.Position seen = ShardLineageTest.getLineage(cell).getPosition();
    cell.getCoordinator().core.getOrders().orderReplay(0);
    cell.waitUntil(1000, () -> getVersions().contains(correctedVersion));
    assertThat(ShardLineageTest.getLineage(cell).hasLost(seen)).isFalse();
    cell.entries.get(0).remove(activationIndex);
    cell.waitUntil(5000, cell::isComplete);
    assertThat(countSlots(image)).isEqualTo(7);
    assertThat(cell.entries.get(0).get(activationIndex))
        .hasFieldOrPropertyWithValue("version", correctedVersion);
    assertThatThrownBy(() -> cell.getCoordinator().core.getOrders().orderReplay(0))
        .hasMessageContaining("pin a corrected image");
  }

  /** The checkpoint's history digest covers the replaced version, which no joiner is sent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayAtAnActivationsCheckpointPreventsItsRecomputation(boolean isReplayed) {
    Digest correctedVersion = new Digest(3, 0, 0, 0);
    CellState state = new CellState(event -> {});
    state.rollout.pinnedImage = createImage(1, correctedVersion, NEW_VERSION, OLD_VERSION);
    ShardState shard = state.getShard(0);
    state.shards.put(0, shard);
    shard.applications.putAll(Map.of(0L, OLD_VERSION, 1L, NEW_VERSION));
    shard.history.appendEntry(new LogEntry.ApplicationActivated(1, 0, NEW_VERSION));
    state.applyCommand(new Command.CommitCheckpoint(0, 0, new Checkpoint(1, Digest.ZERO)));

    if (isReplayed) {
      state.applyCommand(new Command.Replay(0, 1, correctedVersion));
    }

    assertThat(shard.canReplayFrom(Checkpoint.INITIAL)).isEqualTo(!isReplayed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageDuringTheFirstJoinOnANewImageHaltsNoRollout(boolean hostsRestart) {
    pinImage(NEW_IMAGE);
    cell.waitUntil(
        4000,
        () ->
            cell.hosts.stream()
                .flatMap(host -> host.launches.stream())
                .anyMatch(launch -> launch.image().equals(NEW_IMAGE.digest())));
    if (hostsRestart) {
      cell.hosts.forEach(SimulatedHost::crash);
    } else {
      cell.linkFilter = (sender, receiver) -> false;
    }
    cell.runFor(17_000);
    cell.linkFilter = (sender, receiver) -> true;
    cell.startAllHosts().runFor(1000);

    assertThat(getRollout().halted()).isFalse();
    cell.waitUntil(25_000, () -> getVersions().contains(NEW_VERSION));
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000_000, 400_000_000})
  void fallsBackToThePreviousPinBeforeTheFirstMember(long lifetimeNanos) {
    SimulatedCell newCell =
        new SimulatedCell(1, host -> SimulatedCell.createSettings(host, 1, 0, 50_000_000, 50));
    newCell.replicaStartNanos = 5_000_000_000L;
    newCell.hosts.forEach(SimulatedHost::start);
    newCell.runFor(1000);
    newCell.getCoordinator().core.getOrders().pinImage(NEW_IMAGE, false);
    newCell.runFor(500);
    newCell.replicaStartNanos = 200_000_000;
    for (SimulatedHost host : newCell.hosts) {
      failNewImage(host, lifetimeNanos);
      host.onReplicaStarted =
          host.onReplicaStarted.andThen(
              replica ->
                  replica.reportsSyncs = replica.launch.image().equals(FIRST_IMAGE.digest()));
    }
    newCell.restartOnly(0, 7);
    newCell.startAllHosts();

    assertThat(newCell.getShard(0).applications()).containsExactly(OLD_VERSION);
    assertThat(newCell.getCoordinator().getStatus().rollout().halted()).isTrue();
  }

  @Test
  void repeatedOrderReplacesAJoinerOnAnOutdatedImage() {
    cell.hosts.get(2).onReplicaStarted = replica -> replica.reportsSyncs = false;
    cell.getCoordinator().core.getOrders().orderRebuild(0, 2, false);
    cell.runFor(300);
    pinImage(NEW_IMAGE);
    cell.getCoordinator().core.getOrders().orderRebuild(0, 2, false);
    cell.runFor(400);

    assertThat(cell.getReplica(0, 2).launch.image()).isEqualTo(NEW_IMAGE.digest());
  }

  private static Image createImage(int stateVersion, Digest... versions) {
    ImageManifest manifest = new ImageManifest(stateVersion, List.of(versions));
    return new Image(Digest.compute(manifest.encode()), manifest);
  }

  private static void failNewImage(SimulatedHost host, long lifetimeNanos) {
    host.onReplicaStarted =
        replica -> {
          if (replica.launch.image().equals(NEW_IMAGE.digest())) {
            host.scheduleEvent(
                lifetimeNanos, () -> host.core.onReplicaExited(0, replica.launch.incarnation()));
          }
        };
  }

  private void crashReplica(int slot) {
    cell.hosts.get(slot).core.onReplicaExited(0, cell.getReplica(0, slot).launch.incarnation());
  }

  /** Returns the refusal, or an empty string. */
  private String pinImage(Image image) {
    long pinCount = cell.getCoordinator().core.getOrders().pinImage(image, false);
    cell.waitUntil(5000, () -> getRollout().pinCount() == pinCount && !getRollout().pinPending());
    return getRollout().refusal();
  }

  private void activateNewVersion() {
    assertThat(pinImage(NEW_IMAGE)).isEmpty();
    cell.waitUntil(25_000, () -> getVersions().contains(NEW_VERSION));
  }

  private void commitCheckpoint() {
    long lastIndex = cell.getShard(0).lastIndex();
    cell.waitUntil(
        5000,
        () -> {
          cell.voteForNextBatch(0);
          return cell.getShard(0).checkpointIndex() > lastIndex;
        });
  }

  private long countSlots(Image image) {
    return cell.getShard(0).slots().stream()
        .filter(slot -> slot.image().equals(image.digest()))
        .count();
  }

  private List<Digest> getVersions() {
    return cell.getShard(0).applications();
  }

  private RolloutStatus getRollout() {
    return cell.getCoordinator().getStatus().rollout();
  }
}
