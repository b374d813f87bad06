package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.ordering.OrderingLimits;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Obtains committed batches that this replica lacks, and serves those that peers lack. */
public final class BatchFetcher {
  /** The window of fetches follows their latency, so that it gains on 8,000 commits a second. */
  private static final int FETCHES_PER_SECOND = 12_000;

  private static final int MIN_OUTSTANDING = 256;
  private static final int MAX_OUTSTANDING = 4096;

  /** Covers the retries during several seconds in which a correct peer is slow to answer. */
  private static final int MAX_UNANSWERED_COUNT = 2 * MAX_OUTSTANDING;

  /** Spaces the passes over a window above the minimum, whose fetches take over 20 ms. */
  private static final long LARGE_WINDOW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Keeps a window that has just grown within the peers' budgets for a burst. */
  private static final int MAX_ATTEMPTS_PER_PASS = MIN_OUTSTANDING;

  /** Copies of this many small batches from every peer stay within the peers' budgets. */
  private static final int MAX_EARLY_RETRY_COUNT = 64;

  /** More would only queue behind each other, time out, and then arrive from every peer. */
  private static final int MAX_OUTSTANDING_BYTES = 2 << 20;

  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this long without a supplier, the replaced directory is read and the alarm is raised. */
  private static final long LAST_RESORT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A read of a bad sector blocks the ordering thread, so repeats of it are this far apart. */
  private static final long READ_RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A hostile peer can cause repeats too, so those for peers wait this many times their duration.
   */
  private static final int PEER_READ_RETRY_FACTOR = 100;

  /** Hostile proposers can withhold this many batches from a member at once. */
  private static final int MAX_SEARCHES_WITHOUT_BACKLOG =
      Thresholds.MAX_HOSTILE * OrderingLimits.MAX_OPEN_BATCHES;

  /** Delays each retry, so that a long backlog does not multiply its own traffic. */
  private static final long BACKLOG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_LOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** For this long, a source that another has overtaken is avoided. */
  private static final long SLOW_SOURCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The state of the search for one batch. */
  private static final class Search {
    final long creationNanos;

    /** The passes over the replaced directory that had begun before this search. */
    final long initialScanCount;

    long startNanos;

    /** When the last attempt was made, or the search began. */
    long attemptNanos;

    long timeoutNanos;
    int attemptCount;
    int askedSlots;
    int firstAskedSlots;
    int allAskedSlots;

    /** The slots that have answered that they do not store the batch. */
    int lackingSlots;

    Search(long timeoutNanos, long initialScanCount, long nowNanos) {
      this.creationNanos = nowNanos;
      this.initialScanCount = initialScanCount;
      this.timeoutNanos = timeoutNanos;
      this.attemptNanos = nowNanos;
    }
  }

  private final ReplicaContext context;
  private final Peers peers;

  private final BatchLog batchLog;
  private final BatchRetention retention = new BatchRetention();

  private final Map<Digest, Search> searches = new LinkedHashMap<>();

  /** For each slot, the fetches that it has not answered. An answer beyond that is waste. */
  private final int[] unansweredCounts = new int[Thresholds.SLOT_COUNT];

  /** For each slot, until when it is asked only after the other sources. */
  private final long[] slowUntilNanos = new long[Thresholds.SLOT_COUNT];

  private int promptSlots;
  private int firstSourceSlot;
  private long nextPassNanos = Long.MIN_VALUE;
  private boolean hasUnsyncedBatch;

  // The passes over the replaced directory. Each serves all searches.
  private long scanCount;
  private boolean isScanning;

  /** Whether this replica or a peer has lacked a batch since the last retry of a failed read. */
  private boolean hasMissedBatch;

  private long nextReadRetryNanos = Long.MIN_VALUE;
  private long nextPeerReadRetryNanos = Long.MIN_VALUE;

  // Moving averages over the fetched batches.
  private int meanBatchBytes;
  private long meanFetchNanos;

  public BatchFetcher(ReplicaContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
    this.batchLog = context.getPorts().batchLog();
    Arrays.fill(slowUntilNanos, Long.MIN_VALUE);
  }

  /** Takes a batch that has arrived after its commit. */
  public void storeIfMissing(Digest digest, byte[] batch) {
    if (searches.remove(digest) != null) {
      batchLog.append(digest, batch);
      hasUnsyncedBatch = true;
    }
  }

