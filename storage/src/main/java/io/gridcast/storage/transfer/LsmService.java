package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Link;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.engine.EngineContext;
import io.gridcast.storage.engine.GroupEngine;
import io.gridcast.storage.engine.LsmStateStore;
import io.gridcast.storage.engine.Scrubber;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The LSM stores of a process's groups and their transfer. They share one directory, cache, set of
 * workers and link to each peer, so one view and lease, given to any store, hold for all. The
 * ordering thread uses {@link #getStore}. Every other method belongs to the transfer thread.
 */
public final class LsmService implements TransferHandler {
  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TransferContext context;
  private final TransferServer server;

  /** The number in the file names and frames of a process with one group. */
  public static final int SINGLE_GROUP_NUMBER = 0;

  private final Map<Integer, GroupEngine> groups;
  private final NavigableMap<Integer, LsmStateStore> stores = new TreeMap<>();
  private final FileImporter importer;
  private final Queue<Scrubber> scrubbers = new ArrayDeque<>();
  private View view = View.INITIAL;
  private long nextScrubNanos = Long.MIN_VALUE;

  /** Returns the service of a process with one group. */
  public static LsmService createService(
      int addressIndex, StoreOptions options, LsmOptions format, StatePorts ports) {
    return createService(addressIndex, List.of(SINGLE_GROUP_NUMBER), options, format, ports);
  }

  /** Touches no file before a store's {@link StateStore#startRestore}. */
  public static LsmService createService(
      int addressIndex,
      List<Integer> groupNumbers,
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
            action -> context.mailbox().postAction(nowNanos -> action.run()),
            ports.wakeOrdering());
    Map<Integer, GroupEngine> groups = new TreeMap<>();
    groupNumbers.forEach(group -> groups.put(group, new GroupEngine(engineContext, group)));
    return new LsmService(context, groups, new FileImporter(context));
  }

  private LsmService(
      TransferContext context, Map<Integer, GroupEngine> groups, FileImporter importer) {
    this.context = context;
    server = new TransferServer(context, new FileExporter(groups, importer));
    this.groups = groups;
    this.importer = importer;
    for (GroupEngine group : groups.values()) {
      stores.put(
          group.getGroup(),
          new LsmStateStore(group, context.tasks(), new GroupCalls(group), context.ports().seed()));
      scrubbers.add(new Scrubber(group.getDirectory().getCatalog()));
    }
  }

  /** Returns the store of the lowest group. */
  public LsmStateStore getStore() {
    return getStore(stores.firstKey());
  }

  public LsmStateStore getStore(int group) {
    return Objects.requireNonNull(
        stores.get(group), () -> "group=" + group + " is not stored here");
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    server.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    server.onFrame(link, frame, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    server.onClose(link, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    try {
      context.mailbox().runActions(nowNanos);
      return Math.min(server.poll(nowNanos), pollStorage(nowNanos));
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
    long deadlineNanos = pollScrubbers(nowNanos);
    for (GroupEngine group : groups.values()) {
      if (group.pollChanges(nowNanos)) {
        importer.updateImports(group);
      }
      deadlineNanos = Math.min(deadlineNanos, group.getDeadlineNanos());
    }
    return Math.min(deadlineNanos, importer.poll(nowNanos));
  }

  private void applyView(View newView, long nowNanos) {
    if (newView.number() < view.number()) {
      return; // A joiner replays views that are older than the one that welcomed it.
    }
    view = newView;
    server.updateView(view);
    importer.updateView(view, nowNanos);
  }

  void closeFiles() {
    importer.closeFiles();
    groups.values().forEach(group -> group.getDirectory().getCatalog().close());
  }

  /** The groups take turns, spread over the interval. */
  private long pollScrubbers(long nowNanos) {
    if (nowNanos >= nextScrubNanos) {
      nextScrubNanos = nowNanos + SCRUB_INTERVAL_NANOS / groups.size();
      Scrubber scrubber = scrubbers.poll();
      if (scrubber != null) {
        context
            .tasks()
            .execute(
                () -> {
                  scrubber.scrubNextShare();
                  context.mailbox().postAction(doneNanos -> scrubbers.add(scrubber));
                });
      }
    }
    return nextScrubNanos;
  }

  private final class GroupCalls implements StateTransfer {
    private final GroupEngine group;

    GroupCalls(GroupEngine group) {
      this.group = group;
    }

    @Override
    public void updateView(View newView) {
      context.mailbox().postAction(nowNanos -> applyView(newView, nowNanos));
    }

    @Override
    public long getRequiredLeaseStartNanos() {
      return context.counters().requiredLeaseStartNanos;
    }

    @Override
    public void updateLease(ViewLease lease) {
      context.mailbox().postAction(nowNanos -> server.updateLease(lease));
    }

    @Override
    public boolean isRestoreBlocked() {
      return context.counters().isRestoreBlocked;
    }

    @Override
    public int pollFaultySlot() {
      return context.counters().pollFaultySlot();
    }

    @Override
    public void startRestore(Checkpoint checkpoint) {
      group.setRestoreTarget(checkpoint);
    }

    /** The fetched bytes and rejected responses are those of all groups. */
    @Override
    public StateStore.Statistics getStatistics() {
      return new StateStore.Statistics(
          group.getStateBytes(),
          context.counters().fetchedBytes.get(),
          group.getRemainingBytes(),
          context.counters().rejectedCount.get());
    }
  }
}
