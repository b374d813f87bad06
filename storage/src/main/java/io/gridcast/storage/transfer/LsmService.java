package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.link.Link;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.engine.EngineContext;
import io.gridcast.storage.engine.Scrubber;
import io.gridcast.storage.engine.ShardEngine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The LSM stores of a shard's groups and their transfer. They share one directory, cache, set of
 * workers and link to each peer. The ordering thread uses {@link #getStore}. Every other method
 * belongs to the transfer thread.
 */
public final class LsmService implements TransferHandler {
  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TransferContext context;
  private final ShardEngine engine;
  private final FileImporter importer;
  private final DeferredVerifier deferredVerifier;
  private final TransferServer server;
  private final LinkRouter router;
  private final ShardStore store;
  private final Queue<Scrubber> scrubbers = new ArrayDeque<>();
  private long nextScrubNanos = Long.MIN_VALUE;
  private int scrubberCount;

  /** Touches no file before {@link ShardStore#startRestore}. */
  public static LsmService createService(
      int addressIndex,
      List<Integer> groups,
      StoreOptions options,
      LsmOptions format,
      StatePorts ports) {
    TransferContext context = TransferContext.createContext(addressIndex, options, format, ports);
    EngineContext engineContext =
        EngineContext.createContext(
            ports.disk(),
            format,
            options.cacheBytes(),
            context.tasks(),
            ports.readers(),
            action -> context.mailbox().postAction(nowNanos -> action.run()),
            ports.wakeOrdering());
    LsmService service = new LsmService(context, new ShardEngine(engineContext, groups));
    engineContext.packs().setDamageListener(service.deferredVerifier::handleDamage);
    return service;
  }

  private LsmService(TransferContext context, ShardEngine engine) {
    this.context = context;
    this.engine = engine;
    deferredVerifier = new DeferredVerifier(context, engine);
    importer = new FileImporter(context, deferredVerifier);
    server = new TransferServer(context, new FileExporter(engine.listImportTargets(), importer));
    router = new LinkRouter(engine.listGroups(), server, importer.getAdministratorSource());
    store = new LsmShardStore(context, engine, server, importer, deferredVerifier);
  }

  /**
   * Only for a replica's directory, and before its restore. See {@link DeferredVerifier}.
   *
   * @param hashedNames the files whose blocks the host has compared with their digest lists
   */
  public LsmService enableDeferredVerification(Set<String> hashedNames) {
    deferredVerifier.enable(hashedNames);
    return this;
  }

  /** Marks a directory whose files the caller has just written as verified. */
  public static void markVerified(Disk disk) {
    DeferredVerifier.writeMarker(disk);
  }

  public ShardStore getStore() {
    return store;
  }

  /** Decodes the shard's or a group's manifest file of a retained checkpoint, on any thread. */
  public <T> T readManifest(Digest root, Function<Decoder, T> reader) {
    return engine
        .streamCatalogs()
        .map(catalog -> catalog.findDocument(root, reader))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the heap that block digests, indexes, filters and manifests take, to any thread. */
  public long getResidentBytes() {
    return engine.streamCatalogs().mapToLong(FileCatalog::getResidentBytes).sum();
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    router.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    router.onFrame(link, frame, nowNanos);
  }

  @Override
  public byte[] allocateBuffer(int frameBytes) {
    return router.allocateBuffer(frameBytes);
  }

  @Override
  public void onBuffer(Link link, byte[] buffer, int frameBytes, long nowNanos) {
    router.onBuffer(link, buffer, frameBytes, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    router.onClose(link, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    try {
      context.mailbox().runActions(nowNanos);
      long deadlineNanos = Math.min(router.poll(nowNanos), server.poll(nowNanos));
      return Math.min(deadlineNanos, pollStorage(nowNanos));
    } catch (DamagedStateException e) {
      reportFailure(e);
      return Long.MAX_VALUE;
    }
  }

  /** Ends the incarnation at the ordering thread's next poll. Any thread may call this. */
  void reportFailure(RuntimeException cause) {
    context.tasks().reportFailure(cause);
  }

  private long pollStorage(long nowNanos) {
    long deadlineNanos =
        Math.min(pollScrubbers(nowNanos), engine.pollChanges(nowNanos, importer::updateImports));
    deferredVerifier.poll();
    return Math.min(deadlineNanos, importer.poll(nowNanos));
  }

  void closeFiles() {
    importer.closeFiles();
    engine.streamCatalogs().forEach(FileCatalog::close);
  }

  /** The catalogs take turns, spread over the interval. */
  private long pollScrubbers(long nowNanos) {
    if (nowNanos >= nextScrubNanos) {
      nextScrubNanos = nowNanos + SCRUB_INTERVAL_NANOS / engine.listImportTargets().size();
      for (; scrubberCount < engine.listImportTargets().size(); scrubberCount++) {
        scrubbers.add(
            new Scrubber(engine.listImportTargets().get(scrubberCount).getFiles().getCatalog()));
      }
      Scrubber scrubber = scrubbers.poll();
      if (scrubber != null) {
        context
            .tasks()
            .execute(
                () -> {
                  scrubber.scrubDueShares(Math.floorDiv(nowNanos, SCRUB_INTERVAL_NANOS));
                  context.mailbox().postAction(doneNanos -> scrubbers.add(scrubber));
                });
      }
    }
    return nextScrubNanos;
  }
}
