package io.gridcast.simulator.check;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's log from the traffic between replicas and their wormholes: all wormholes
 * deliver the same entries, and each entry follows from the calls that were really made.
 */
public final class LogChecker {
  /** Stated here, not taken from {@code Thresholds}, so that a change there cannot hide itself. */
  private static final int REQUIRED_VOTES = 4;

  private final List<LogEntry> entries = new ArrayList<>();
  private final Map<WormholeCall, Integer> voterMasks;
  private final Map<Long, Digest> checkpointRoots = new HashMap<>();
  private final Map<Long, Digest> historyDigests = new HashMap<>();
  private final Map<Digest, Long> viewNumbersAtRequest = new HashMap<>();
  private final NavigableMap<Long, ViewCertificate> certificates = new TreeMap<>();
  private final Set<WormholeCall.Vote> committedVotes = new HashSet<>();
  private final List<View> views = new ArrayList<>(List.of(View.INITIAL));
  private final Map<VerificationKey, Long> syncedIndexes;

  /** For each joiner, the view that named it or that removed its predecessor. */
  private final Map<VerificationKey, Long> requiredIndexes = new HashMap<>();

  private final Consumer<LogEntry> commitListener;
  private Checkpoint checkpoint = Checkpoint.INITIAL;
  private long checkpointCommitIndex;
  private final Set<Checkpoint> committedCheckpoints = new HashSet<>(Set.of(Checkpoint.INITIAL));

  /** The last entry and the last view before the last truncation, or -1. */
  private long keptIndex = -1;

  private long truncatedViewNumber = -1;

  /** The log before the last truncation, which a wormhole that lags still delivers. */
  private @Nullable LogChecker withdrawnBranch;

  /** {@code commitListener} gets each entry once, when the first replica is told of it. */
  public LogChecker(Consumer<LogEntry> commitListener) {
    this.commitListener = commitListener;
    voterMasks = new HashMap<>();
    syncedIndexes = new HashMap<>();
  }

  /** Copies the log of {@code source}, and shares its record of the replicas' calls. */
  private LogChecker(LogChecker source) {
    commitListener = entry -> {};
    voterMasks = source.voterMasks;
    syncedIndexes = source.syncedIndexes;
    entries.addAll(source.entries);
    committedVotes.addAll(source.committedVotes);
    views.addAll(source.views.subList(1, source.views.size()));
    requiredIndexes.putAll(source.requiredIndexes);
    checkpoint = source.checkpoint;
    committedCheckpoints.addAll(source.committedCheckpoints);
    keptIndex = source.keptIndex;
    truncatedViewNumber = source.truncatedViewNumber;
    withdrawnBranch = source.withdrawnBranch;
  }

  /**
   * Starts the log after {@code initial}. Its commit stands for the entries that nobody is told.
   */
  public void startFrom(Checkpoint initial) {
    checkpoint = initial;
    committedCheckpoints.add(initial);
    while (entries.size() < initial.index()) {
      entries.add(new LogEntry.CheckpointCommitted(entries.size() + 1L, 0, initial));
    }
  }