  /**
   * Syncs the fetched batches that this round's votes have not. Otherwise an idle member's disk
   * could lack one indefinitely, and a forced start from that disk would truncate the log there.
   */
  public void syncFetchedBatches() {
    if (hasUnsyncedBatch && !batchLog.isWriting()) {
      hasUnsyncedBatch = false;
      batchLog.sync();
    }
  }

  public void onNotStored(int slot, Digest digest, long nowNanos) {
    countAnswer(slot, 0, nowNanos);
    Search search = searches.get(digest);
    if (search != null) {
      search.lackingSlots |= 1 << slot;
    }
  }

  public void onFetched(int slot, PeerFrame.Fetched fetched, long nowNanos) {
    countAnswer(slot, fetched.batch().length, nowNanos);
    Search search = searches.get(fetched.digest());
    peers.onBatchSupplied(slot, search != null);
    if (search == null) {
      return;
    }
    if (!Digest.compute(fetched.batch()).equals(fetched.digest())) {
      peers.markFaulty(slot, AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_STATE);
      return;
    }
    storeIfMissing(fetched.digest(), fetched.batch());
    meanBatchBytes += (fetched.batch().length - meanBatchBytes) / 8;
    if (search.attemptCount > 0) {
      meanFetchNanos +=
          (Math.min(MAX_RETRY_NANOS, nowNanos - search.startNanos) - meanFetchNanos) / 8;
    }
    // A source that lags itself would time out again, and lose CPU to each fetch. With few
    // fetches that costs little, and an overtaken one mostly shows jitter.
    if ((context.isSuccessor() || searches.size() > MIN_OUTSTANDING / 2)
        && search.attemptCount > 1
        && Integer.bitCount(search.firstAskedSlots) == 1
        && search.firstAskedSlots != 1 << slot) {
      slowUntilNanos[Integer.numberOfTrailingZeros(search.firstAskedSlots)] =
          nowNanos + SLOW_SOURCE_NANOS;
    }
    context.getCounters().increment(ReplicaCounter.FETCHED_BATCHES);
    // A member asks its last supplier first. A joiner spreads its many fetches over the peers.
    firstSourceSlot = context.isMember() ? slot : firstSourceSlot;
  }

  public void serveFetch(int slot, PeerFrame.Fetch fetch, long nowNanos) {
    Digest digest = fetch.digest();
    if (!peers.mayServeFetch(slot, nowNanos)) {
      peers.chargeRefusedFetch(slot, nowNanos);
      return;
    }
    byte[] batch = context.isViewLeased(nowNanos) ? batchLog.read(digest) : null;
    boolean isFirstCopy = batch != null && retention.markSupplied(digest, slot);
    peers.chargeFetch(slot, batch == null ? 0 : batch.length, isFirstCopy, nowNanos);
    if (batch != null) {
      peers.send(slot, new PeerFrame.Fetched(digest, batch).encode());
    } else if (fetch.isRetry() && context.isViewLeased(nowNanos)) {
      peers.send(slot, new PeerFrame.NotStored(digest).encode());
    }
    hasMissedBatch |= batch == null && (nowNanos >= nextPeerReadRetryNanos || !isInQuorum());
  }

  /**
   * Sends the fetches that are due for the oldest missing batches.
   *
   * @param loadNanos how long commits take. Under load a missing batch is most likely in a socket's
   *     buffer, and copies would queue behind it.
   */
  public void sendFetches(long loadNanos, long nowNanos) {
    retryFailedRead(nowNanos);
    if (searches.isEmpty() || !context.isDue(nextPassNanos, nowNanos)) {
      return;
    }
    long loadWaitNanos = Math.min(MAX_LOAD_WAIT_NANOS, loadNanos / 2);
    int window = Math.min(searches.size(), computeWindow());
    nextPassNanos = nowNanos + (window > MIN_OUTSTANDING ? LARGE_WINDOW_INTERVAL_NANOS : 0);
    promptSlots = selectPromptSlots(nowNanos);
    Iterator<Map.Entry<Digest, Search>> entries = searches.entrySet().iterator();
    for (int index = 0, attemptCount = 0; index < window; index++) {
      Map.Entry<Digest, Search> entry = entries.next();
      Search search = entry.getValue();
      if (context.isDue(search.attemptNanos + search.timeoutNanos + loadWaitNanos, nowNanos)) {
        if (attemptCount++ == MAX_ATTEMPTS_PER_PASS) {
          context.pollBy(nextPassNanos);
          break;
        }
        if (!attemptFetch(entry.getKey(), search, index == 0, nowNanos)) {
          context.pollBy(nowNanos + BACKLOG_WAIT_NANOS);
          break;
        }
        context.pollBy(nowNanos + search.timeoutNanos + loadWaitNanos);
      }
    }
    // A pass over a hostile directory can be endless, so it pauses while the peers supply batches.
    if (isScanning
        && nowNanos - searches.values().iterator().next().creationNanos > LAST_RESORT_NANOS) {
      isScanning = batchLog.scanPredecessor(searches::containsKey, this::storeIfMissing);
      context.pollBy(nowNanos);
    }
  }

