import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateCompaction;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StateRuntime;
import io.gridcast.storage.transfer.TransferDecorator;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
                addresses,
                new TlsContext(identity),
                Boolean.getBoolean("paced") ? disk : new UnpacedDisk(disk),
                predecessorDisk,
                wakeups::release),
            decorator,
            ports -> LsmService.createService(slot, groups, StoreOptions.DEFAULT, FORMAT, ports));
    store = runtime.getStore();
    store.updateLease(new ViewLease(0, Long.MAX_VALUE));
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
    return IntStream.range(0, GROUP_COUNT)
        .<StateStore>mapToObj(runtime.getService()::getStore)
        .toList();
  }

  void restoreRoot(Digest root) {
    checkpoint = new Checkpoint(0, root);
    listStores().forEach(each -> each.startRestore(checkpoint));
    listStores().forEach(each -> awaitResult(() -> each.isRestored() ? each : null));
  }

  void writeCheckpoint() {
    long previousIndex = checkpoint.index();
    for (StateStore each : listStores()) {
      each.startCheckpoint(previousIndex + 1);
    }
    for (StateStore each : listStores()) {
      checkpoint = awaitResult(each::pollSyncedCheckpoint);
      each.releaseCheckpoint(previousIndex);
    }
  }

  void commitNextStep() {
    StateCompaction compaction = (StateCompaction) store;
    compaction.applyCompactionRecord(awaitResult(compaction::pollCompactionRecord));
  }

  /** Commits finished steps, and waits while writes are throttled. */
  void awaitWriteBudget() {
    if (store instanceof StateCompaction compaction) {
      awaitResult(
          () -> {
            byte[] record = compaction.pollCompactionRecord();
            if (record != null) {
              compaction.applyCompactionRecord(record);
            }
            return compaction.isWriteThrottled() ? null : compaction;
          });
    }
  }

  /** Decodes the trailer of the last checkpoint's root file. */
  Manifest readManifest() throws IOException {
    byte[] file = Files.readAllBytes(directory.resolve("state-0-" + checkpoint.root()));
    int blockCount = file.length / (FORMAT.blockBytes() + Digest.BYTES);
    int endOffset = blockCount * FORMAT.blockBytes() - Integer.BYTES;
    int startOffset = endOffset - ByteBuffer.wrap(file).getInt(endOffset);
    return Decoder.decode(Arrays.copyOfRange(file, startOffset, endOffset), Manifest::readFrom);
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
