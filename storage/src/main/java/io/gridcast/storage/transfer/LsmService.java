package io.gridcast.storage.transfer;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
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

/**
 * The LSM stores of a process's groups and their transfer. They share one directory, cache, set of
 * workers and link to each peer, so one view and lease, given to any store, hold for all.
 */
public final class LsmService extends TransferService {
  private final Map<Integer, GroupEngine> groups;
  private final NavigableMap<Integer, LsmStateStore> stores = new TreeMap<>();
  private final FileImporter importer;
  private final Queue<Scrubber> scrubbers = new ArrayDeque<>();
  private long nextScrubNanos = Long.MIN_VALUE;

  /** Touches no file before a store's {@link StateStore#startRestore}. */
  public static LsmService createService(
      int addressIndex,
      List<Integer> groupNumbers,
      StoreOptions options,
      LsmOptions format,
      StatePorts ports) {
    TransferContext context = TransferContext.createContext(addressIndex, options, ports);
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
    return new LsmService(context, groups, new FileImporter(context, format));
  }

  private LsmService(
      TransferContext context, Map<Integer, GroupEngine> groups, FileImporter importer) {
    super(context, new FileExporter(groups, importer));
    this.groups = groups;
    this.importer = importer;
    for (GroupEngine group : groups.values()) {
      stores.put(
          group.getGroup(), new LsmStateStore(group, context.tasks(), new GroupCalls(group)));
      scrubbers.add(new Scrubber(group.getDirectory().getCatalog()));
    }
  }

  /** Returns the store of the lowest group. */
  @Override
  public LsmStateStore getStore() {
    return getStore(stores.firstKey());
  }

  public LsmStateStore getStore(int group) {
    return Objects.requireNonNull(
        stores.get(group), () -> "group=" + group + " is not stored here");
  }

  @Override
  long pollStorage(long nowNanos) {
    long deadlineNanos = pollScrubbers(nowNanos);
    for (GroupEngine group : groups.values()) {
      if (group.pollChanges(nowNanos)) {
        importer.updateImports(group);
      }
      deadlineNanos = Math.min(deadlineNanos, group.getDeadlineNanos());
    }
    return Math.min(deadlineNanos, importer.poll(nowNanos));
  }

  @Override
  void updateSources(View view, long nowNanos) {
    importer.updateView(view, nowNanos);
  }

  @Override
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

  private final class GroupCalls extends OrderingCalls {
    private final GroupEngine group;

    GroupCalls(GroupEngine group) {
      this.group = group;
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
