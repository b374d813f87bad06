package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.engine.EngineContext;
import io.gridcast.storage.engine.GroupDownload;
import io.gridcast.storage.engine.StagedManifest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An administrator's end of the transfer ports of one shard. It imports and exports files as a
 * replica does. One thread owns it.
 */
public final class ShardConnection {
  /** No slot has this address index. */
  private static final int NO_ADDRESS = -1;

  private final TransferContext context;
  private final EngineContext engineContext;
  private final FileImporter importer;
  private final List<StatusLink> statusLinks = new ArrayList<>();
  private final List<MemberLink> links = new ArrayList<>();
  private final Map<Integer, GroupDownload> downloads = new TreeMap<>();

  /** Downloads go to the disk of {@code ports}. */
  public ShardConnection(LsmOptions format, StatePorts ports) {
    context = TransferContext.createContext(NO_ADDRESS, StoreOptions.DEFAULT, format, ports);
    engineContext =
        EngineContext.createContext(
            ports.disk(),
            format,
            context.options().cacheBytes(),
            context.tasks(),
            ports.readers(),
            this::postAction,
            ports.wakeOrdering());
    importer = new FileImporter(context, null);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      statusLinks.add(new StatusLink(ports.network(), slot));
    }
    links.addAll(statusLinks);
  }

  /** Runs {@code action} in the next poll. Any thread may call this. */
  public void postAction(Runnable action) {
    context.mailbox().postAction(nowNanos -> action.run());
  }

  /** Sets the keys that are trusted as members, and discards the reports of all others. */
  public void updateView(View view, long nowNanos) {
    importer.updateView(view, nowNanos);
    links.forEach(link -> link.updateView(view));
  }

  /** Returns at most one report of each member. */
  public List<TransferStatus> listStatuses(int group, long transferId) {
    return statusLinks.stream()
        .map(link -> link.findStatus(group, transferId))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Verifies the files of {@code root} that the disk holds, and fetches the others. */
  public StagedManifest startDownload(int group, Digest root) {
    return downloads
        .computeIfAbsent(group, unused -> new GroupDownload(engineContext, group))
        .setRoot(root);
  }

  /** Returns a complete file of the downloads of {@code group}. */
  public @Nullable BlockFile findDownloadedFile(int group, Digest digest) {
    GroupDownload download = downloads.get(group);
    return download == null ? null : download.getFiles().getCatalog().findFile(digest);
  }

  /** Returns the exported checkpoint on which 3 members agree, or null. */
  public @Nullable TransferStatus findAgreedExport(int group, long transferId) {
    List<TransferStatus> statuses = listStatuses(group, transferId);
    return statuses.stream()
        .filter(
            status ->
                status.lastIndex() > 0
                    && Collections.frequency(statuses, status) >= Thresholds.MATCHING_COPIES)
        .findFirst()
        .orElse(null);
  }

  /** Serves {@code files} to the members of the views that follow. */
  public void startUpload(Function<Digest, @Nullable BlockFile> files) {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      links.add(new UploadLink(context, slot, files));
    }
  }

  /** Returns the verified bytes that came over the network. */
  public long getFetchedBytes() {
    return context.counters().fetchedBytes.get();
  }

  /** Returns when to poll again, or throws the failure of a disk task. */
  public long poll(long nowNanos) {
    context.tasks().throwIfFailed();
    context.mailbox().runActions(nowNanos);
    links.forEach(link -> link.poll(nowNanos));
    for (GroupDownload download : downloads.values()) {
      if (download.pollChanges()) {
        importer.updateImports(download);
      }
    }
    return Math.min(importer.poll(nowNanos), nowNanos + PeerFetcher.TICK_NANOS);
  }

  /** Closes all links and files. */
  public void close(long nowNanos) {
    updateView(View.INITIAL, nowNanos);
    context.tasks().reportFailure(new IllegalStateException("the connection is closed"));
    importer.closeFiles();
    downloads.values().forEach(download -> download.getFiles().getCatalog().close());
  }
}
