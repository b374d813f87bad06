package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store and its transfer on real files, threads and TLS connections. */
@Timeout(120)
class StateRuntimeTest {
  private final Semaphore wakeups = new Semaphore(0);
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final List<StateRuntime> runtimes = new ArrayList<>();
  private View view = View.INITIAL;
  private Disk predecessorDisk;
  @TempDir Path directory;

  @BeforeEach
  void chooseFreePorts() throws IOException {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        addresses.add(InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort() - 1));
      }
    }
  }

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(StateRuntime::close);
  }

  @Test
  void transfersStateOverTlsAndReusesItAfterRestart() throws Exception {
    ShardStore first = restoreStore(0, Checkpoint.INITIAL);
    ShardStore second = restoreStore(1, Checkpoint.INITIAL);
    Random random = new Random(1);
    StateModel model = new StateModel(random, 20_000);
    model.putEntries(20_000, first.getGroupStore(0), second.getGroupStore(0));
    byte[] largestValue = new byte[StateStore.MAX_VALUE_BYTES];
    random.nextBytes(largestValue);
    for (int index = 0; index < 150; index++) { // More than one table.
      byte[] key = {-1, -1, -1, -1, (byte) index};
      first.getGroupStore(0).put(key, largestValue);
      second.getGroupStore(0).put(key, largestValue);
    }
    Checkpoint checkpoint = writeCheckpoint(first);
    assertThat(writeCheckpoint(second)).isEqualTo(checkpoint);

    ShardStore joiner = restoreStore(2, checkpoint);
    model.assertStateMatches(joiner.getGroupStore(0));
    assertThat(joiner.getStatistics().fetchedBytes()).isEqualTo(first.getRetainedBytes());

    closeRuntimes();
    runtimes.clear();
    ShardStore restarted = restoreStore(2, checkpoint);
    model.assertStateMatches(restarted.getGroupStore(0));
    assertThat(restarted.getGroupStore(0).get(new byte[] {-1, -1, -1, -1, 99}))
        .isEqualTo(largestValue);
  }

  /** A running predecessor can make an open or a read of its files block for ever. */
  @Test
  void restoresFromPeersWhileThePredecessorsDirectoryBlocksOneWorker() throws Exception {
    ShardStore source = restoreStore(0, Checkpoint.INITIAL);
    StateModel model = new StateModel(new Random(1), 60_000);
    model.putEntries(60_000, source.getGroupStore(0));
    Checkpoint checkpoint = writeCheckpoint(source);
    Semaphore directoryPermits = blockPredecessorDisk();

    model.assertStateMatches(restoreStore(1, checkpoint).getGroupStore(0));

    assertThat(directoryPermits.getQueueLength()).as("blocked workers").isOne();
    directoryPermits.release(Integer.MAX_VALUE);
  }

  @Test
  void reportsMissingCheckpointWhileThePredecessorsDirectoryBlocksOneWorker() throws Exception {
    restoreStore(0, Checkpoint.INITIAL);
    Semaphore directoryPermits = blockPredecessorDisk();

    ShardStore joiner = startRestore(1, new Checkpoint(9, new Digest(1, 2, 3, 4)));
    while (!joiner.isRestoreBlocked()) {
      Thread.sleep(50);
    }

    assertThat(directoryPermits.getQueueLength()).as("blocked workers").isOne();
    directoryPermits.release(Integer.MAX_VALUE);
  }

  @Test
  void replacesSymbolicLinkInsteadOfWritingThroughIt() throws Exception {
    Path target = Files.writeString(directory.resolve("target"), "unchanged");
    Path link = Files.createDirectory(directory.resolve("0")).resolve("state-0-0.new");
    Files.createSymbolicLink(link, target);
    ShardStore store = restoreStore(0, Checkpoint.INITIAL);
    store.getGroupStore(0).put(new byte[1], new byte[StateStore.MAX_VALUE_BYTES]);
    writeCheckpoint(store);
    assertThat(link).doesNotExist();
    assertThat(target).hasContent("unchanged");
  }

  /** Each call of the directory waits for one of the returned permits. */
  private Semaphore blockPredecessorDisk() {
    Semaphore directoryPermits = new Semaphore(0);
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          directoryPermits.acquire();
          return method.getName().equals("listFiles") ? List.of() : null;
        };
    predecessorDisk =
        (Disk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, handler);
    return directoryPermits;
  }

  private ShardStore startRestore(int slot, Checkpoint checkpoint) throws Exception {
    Identity identity = Identity.generate();
    Disk disk = FileSystemDisk.openWritable(directory.resolve(Integer.toString(slot)));
    StateRuntime runtime =
        StateRuntime.start(
            new StateRuntime.Settings(
                slot,
                List.of(0),
                addresses,
                new TlsContext(identity),
                disk,
                predecessorDisk,
                wakeups::release),
            TransferDecorator.NONE);
    runtimes.add(runtime);
    view =
        view.replaceSlot(
            slot, new Member(Member.State.JOINING, view.number() + 1, identity.getKey()));
    runtimes.forEach(each -> each.getStore().updateView(view));
    runtime.getStore().updateLease(new ViewLease(0, Long.MAX_VALUE));
    runtime.getStore().startRestore(checkpoint);
    return runtime.getStore();
  }

  private ShardStore restoreStore(int slot, Checkpoint checkpoint) throws Exception {
    ShardStore shard = startRestore(slot, checkpoint);
    while (!shard.isRestored()) {
      wakeups.acquire();
    }
    return shard;
  }

  private Checkpoint writeCheckpoint(ShardStore shard) throws InterruptedException {
    shard.startCheckpoint(1, new byte[0]);
    shard.getGroupStore(0).startCheckpoint(1);
    Checkpoint checkpoint;
    while ((checkpoint = shard.pollSyncedCheckpoint()) == null) {
      wakeups.acquire();
    }
    return checkpoint;
  }
}
