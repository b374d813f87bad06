import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.storage.ViewLease;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.transfer.StateRuntime;
import io.gridcast.storage.transfer.TransferDecorator;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** The product's store with blocking calls, in the role of the ordering thread. */
final class StoreProcess implements AutoCloseable {
  final VerificationKey key;
  final ShardStore store;
  private final StateRuntime runtime;
  private final Semaphore wakeups = new Semaphore(0);

  StoreProcess(int slot, Path directory) throws IOException {
    CryptoProvider.install();
    Identity identity = Identity.generate();
    List<String> hosts = List.of(System.getProperty("hosts", "127.0.0.1").split(","));
    int firstPort = Integer.getInteger("port", 21000);
    List<InetSocketAddress> addresses =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .mapToObj(
                index ->
                    InetSocketAddress.createUnresolved(
                        hosts.get(index % hosts.size()), firstPort + 2 * index))
            .toList();
    key = identity.getKey();
    runtime =
        StateRuntime.start(
            new StateRuntime.Settings(
                slot,
                List.of(0),
                addresses,
                new TlsContext(identity),
                FileSystemDisk.openWritable(directory),
                null,
                wakeups::release),
            TransferDecorator.NONE);
    store = runtime.getStore();
    store.updateLease(new ViewLease(0, Long.MAX_VALUE));
  }

  void restoreCheckpoint(Checkpoint checkpoint) {
    store.startRestore(checkpoint);
    while (!store.isRestored()) {
      wakeups.acquireUninterruptibly();
    }
  }

  Checkpoint awaitCheckpoint() {
    Checkpoint checkpoint;
    while ((checkpoint = store.pollSyncedCheckpoint()) == null) {
      wakeups.acquireUninterruptibly();
    }
    return checkpoint;
  }

  @Override
  public void close() {
    runtime.close();
  }
}
