import io.gridcast.base.Digest;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StateRuntime;
import io.gridcast.storage.transfer.TransferDecorator;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The store on its real runtime, with blocking calls in the role of the ordering thread. */
final class BenchmarkReplica implements AutoCloseable {
  static final int GROUP_COUNT = Integer.getInteger("groups", 1);
  static final LsmOptions FORMAT =
      new LsmOptions(
          Integer.getInteger("blockBytes", LsmOptions.DEFAULT.blockBytes()),
          LsmOptions.DEFAULT.pieceBytes(),
          LsmOptions.DEFAULT.tableBytes(),
          Integer.getInteger("fanIn", LsmOptions.DEFAULT.mergeFanIn()),
          Integer.getInteger("divisor", LsmOptions.DEFAULT.fullMergeDivisor()),
          LsmOptions.DEFAULT.maxBacklogBytes());
  final VerificationKey key;
  final ShardStore shard;
  final StateStore store;
  private final Path directory;
  private final StateRuntime runtime;
  private final Semaphore wakeups = new Semaphore(0);
  private Checkpoint checkpoint;

  BenchmarkReplica(int slot, Path directory, Disk predecessorDisk, TransferDecorator decorator)
      throws IOException {
    CryptoProvider.install();
    this.directory = directory;
    Identity identity = Identity.generate();
    key = identity.getKey();
    int firstPort = Integer.getInteger("port", 22000);
    List<InetSocketAddress> addresses =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .mapToObj(
                index -> InetSocketAddress.createUnresolved("127.0.0.1", firstPort + 2 * index))
            .toList();
    Disk disk = FileSystemDisk.openWritable(directory);
    List<Integer> groups = IntStream.range(0, GROUP_COUNT).boxed().toList();
    runtime =
        StateRuntime.start(
            new StateRuntime.Settings(
                slot,
                groups,
                addresses,
                new TlsContext(identity),
                Boolean.getBoolean("paced") ? disk : new UnpacedDisk(disk),
                predecessorDisk,
                wakeups::release),
            decorator,
            ports -> LsmService.createService(slot, groups, StoreOptions.DEFAULT, FORMAT, ports));
    shard = runtime.getStore();
    store = shard.getGroupStore(0);
    shard.updateLease(new ViewLease(0, Long.MAX_VALUE));
  }

  /** Restores the state that an earlier benchmark left in {@code directory}, or the empty one. */
  static BenchmarkReplica openReplica(Path directory) throws IOException {
    BenchmarkReplica replica = new BenchmarkReplica(0, directory, null, TransferDecorator.NONE);
    replica.restoreRoot(readRoot(directory));
    return replica;
  }

  static Digest readRoot(Path directory) throws IOException {
    Path file = directory.resolve("root");
    return Files.exists(file) ? Digest.parseHex(Files.readString(file)) : Digest.ZERO;
  }

  static void evictFromPageCache(Path directory) throws Exception {
    String script = "for file in state*; do dd if=$file iflag=nocache count=0 status=none; done";
    new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start().waitFor();
  }

  List<StateStore> listStores() {
    return shard.listGroups().stream().map(shard::getGroupStore).toList();
  }

  void restoreRoot(Digest root) {
    checkpoint = new Checkpoint(0, root);
    shard.startRestore(checkpoint);
    awaitResult(() -> shard.isRestored() ? shard : null);
  }

  void writeCheckpoint() {
    long previousIndex = checkpoint.index();
    shard.startCheckpoint(previousIndex + 1, new byte[0]);
    listStores().forEach(each -> each.startCheckpoint(previousIndex + 1));
    checkpoint = awaitResult(shard::pollSyncedCheckpoint);
    shard.releaseCheckpoint(previousIndex);
  }

  void commitNextStep() {
    store.applyCompactionRecord(awaitResult(store::pollCompactionRecord));
  }

  /** Commits finished steps, and waits while writes are throttled. */
  void awaitWriteBudget() {
    awaitResult(
        () -> {
          byte[] record = store.pollCompactionRecord();
          if (record != null) {
            store.applyCompactionRecord(record);
          }
          return store.isWriteThrottled() ? null : store;
        });
  }

  /** Returns the first group's manifest in the last checkpoint. */
  Manifest readManifest() {
    LsmService service = runtime.getService();
    Digest root = service.readManifest(checkpoint.root(), ShardManifest::readFrom).getGroupRoot(0);
    return service.readManifest(root, Manifest::readFrom);
  }

  long getResidentBytes() {
    return runtime.getService().getResidentBytes();
  }

  void saveRoot() throws IOException {
    Files.writeString(directory.resolve("root"), checkpoint.root().toString());
  }

  @Override
  public void close() {
    runtime.close();
  }

  private <T> T awaitResult(Supplier<T> poll) {
    T result;
    while ((result = poll.get()) == null) {
      wakeups.acquireUninterruptibly();
    }
    return result;
  }
}