  /** Returns the newest view that any replica has been told. */
  public View getView() {
    return views.get(views.size() - 1);
  }

  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the position of the entry that committed {@link #getCheckpoint}. */
  public long getCheckpointCommitIndex() {
    return checkpointCommitIndex;
  }

  public List<LogEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /** Returns the last certificate of each view, newest first. Any client may have seen them. */
  public Collection<ViewCertificate> getCertificates() {
    return certificates.descendingMap().values();
  }

  /** Records a call as the replica sends it. */
  public void recordCall(int slot, VerificationKey key, boolean isCorrect, WormholeCall call) {
    if ((call instanceof WormholeCall.Vote && getView().slots().get(slot).hasKey(key))
        || call instanceof WormholeCall.CheckpointVote) {
      voterMasks.merge(call, 1 << slot, (first, second) -> first | second);
    } else if (call instanceof WormholeCall.CertificateRequest request) {
      viewNumbersAtRequest.putIfAbsent(request.nonceRoot(), getView().number());
    }
    if (isCorrect && call instanceof WormholeCall.CheckpointVote vote) {
      checkEqualDigest(
          checkpointRoots,
          "checkpoint root",
          slot,
          vote.checkpoint().index(),
          vote.checkpoint().root());
    } else if (isCorrect && call instanceof WormholeCall.AppliedReport report) {
      checkEqualDigest(
          historyDigests, "history digest", slot, report.index(), report.historyDigest());
    }
  }

  /** Withdraws the entries after {@code index}, which an operator gave up in {@code viewNumber}. */
  public void truncateLog(long index, long viewNumber) {
    withdrawnBranch = new LogChecker(this);
    keptIndex = index;
    truncatedViewNumber = viewNumber;
    entries.subList((int) index, entries.size()).clear();
    checkpointRoots.keySet().removeIf(other -> other > index);
    historyDigests.keySet().removeIf(other -> other > index);
  }

  /** Returns whether a truncation has ended the incarnations of that view. */
  private boolean precedesTruncation(long viewNumber) {
    return viewNumber <= truncatedViewNumber;
  }

  public void recordSync(VerificationKey key, long index) {
    syncedIndexes.merge(key, index, Math::max);
  }

  /**
   * Checks a notice as the wormhole of {@code slot} sends it to the joiner of {@code
   * joinViewNumber}.
   */
  public void checkNotice(int slot, long joinViewNumber, WormholeNotice notice) {
    if (notice instanceof LogEntry entry) {
      selectBranch(joinViewNumber).checkEntry(slot, entry);
    } else if (notice instanceof WormholeNotice.Certificate answer) {
      checkCertificate(answer.certificate());
    }
  }

  private LogChecker selectBranch(long joinViewNumber) {
    return withdrawnBranch != null && precedesTruncation(joinViewNumber)
        ? withdrawnBranch.selectBranch(joinViewNumber)
        : this;
  }

  private void checkEntry(int slot, LogEntry entry) {
    if (entry.index() <= entries.size()) {
      LogEntry known = entries.get((int) entry.index() - 1);
      if (!known.equals(entry)) {
        throw Invariant.AGREEMENT.createViolation(
            "slot=%d was told %s, but another was told %s", slot, entry, known);
      }
      return;
    }
    if (entry.index() != entries.size() + 1L
        || (!entries.isEmpty()
            && entry.timestampMicros() < entries.get(entries.size() - 1).timestampMicros())) {
      throw Invariant.AGREEMENT.createViolation(
          "%s does not follow the log of length=%d", entry, entries.size());
    }
    if (entry instanceof LogEntry.BatchCommitted batch) {
      WormholeCall.Vote vote =
          new WormholeCall.Vote(getView().number(), checkpoint.index(), batch.digest());
      checkVotes(entry, vote);
      if (!committedVotes.add(vote)) {
        throw Invariant.AGREEMENT.createViolation("%s repeats a digest since the last void", entry);
      }
    } else if (entry instanceof LogEntry.CheckpointCommitted committed) {
      if (committedCheckpoints.add(committed.checkpoint()) || entry.index() != keptIndex + 1) {
        checkVotes(entry, new WormholeCall.CheckpointVote(committed.checkpoint()));
      }
      checkpoint = committed.checkpoint();
      checkpointCommitIndex = entry.index();
    } else if (entry instanceof LogEntry.ViewCommitted committed
        && !isRepeatedView(committed.view())) {
      if (committed.view().number() != views.size()) {
        throw Invariant.AGREEMENT.createViolation("%s follows view=%d", entry, getView().number());
      }
      checkAdmissions(committed);
      views.add(committed.view());
    }
    entries.add(entry);
    commitListener.accept(entry);
  }

  /** A truncation commits the views that it discards again. */
  private boolean isRepeatedView(View view) {
    return precedesTruncation(view.number())
        && view.number() < views.size()
        && views.get((int) view.number()).equals(view);
  }

  /** A new member must have synced all that its predecessors voted for. */
  private void checkAdmissions(LogEntry.ViewCommitted change) {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      Member member = change.view().slots().get(slot);
      if (!getView().slots().get(slot).hasKey(member.key())) {
        requiredIndexes.put(member.key(), change.index());
      }
      long requiredIndex = requiredIndexes.getOrDefault(member.key(), 0L);
      if (change.view().isMember(slot)
          && syncedIndexes.getOrDefault(member.key(), 0L) < requiredIndex) {
        throw Invariant.DURABILITY.createViolation(
            "slot=%d is a member of view=%d without a sync through index=%d",
            slot, change.view().number(), requiredIndex);
      }
    }
  }

  private void checkVotes(LogEntry entry, WormholeCall vote) {
    int voterMask = voterMasks.getOrDefault(vote, 0);
    int voteCount = 0;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      voteCount += getView().isMember(slot) ? voterMask >> slot & 1 : 0;
    }
    if (voteCount < REQUIRED_VOTES) {
      throw Invariant.QUORUM.createViolation(
          "%s had voteCount=%d from members of view=%d", entry, voteCount, getView().number());
    }
  }

  private void checkCertificate(ViewCertificate certificate) {
    long number = certificate.view().number();
    certificates.put(number, certificate);
    Long minNumber = viewNumbersAtRequest.get(certificate.nonceRoot());
    if (minNumber != null && number < minNumber) {
      throw Invariant.OLD_KEY_REJECTED.createViolation(
          "host=%d signed view=%d for a nonce that arrived in view=%d",
          certificate.signerHost(), number, minNumber);
    }
    if (number < views.size() && !views.get((int) number).equals(certificate.view())) {
      throw Invariant.AGREEMENT.createViolation(
          "host=%d signed a different view=%d", certificate.signerHost(), number);
    }
  }

  private static void checkEqualDigest(
      Map<Long, Digest> known, String name, int slot, long index, Digest digest) {
    Digest previous = known.putIfAbsent(index, digest);
    if (previous != null && !previous.equals(digest)) {
      throw Invariant.AGREEMENT.createViolation(
          "at index=%d slot=%d has %s %s, and another has %s", index, slot, name, digest, previous);
    }
  }
}
