package io.gridcast.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LocalCell;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cell in the sandbox, in which a predecessor attacks the files that its host seals. */
class FileTamperingTest {
  private static final int SLOT = 6;

  /** One for each method of {@link FileTampering}. At 8, a merge would replace all of them. */
  private static final int MIN_TABLE_COUNT = 4;

  @TempDir Path directory;

  @Test
  void successorReusesOnlyFilesThatItsPredecessorCannotWrite() throws Exception {
    try (LocalCell cell = HostileCells.startCell(directory, Isolation.createLocal())) {
      assumeTrue(cell.getIsolation().isSandboxed(), "this machine lacks the sandbox");
      cell.waitUntilReady(HostileCells.TIMEOUT);
      Host host = cell.getHosts().get(SLOT);
      Path first = host.getBundle().getReplicaDirectory(0, 0);
      // Each removal of a member causes a checkpoint, which adds a table in a pack.
      for (int slot = 0; countPacks(first) < MIN_TABLE_COUNT - 1; slot++) {
        assertThat(slot).isLessThan(SLOT);
        HostileCells.rebuildSlot(cell, slot);
        cell.waitUntilReady(HostileCells.TIMEOUT);
      }
      // Packs are never sealed. A rebuild stores those tables and the manifest as files.
      HostileCells.rebuildSlot(cell, SLOT);
      cell.waitUntilReady(HostileCells.TIMEOUT);
      int endpoint = HostileCells.getMember(host).endpoint();
      Path previous = host.getBundle().getReplicaDirectory(0, endpoint);
      Path successor = host.getBundle().getReplicaDirectory(0, 1 - endpoint);
      // With 7 members, an order would end the predecessor before its successor starts.
      cell.getHosts().get(0).stop();
      HostileCells.waitUntil(() -> tryRemoveFirstMember(host));
      Map<String, Path> originals = linkStateFiles(previous, "originals");
      Map<String, byte[]> contents = new HashMap<>();
      for (Path file : originals.values()) {
        contents.put(getName(file), Files.readAllBytes(file));
      }
      Path hostFile = previous.resolve(FileTampering.LINK_TARGET).normalize();
      Map<String, Object> hostAttributes = Files.readAttributes(hostFile, "unix:uid,mode,nlink");
      Object predecessorUserId = Files.getAttribute(previous, "unix:uid");
      Member predecessor = HostileCells.getMember(host);
      HostileCells.orderAttack(host, previous, AttackKind.TAMPER_FILES);
      HostileCells.waitUntil(() -> listWritableNames(previous).size() >= MIN_TABLE_COUNT / 2);
      List<String> writableNames = listWritableNames(previous);

      HostileCells.rebuildSlot(cell, SLOT);

      Map<String, Path> inherited = linkStateFiles(successor, "inherited");
      inherited.keySet().retainAll(originals.keySet());
      assertThat(inherited)
          .allSatisfy((name, file) -> assertThat(file).hasBinaryContent(contents.get(name)))
          .anySatisfy((name, file) -> assertThat(isSameFile(file, originals.get(name))).isTrue());
      assertThat(writableNames)
          .filteredOn(inherited::containsKey)
          .isNotEmpty()
          .noneMatch(name -> isSameFile(inherited.get(name), originals.get(name)));
      assertThat(originals)
          .as("the predecessor has truncated a file")
          .anySatisfy(
              (name, file) ->
                  assertThat(file.toFile().length()).isLessThan(contents.get(name).length));
      assertThat(FileTrees.listDirectory(successor)).noneMatch(Files::isSymbolicLink);
      assertThat(Files.readAttributes(hostFile, "unix:uid,mode,nlink")).isEqualTo(hostAttributes);
      assertThat(HostileCells.getMember(host).incarnation())
          .as("the first successor has joined")
          .isEqualTo(predecessor.incarnation() + 1);

      List<Path> sealedFiles =
          inherited.values().stream()
              .filter(file -> isSameFile(file, originals.get(getName(file))))
              .toList();
      assertRestartKeepsOwners(cell, successor, sealedFiles, predecessorUserId);
    }
  }

  private void assertRestartKeepsOwners(
      LocalCell cell, Path successor, List<Path> sealedFiles, Object predecessorUserId)
      throws Exception {
    Host host = cell.getHosts().get(SLOT);
    cell.getHosts().get(0).start();
    host.stop();
    // Checkpoints have often replaced all inherited files by now.
    Path addedFile = Files.writeString(directory.resolve("added"), "sealed");
    Files.setPosixFilePermissions(addedFile, PosixFilePermissions.fromString("r--r--r--"));
    Files.createLink(successor.resolve("state-0-" + "0".repeat(64)), addedFile);
    host.start();
    cell.waitUntilReady(HostileCells.TIMEOUT);
    assertThat(Files.getAttribute(addedFile, "unix:uid")).as("added file's owner").isEqualTo(0);
    for (Path file : sealedFiles) {
      Object owner = Files.getAttribute(file, "unix:uid");
      // A file that the successor has deleted meanwhile returns to its predecessor's quota.
      boolean isInUse = listStateFiles(successor).contains(successor.resolve(getName(file)));
      assertThat(owner)
          .as("owner after a restart")
          .isIn(isInUse ? List.of(0) : List.of(0, predecessorUserId));
    }
  }

  private static boolean tryRemoveFirstMember(Host host) throws IOException {
    try {
      host.getAdminClient().orderRebuild(0, 0, true);
    } catch (RefusedException noCoordinator) {
      return false;
    }
    View view = host.getAdminClient().getStatus().cell().shards().get(0).view();
    return view.slots().get(0).state() != Member.State.MEMBER;
  }

  /** Returns additional links by name, which outlast the replica's deletions and the erasure. */
  private Map<String, Path> linkStateFiles(Path replicaDirectory, String targetName)
      throws IOException {
    Path target = Files.createDirectory(directory.resolve(targetName));
    Map<String, Path> links = new HashMap<>();
    for (Path file : listStateFiles(replicaDirectory)) {
      try {
        links.put(getName(file), Files.createLink(target.resolve(getName(file)), file));
      } catch (NoSuchFileException ignored) {
        // The replica has deleted it since the listing.
      }
    }
    return links;
  }

  private static List<Path> listStateFiles(Path replicaDirectory) throws IOException {
    return FileTrees.listDirectory(replicaDirectory).stream()
        .filter(file -> getName(file).matches("state-(0|shard)-[0-9a-f]{64}"))
        .toList();
  }

  private static long countPacks(Path replicaDirectory) throws IOException {
    return FileTrees.listDirectory(replicaDirectory).stream()
        .filter(file -> getName(file).startsWith("state-pack-"))
        .count();
  }

  private static List<String> listWritableNames(Path replicaDirectory) throws IOException {
    return FileTrees.listDirectory(replicaDirectory).stream()
        .map(FileTamperingTest::getName)
        .filter(name -> name.startsWith(FileTampering.WRITABLE_PREFIX))
        .map(name -> name.substring(FileTampering.WRITABLE_PREFIX.length()))
        .toList();
  }

  private static boolean isSameFile(Path first, Path second) {
    try {
      return Files.isSameFile(first, second);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static String getName(Path file) {
    return file.getFileName().toString();
  }
}