  BatchRetention getRetention() {
    return retention;
  }

  void startSearch(Digest digest, long nowNanos) {
    // A quorum often commits before the slowest member has read the batch.
    searches.computeIfAbsent(
        digest,
        unused -> new Search(context.getSettings().hedgeDelayNanos() / 2, scanCount, nowNanos));
  }

  void endSearch(Digest digest) {
    if (!searches.isEmpty()) {
      searches.remove(digest);
    }
  }

  /** Returns whether no source has supplied {@code digest} for a long time. */
  boolean isUnobtainable(Digest digest, long nowNanos) {
    Search search = searches.get(digest);
    return search != null
        && search.attemptCount > 8
        && nowNanos - search.startNanos > 2 * LAST_RESORT_NANOS;
  }

  /** Returns whether 3 peers, and so a correct one, have answered that they lack {@code digest}. */
  boolean isReleased(Digest digest) {
    Search search = searches.get(digest);
    return search != null && Integer.bitCount(search.lackingSlots) >= Thresholds.MATCHING_COPIES;
  }

  /** Returns whether the replaced directory has been searched for {@code digest} as well. */
  boolean isExhausted(Digest digest, long nowNanos) {
    Search search = searches.get(digest);
    return search != null
        && isUnobtainable(digest, nowNanos)
        && (context.isSuccessor() || (!isScanning && search.initialScanCount != scanCount));
  }

  private void countAnswer(int slot, int byteCount, long nowNanos) {
    if (unansweredCounts[slot] > 0) {
      unansweredCounts[slot]--;
    } else {
      peers.chargeUnproductiveFrame(slot, byteCount, nowNanos);
    }
  }

  /** Returns how many of the oldest searches may have a fetch outstanding. */
  private int computeWindow() {
    long count = meanFetchNanos * FETCHES_PER_SECOND / TimeUnit.SECONDS.toNanos(1);
    int maxCount = (int) Math.max(MIN_OUTSTANDING, Math.min(MAX_OUTSTANDING, count));
    return Math.max(
        MAX_SEARCHES_WITHOUT_BACKLOG,
        Math.min(maxCount, MAX_OUTSTANDING_BYTES / (1 + meanBatchBytes)));
  }

  private void retryFailedRead(long nowNanos) {
    if (!hasMissedBatch || nowNanos < nextReadRetryNanos) {
      return;
    }
    long startNanos = context.getPorts().clock().getAsLong();
    if (batchLog.retryFailedRead(this::endSearch)) {
      context.pollBy(nowNanos);
    } else {
      hasMissedBatch = false;
      long endNanos = context.getPorts().clock().getAsLong();
      nextReadRetryNanos = endNanos + READ_RETRY_INTERVAL_NANOS;
      nextPeerReadRetryNanos = endNanos + PEER_READ_RETRY_FACTOR * (endNanos - startNanos);
    }
  }

  /** Returns whether commits can wait for this replica's ordering thread. */
  private boolean isInQuorum() {
    return context.isMember()
        && IntStream.range(0, Thresholds.SLOT_COUNT).filter(context.getView()::isMember).count()
            >= Thresholds.QUORUM;
  }

  /** Copies of a few small batches cost little. All others wait for the measured latency. */
  private long getBacklogWaitNanos() {
    return searches.size() > MAX_EARLY_RETRY_COUNT
            || meanBatchBytes > MAX_OUTSTANDING_BYTES / MAX_EARLY_RETRY_COUNT
        ? Math.max(BACKLOG_WAIT_NANOS, 2 * meanFetchNanos)
        : BACKLOG_WAIT_NANOS;
  }

