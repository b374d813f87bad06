package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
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
  private BiFunction<Integer, StatePorts, TransferService> serviceFactory =
      (slot, ports) -> new StateService(slot, StoreOptions.DEFAULT, ports);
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
  void transfersLsmFilesOverTlsAndReusesThemAfterRestart() throws Exception {
    serviceFactory =
        (slot, ports) ->
            LsmService.createService(
                slot, List.of(0), StoreOptions.DEFAULT, LsmOptions.DEFAULT, ports);
    StateStore source = restoreStore(0, Checkpoint.INITIAL);
    StateModel model = new StateModel(new Random(1), 60_000);
    model.putEntries(60_000, source);
    Checkpoint checkpoint = writeCheckpoint(source);
    assertThat(restoreStore(1, checkpoint).getStatistics().fetchedBytes())
        .isEqualTo(source.getRetainedBytes());

    closeRuntimes();
    runtimes.clear();
    model.assertStateMatches(restoreStore(1, checkpoint));
  }

  @Test
  void transfersStateOverTlsAndReusesItAfterRestart() throws Exception {
    StateStore first = restoreStore(0, Checkpoint.INITIAL);
    StateStore second = restoreStore(1, Checkpoint.INITIAL);
    Random random = new Random(1);
    StateModel model = new StateModel(random, 20_000);
    model.putEntries(20_000, first, second);
    byte[] largestValue = new byte[StateStore.MAX_VALUE_BYTES];
    random.nextBytes(largestValue);
    for (int index = 0; index < 150; index++) { // More than one region of the file.
      byte[] key = {-1, -1, -1, -1, (byte) index};
      first.put(key, largestValue);
      second.put(key, largestValue);
    }
    Checkpoint checkpoint = writeCheckpoint(first);
    assertThat(writeCheckpoint(second)).isEqualTo(checkpoint);

    StateStore joiner = restoreStore(2, checkpoint);
    model.assertStateMatches(joiner);
    assertThat(joiner.getStatistics().fetchedBytes()).isEqualTo(first.getStatistics().stateBytes());

    closeRuntimes();
    runtimes.clear();
    StateStore restarted = restoreStore(2, checkpoint);
    model.assertStateMatches(restarted);
    assertThat(restarted.get(new byte[] {-1, -1, -1, -1, 99})).isEqualTo(largestValue);
  }

  @Test
  void replacesSymbolicLinkInsteadOfWritingThroughIt() throws Exception {
    Path target = Files.writeString(directory.resolve("target"), "unchanged");
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("0")).resolve(NodeFile.FILE_NAME), target);
    StateStore store = restoreStore(0, Checkpoint.INITIAL);
    store.put(new byte[1], new byte[1]);
    writeCheckpoint(store);
    assertThat(target).hasContent("unchanged");
  }

  private StateStore restoreStore(int slot, Checkpoint checkpoint) throws Exception {
    Identity identity = Identity.generate();
    Disk disk = FileSystemDisk.openWritable(directory.resolve(Integer.toString(slot)));
    StateRuntime runtime =
        StateRuntime.start(
            new StateRuntime.Settings(
                slot, addresses, new TlsContext(identity), disk, null, wakeups::release),
            TransferDecorator.NONE,
            ports -> serviceFactory.apply(slot, ports));
    runtimes.add(runtime);
    view =
        view.replaceSlot(
            slot, new Member(Member.State.JOINING, view.number() + 1, identity.getKey()));
    runtimes.forEach(each -> each.getStore().updateView(view));
    runtime.getStore().updateLease(new ViewLease(0, Long.MAX_VALUE));
    runtime.getStore().startRestore(checkpoint);
    while (!runtime.getStore().isRestored()) {
      wakeups.acquire();
    }
    return runtime.getStore();
  }

  private Checkpoint writeCheckpoint(StateStore store) throws InterruptedException {
    store.startCheckpoint(1);
    Checkpoint checkpoint;
    while ((checkpoint = store.pollSyncedCheckpoint()) == null) {
      wakeups.acquire();
    }
    return checkpoint;
  }
}
