package io.gridcast.wormhole.process;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A view names only the key that a wormhole generated for that incarnation. */
class JoinerKeyTest {
  private static ProcessCell cell;

  @BeforeAll
  static void startCell(@TempDir Path root) throws Exception {
    cell = new ProcessCell(root, List.of(0), ProcessCell.getJavaCommand(JoiningReplicaMain.class));
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      cell.startHost(host, ProcessCell.getJavaCommand(WormholeMain.class));
    }
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      waitForMember(host, 1);
    }
  }

  @AfterAll
  static void stopCell() {
    cell.close();
  }

  @Test
  void refusesKeyOfARemovedIncarnation() throws Exception {
    assertKeyIsRefused(0, getKey(0));
  }

  @Test
  void refusesKeyOfAnotherMember() throws Exception {
    assertKeyIsRefused(1, getKey(6));
    assertThat(getShard(6).view().isMember(6)).isTrue();
  }

  /** The wormholes cannot distinguish it from a key that left the view arbitrarily long ago. */
  @Test
  void refusesKeyOfWhichNoWormholeHasARecord() throws Exception {
    assertKeyIsRefused(2, new VerificationKey(new Digest(1, 2, 3, 4)));
  }

  private static void assertKeyIsRefused(int host, VerificationKey key) throws Exception {
    long incarnation = getShard(host).local().incarnation();
    Files.writeString(
        cell.getReplicaDirectory(host).resolve(JoiningReplicaMain.KEY_FILE), key.toString());
    cell.agents[host].listProcesses().forEach(ProcessHandle::destroyForcibly);

    waitForMember(host, incarnation + 1);
    assertThat(getKey(host)).isNotEqualTo(key);
    assertThat(getShard(host).slots().get(host).rebuildCount()).isEqualTo(1);
  }

  private static void waitForMember(int host, long minIncarnation) throws Exception {
    waitUntil(
        () -> {
          ShardStatus shard = getShard(host);
          return shard.view().isMember(host)
              && shard.view().slots().get(host).incarnation() >= minIncarnation;
        });
  }

  private static VerificationKey getKey(int host) throws IOException {
    return getShard(host).view().slots().get(host).key();
  }

  private static ShardStatus getShard(int host) throws IOException {
    return cell.getClient(host).getStatus().cell().shards().get(0);
  }
}
