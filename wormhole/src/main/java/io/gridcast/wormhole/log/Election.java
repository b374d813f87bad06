package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Suspicion;
import io.gridcast.wormhole.log.ControlMessage.Vote;
import io.gridcast.wormhole.log.LogRecord.Boot;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this host votes, and for whom. Safety depends on neither.
 *
 * <p>After 3/5 of the timeout, each host tells all others of its suspicion and its log. By the end
 * of the timeout they have the same suspicions, so they select the same candidate, and vote without
 * being asked. See journal/failover.md.
 */
final class Election {
  private static final long NEVER = Long.MAX_VALUE;

  /** Broken links can split the selection every time, so later attempts begin at random times. */
  private static final int MAX_SELECTION_COUNT = 2;

  private record Entry(long term, Suspicion suspicion, long receivedAtNanos) {}

  private final LogContext context;
  private final int host;
  private final SplittableRandom random;
  private final @Nullable Entry[] entries = new Entry[Thresholds.SLOT_COUNT];
  private @Nullable Campaign campaign;
  private int voterMask;
  private long coordinatorHeardAtNanos;

  /** The time of the last frame from the leader, vote or suspicion. */
  private long timerStartNanos;

  private boolean isSuspecting;

  /** From the last coordinator's last frame. */
  private boolean isCoordinatorBusy;

  /** Whether this host was the last coordinator, and so may be the faulty one. */
  private boolean hasSteppedDown;

  /** This host's votes since the last coordinator. */
  private int voteCount;

  /** While a quorum suspects: when to stop waiting for the others, and when to ask for votes. */
  private long selectAtNanos = NEVER;

  private long campaignAtNanos = NEVER;

  Election(LogContext context, long nowNanos) {
    this.context = context;
    host = context.settings().host();
    random = new SplittableRandom(context.peers().get(host).bootId);
    suspectNow(nowNanos);
  }

  void onCoordinatorHeard(boolean isBusy, long nowNanos) {
    coordinatorHeardAtNanos = nowNanos;
    hasSteppedDown = false;
    voteCount = 0;
    restartTimeout(nowNanos);
    isCoordinatorBusy = isBusy;
  }

  /** A pause that cost this host its role says nothing about the next coordinator. */
  void onSteppedDown() {
    hasSteppedDown = true;
    context.links().electionTimeoutNanos = context.settings().electionTimeout().toNanos();
  }

  void suspectNow(long nowNanos) {
    coordinatorHeardAtNanos = nowNanos;
    voteCount = 0;
    timerStartNanos = Long.MIN_VALUE;
  }

  /** A cold start needs the slowest disk of all, so its candidate waits longer. */
  void awaitOutcome(boolean isColdCandidate, long syncNanos, long nowNanos) {
    long coldNanos =
        4 * context.settings().electionTimeout().toNanos()
            + Math.min(3 * syncNanos, context.settings().hostTimeout().toNanos());
    voteCount++;
    restartTimeout(nowNanos + (isColdCandidate ? coldNanos : 0));
  }

  long getOutageNanos(long nowNanos) {
    return isSuspecting || nowNanos >= getSuspicionDueNanos()
        ? nowNanos - coordinatorHeardAtNanos
        : 0;
  }

  /** The last part of the timeout follows the suspicion, also if this host was paused itself. */
  boolean hasTimedOut(long nowNanos) {
    return isSuspecting && nowNanos >= getSuspicionDueNanos();
  }

  /** Returns whether a suspicion is due, and schedules the next. */
  boolean takeSuspicionTurn(long nowNanos) {
    if (nowNanos < getSuspicionDueNanos()) {
      return false;
    }
    isSuspecting = true;
    timerStartNanos = nowNanos;
    return true;
  }

  /** A coordinator that does not know the cell's time would have to begin an epoch. */
  boolean isEligible() {
    return !hasSteppedDown && context.isClockKnown().getAsBoolean();
  }

  void addSuspicion(int sender, long term, Suspicion suspicion, long nowNanos) {
    entries[sender] = new Entry(term, suspicion, nowNanos);
  }

  void removeSuspicion(int sender) {
    entries[sender] = null;
  }