  /**
   * Returns the sources for first attempts. A successor must hardly lag, so one prompt source
   * suffices for it. Others need the rate of several.
   */
  private int selectPromptSlots(long nowNanos) {
    int responsiveSlots = peers.getResponsiveSlots(nowNanos);
    int slots = responsiveSlots;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots &= nowNanos < slowUntilNanos[slot] ? ~(1 << slot) : ~0;
    }
    int minCount = context.isSuccessor() ? 1 : Thresholds.MATCHING_COPIES;
    return Integer.bitCount(slots) >= minCount ? slots : responsiveSlots;
  }

  /** A long backlog's retries at all peers would multiply its traffic, and fill every window. */
  private int getRetrySourceCount(Search search, boolean isOldest) {
    if (isOldest || searches.size() <= MIN_OUTSTANDING) {
      return Thresholds.SLOT_COUNT;
    }
    // The first retry reaches a correct peer.
    return Math.max(1, Thresholds.MATCHING_COPIES - Integer.bitCount(search.allAskedSlots));
  }

  /** Returns false if the attempt has to wait, since the windows of all its sources are full. */
  private boolean attemptFetch(Digest digest, Search search, boolean isOldest, long nowNanos) {
    if (search.attemptCount == 0) {
      search.startNanos = nowNanos;
    } else if (nowNanos - search.startNanos > LAST_RESORT_NANOS
        && !context.isSuccessor() // Its predecessor still writes to the directory.
        && !isScanning
        && search.initialScanCount == scanCount) {
      isScanning = true;
      scanCount++;
    }
    hasMissedBatch |= nowNanos - search.startNanos > LAST_RESORT_NANOS;
    boolean isFirstAttempt = search.attemptCount == 0;
    boolean hasBacklog = searches.size() > MAX_SEARCHES_WITHOUT_BACKLOG;
    boolean isLatencyCritical = context.isMember() && !hasBacklog;
    int sourceCount =
        !isFirstAttempt
            ? getRetrySourceCount(search, isOldest)
            : isLatencyCritical ? Thresholds.MATCHING_COPIES : 1;
    // Links lose nothing, so the second attempt asks only those that the first did not.
    search.askedSlots = search.attemptCount == 1 ? search.askedSlots : 0;
    int untriedSlots = promptSlots & ~search.allAskedSlots;
    boolean prefersPrompt = isFirstAttempt || Integer.bitCount(untriedSlots) >= sourceCount;
    int sourceSlots = prefersPrompt ? untriedSlots : ~search.askedSlots;
    byte[] frame = new PeerFrame.Fetch(digest, search.attemptCount > 1).encode();
    int initialSourceCount = sourceCount;
    boolean hasFullWindow = false;
    for (int offset = 0; offset < Thresholds.SLOT_COUNT && sourceCount > 0; offset++) {
      int slot = (firstSourceSlot + offset) % Thresholds.SLOT_COUNT;

      if (slot != context.getSlot() && (sourceSlots & 1 << slot) != 0) {
        if (peers.isFetchWindowFull(slot, isOldest, nowNanos)) {
          hasFullWindow = true;
          continue;
        }
        peers.sendFetch(slot, frame, (search.allAskedSlots & 1 << slot) != 0, nowNanos);
        search.allAskedSlots |= 1 << slot;
        search.askedSlots |= 1 << slot;
        unansweredCounts[slot] = Math.min(unansweredCounts[slot] + 1, MAX_UNANSWERED_COUNT);
        sourceCount--;
      }
    }
    if (hasFullWindow && sourceCount == initialSourceCount) {
      return false;
    }
    search.firstAskedSlots = isFirstAttempt ? search.askedSlots : search.firstAskedSlots;
    // The slot behind skipped ones would get their turns too, and its budget would limit a replay.
    if (isFirstAttempt
        && searches.size() > MIN_OUTSTANDING
        && Integer.bitCount(search.firstAskedSlots) == 1) {
      firstSourceSlot = Integer.numberOfTrailingZeros(search.firstAskedSlots);
    }
    if (!isLatencyCritical) {
      firstSourceSlot = (firstSourceSlot + 1) % Thresholds.SLOT_COUNT;
    }
    long timeoutNanos =
        context.getSettings().hedgeDelayNanos() + (hasBacklog ? getBacklogWaitNanos() : 0);
    int doublingCount = isFirstAttempt ? 0 : Math.min(search.attemptCount + 2, 10);
    search.attemptCount++;
    search.attemptNanos = context.getPorts().clock().getAsLong(); // Applying may have taken long.
    search.timeoutNanos = Math.min(MAX_RETRY_NANOS, timeoutNanos << doublingCount);
    return true;
  }
}
