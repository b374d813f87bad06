package io.gridcast.upgrade;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.lsm.ShardManifest;
import java.io.Closeable;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a shard's last entries with the replica of release 0.4.0, from the pinned image. That
 * runs as a joiner without peers. It calls no code of the operator, whose results are in the log.
 */
final class ShardReplay implements Closeable {
  /** Every host of the release had this value, and the results of entries depend on it. */
  private static final long CHECKPOINT_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** Without peers, a replica that lacks a file or a chunk would wait for ever. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final int WORKER_COUNT = 4;

  /** The state after the last entry, and that entry's time. */
  record Result(ShardManifest manifest, long lastMicros) {}

  private final HostBundle bundle;
  private final ReleasedLog.Group shard;
  private final URLClassLoader loader;
  private final ReplayPorts ports;
  private final ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT);
  private final Semaphore wakeUps = new Semaphore(0);
  private @Nullable ReleasedObject finalRoot;

  ShardReplay(
      HostBundle bundle,
      ReleasedImage image,
      ReleasedLog.Group shard,
      Map<Digest, List<ReleasedBatches.Location>> batches)
      throws IOException {
    this.bundle = bundle;
    this.shard = shard;
    List<URL> jars = new ArrayList<>();
    for (Path file : FileTrees.listDirectory(image.getDirectory())) {
      if (file.toString().endsWith(".jar")) {
        jars.add(file.toUri().toURL());
      }
    }
    loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    ports = new ReplayPorts(loader, image, batches);
  }

  /**
   * {@code directory} holds the checkpoint that the entries follow, and gets the files of the
   * result.
   */
  Result applyEntries(ReleasedLog log, Digest firstVersion, Path directory, List<Path> sources)
      throws InterruptedException {
    ReleasedObject settings = createSettings();
    ReleasedObject service = createService(settings, directory, sources);
    try {
      ReleasedObject store = service.callMethod("getStore");
      ReleasedObject key =
          loadClass("wormhole.api.VerificationKey")
              .decodeValue(Digest.compute(new byte[0]).encode());
      ReleasedObject core =
          loadClass("replica.ReplicaCore")
              .createInstance(settings, createReplicaPorts(key, store), ports.createApplications());
      core.callMethod("onNotice", createWelcome(log, key, firstVersion), System.nanoTime());
      ReleasedObject lastEntry = null;
      for (ReleasedLog.Entry entry : shard.tail().entries()) {
        lastEntry = loadClass("wormhole.api.WormholeNotice").decodeValue(entry.encoding());
        core.callMethod("onNotice", lastEntry, System.nanoTime());
      }
      core.callMethod("onNotice", createFinalEntry(log.cellMicros()), System.nanoTime());
      Function<Object, byte[]> reader = decoder -> readRemainder(new ReleasedObject(decoder));
      byte[] manifest =
          (byte[])
              service
                  .callMethod("readManifest", waitForFinalRoot(core, service, store), reader)
                  .value();
      long lastMicros =
          lastEntry != null
              ? lastEntry.getLong("timestampMicros")
              : ByteBuffer.wrap((byte[]) store.callMethod("getRestoredMetadata").value())
                  .getLong(1);
      return new Result(Decoder.decode(manifest, ShardManifest::readFrom), lastMicros);
    } finally {
      service.callMethod("reportFailure", new IllegalStateException("the replay has ended"));
      workers.shutdown(); // An interrupt would close the files under the tasks.
      workers.awaitTermination(STALL_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
      service.callMethod("closeFiles");
    }
  }

  @Override
  public void close() throws IOException {
    workers.shutdown();
    loader.close();
  }

  private ReleasedObject waitForFinalRoot(
      ReleasedObject core, ReleasedObject service, ReleasedObject store)
      throws InterruptedException {
    List<Object> progress = List.of();
    long progressNanos = System.nanoTime();
    while (finalRoot == null) {
      long nowNanos = System.nanoTime();
      service.callMethod("poll", nowNanos);
      long nextPollNanos = (long) core.callMethod("poll", nowNanos).value();
      Object appliedIndex = core.callMethod("getAppliedIndex").value();
      List<Object> newProgress = List.of(appliedIndex, store.callMethod("getStatistics").value());
      if (!newProgress.equals(progress)) {
        progress = newProgress;
        progressNanos = nowNanos;
      } else if (nowNanos - progressNanos > STALL_TIMEOUT_NANOS) {
        throw new ConfigurationException(
            "shard=%d cannot apply the entry after index=%s, for lack of a record or a moved group's files; name a copy of every host, and add one host's files replicas/shard-%1$d*/state-*"
                .formatted(shard.id(), appliedIndex));
      }
      if (nextPollNanos > nowNanos && wakeUps.tryAcquire(1, TimeUnit.MILLISECONDS)) {
        wakeUps.drainPermits();
      }
    }
    return finalRoot;
  }

  private ReleasedObject createSettings() {
    ReleasedObject type = loadClass("replica.ReplicaSettings");
    byte[] authorityKey =
        bundle
            .getShardDescriptor(bundle.getPlacement().getShard(shard.id()))
            .authorityKey()
            .encode();
    return type.createInstance(
        loadClass("protocol.Placement").decodeValue(bundle.getPlacement().encode()),
        shard.id(),
        bundle.getSlot(),
        loadClass("wormhole.api.VerificationKey").decodeValue(authorityKey),
        type.getField("DEFAULT_HEDGE_DELAY_NANOS"),
        CHECKPOINT_INTERVAL_MICROS,
        type.getField("DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND"),
        loadClass("protocol.GroupLimits").getField("DEFAULT"));
  }

  private ReleasedObject createService(
      ReleasedObject settings, Path directory, List<Path> sources) {
    Runnable wakeUp = wakeUps::release;
    ReleasedObject statePorts =
        loadClass("storage.transfer.StatePorts")
            .createInstance(
                loadClass("storage.FileSystemDisk").callMethod("openWritable", directory),
                ports.createSourceDisk(sources),
                ports.createNetwork(),
                workers,
                wakeUp,
                wakeUp,
                0L);
    return loadClass("storage.transfer.LsmService")
        .callMethod(
            "createService",
            bundle.getSlot(),
            settings.callMethod("listGroups"),
            loadClass("storage.StoreOptions").getField("DEFAULT"),
            loadClass("storage.LsmOptions").getField("DEFAULT"),
            statePorts);
  }

  private ReleasedObject createReplicaPorts(ReleasedObject key, ReleasedObject store) {
    ReleasedObject observedStore =
        loadClass("storage.ShardStore")
            .createProxy(
                (proxy, method, arguments) -> {
                  Object result = ReplayPorts.forwardCall(store, method, arguments);
                  if (method.getName().equals("pollSyncedCheckpoint")
                      && result != null
                      && new ReleasedObject(result).getLong("index") == getFinalIndex()) {
                    finalRoot = new ReleasedObject(result).getField("root");
                  }
                  return result;
                });
    Executor discardingExecutor = task -> {};
    LongSupplier clock = System::nanoTime;
    LongSupplier zero = () -> 0;
    return loadClass("replica.ReplicaPorts")
        .createInstance(
            key,
            ports.createNetwork(),
            ports.createInertPort("replica.WormholePort"),
            ports.createBatchLog(),
            observedStore,
            ports.createInertPort("wormhole.api.Verifier"),
            discardingExecutor,
            clock,
            zero,
            zero,
            loadClass("replica.HostPort").getField("NONE"));
  }

  /** Its view follows all entries, so the replica is never admitted, and votes for nothing. */
  private ReleasedObject createWelcome(ReleasedLog log, ReleasedObject key, Digest version) {
    ReleasedObject joiner =
        loadClass("wormhole.api.Member")
            .createInstance(loadClass("wormhole.api.Member$State").getField("JOINING"), 1L, key);
    return loadClass("wormhole.api.WormholeNotice$Welcome")
        .createInstance(
            loadClass("wormhole.api.HistoryId").decodeValue(log.historyId().encode()),
            loadClass("wormhole.api.View")
                .getField("INITIAL")
                .callMethod("replaceSlot", bundle.getSlot(), joiner),
            getFinalIndex() + 1,
            createStartCheckpoint(),
            ports.createDigest(version));
  }

  /** Its time makes a checkpoint due. A repeated commit of the last one reaches no group. */
  private ReleasedObject createFinalEntry(long cellMicros) {
    return loadClass("wormhole.api.LogEntry$CheckpointCommitted")
        .createInstance(
            getFinalIndex(), cellMicros + 2 * CHECKPOINT_INTERVAL_MICROS, createStartCheckpoint());
  }

  private ReleasedObject createStartCheckpoint() {
    return loadClass("wormhole.api.Checkpoint")
        .createInstance(
            shard.tail().start().index(), ports.createDigest(shard.tail().start().root()));
  }

  private long getFinalIndex() {
    return shard.tail().getLastIndex() + 1;
  }

  private static byte[] readRemainder(ReleasedObject decoder) {
    return (byte[]) decoder.callMethod("getFixedBytes", decoder.callMethod("getRemaining")).value();
  }

  private ReleasedObject loadClass(String relativeName) {
    return ReleasedObject.loadClass(loader, relativeName);
  }
}