  /** Returns the vote to cast now, if any. */
  @Nullable Vote selectCandidate(long nowNanos) {
    LogPosition last = context.store().getLast();
    long timeoutNanos = context.links().electionTimeoutNanos;
    long term = context.store().getTerm();
    int suspicionCount = 0;
    int eligibleCount = 0;
    int coveredCount = 0;
    for (int sender = 0; sender < entries.length; sender++) {
      Entry entry = entries[sender];
      if (entry == null || nowNanos - entry.receivedAtNanos > timeoutNanos) {
        entries[sender] = null;
      } else {
        term = Math.max(term, entry.term);
        suspicionCount++;
        eligibleCount += entry.suspicion.isEligible() ? 1 : 0;
        coveredCount += last.covers(entry.suspicion.last()) ? 1 : 0;
      }
    }
    if (entries[host] == null || suspicionCount < Thresholds.QUORUM) {
      selectAtNanos = NEVER;
      return null;
    }
    if (selectAtNanos == NEVER) {
      // Frequent frames have started all timers at nearly the same time.
      selectAtNanos = nowNanos + getExchangeNanos() / (isCoordinatorBusy ? 2 : 1);
      campaignAtNanos =
          nowNanos + (isEligible() ? 1 : 3) * timeoutNanos + random.nextLong(timeoutNanos);
    }
    if (nowNanos >= campaignAtNanos && coveredCount >= Thresholds.QUORUM) {
      return new Vote(host, false, false, term + 1, last);
    }
    boolean isComplete = eligibleCount >= entries.length - 1 || nowNanos >= selectAtNanos;
    return isComplete && voteCount < MAX_SELECTION_COUNT ? selectBestLog(term + 1) : null;
  }

  /** Counts the copies of {@code vote} from now on, and no other vote. */
  void openCampaign(Vote vote, Event outcome, List<Boot> coldBoots) {
    if (campaign == null || !campaign.vote().equals(vote)) {
      campaign = new Campaign(vote, outcome, coldBoots);
      voterMask = 0;
    }
  }

  /** Returns the campaign if {@code vote} wins it. Only an ordinary vote needs no request. */
  @Nullable Campaign addVote(Boot voter, Vote vote) {
    if (!vote.isCold() && (campaign == null || campaign.vote().term() <= vote.term())) {
      openCampaign(vote, vote.isHandover() ? Event.HANDOVER_WON : Event.ELECTION_WON, List.of());
    }
    if (campaign == null || !campaign.vote().equals(vote)) {
      return null;
    }
    List<Boot> boots = campaign.coldBoots();
    voterMask |= !vote.isCold() || boots.contains(voter) ? 1 << voter.host() : 0;
    return Integer.bitCount(voterMask) >= Math.max(Thresholds.QUORUM, boots.size())
        ? campaign
        : null;
  }

  long getDeadlineNanos(long nowNanos) {
    long voteAtNanos = selectAtNanos > nowNanos ? selectAtNanos : campaignAtNanos;
    return Math.min(voteAtNanos > nowNanos ? voteAtNanos : NEVER, getSuspicionDueNanos());
  }

  /** Among equal logs each term prefers another host. */
  private @Nullable Vote selectBestLog(long term) {
    Vote best = null;
    for (int rank = 0; rank < entries.length; rank++) {
      int candidate = Math.floorMod(term - 1 + rank, entries.length);
      Entry entry = entries[candidate];
      if (entry != null
          && entry.suspicion.isEligible()
          && (best == null || !best.last().covers(entry.suspicion.last()))) {
        best = new Vote(candidate, false, false, term, entry.suspicion.last());
      }
    }
    return best;
  }

  private void restartTimeout(long startNanos) {
    Arrays.fill(entries, null);
    isSuspecting = false;
    selectAtNanos = NEVER;
    timerStartNanos = startNanos;
  }

  private long getSuspicionDueNanos() {
    // A candidate gets the whole timeout, since the code of its first term is not compiled.
    long timeoutNanos = context.links().getTimeoutNanos(isCoordinatorBusy && voteCount == 0);
    return timerStartNanos
        + (isSuspecting ? getExchangeNanos() : timeoutNanos - timeoutNanos * 2 / 5);
  }

  /** Returns the time that the suspicions have to reach all hosts. */
  private long getExchangeNanos() {
    return context.links().getTimeoutNanos(isCoordinatorBusy) * 2 / 5;
  }
}
