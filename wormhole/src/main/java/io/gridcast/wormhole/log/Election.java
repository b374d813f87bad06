package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ballot;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import io.gridcast.wormhole.log.ControlMessage.VoteGrant;
import io.gridcast.wormhole.log.ControlMessage.VoteRequest;
import io.gridcast.wormhole.log.LogRecord.Boot;
import io.gridcast.wormhole.log.LogRecord.Kind;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Campaigns and votes. A host votes only for a term above every term that it has seen, so it never
 * votes twice in one, nor in the term in which it was admitted.
 */
final class Election {
  /** A cold start waits this many timeouts, so that an ordinary election comes first. */
  private static final int COLD_TIMEOUT_COUNT = 3;

  private static final long NEVER = Long.MAX_VALUE;

  /** A cold start needs the grant of each of {@code coldBoots}; the others need a quorum. */
  private record Campaign(
      long term, Event outcome, List<Boot> coldBoots, Set<Boot> grants, long startNanos) {}

  private final LogNode node;
  private final BiConsumer<Kind, List<Boot>> onElected;

  /** A vote stays open during the next pre-vote, so grants from slow disks still win it. */
  private final Map<Ballot, Campaign> campaigns = new EnumMap<>(Ballot.class);

  /** While its last promise is being synced, a host neither campaigns nor supports a campaign. */
  private boolean syncingPromise;

  private int lastCoordinatorHost = LogNode.NO_HOST;
  private long coordinatorHeardAtNanos;
  private long campaignAtNanos;

  /** Until then this host's last vote may still win, so it supports no further term. */
  private long voteOpenUntilNanos = Long.MIN_VALUE;

  private long forcedUntilNanos;

  /** Since when a rule has let this host form a term by a cold start, or {@link #NEVER}. */
  private long coldCandidateSinceNanos = NEVER;

  /** Until then a host that is syncing a promise delays the next cold start. */
  private long promiseDeadlineNanos = Long.MIN_VALUE;

  /** {@code onElected} takes the participants of a cold start, or an empty list. */
  Election(LogNode node, BiConsumer<Kind, List<Boot>> onElected, long nowNanos) {
    this.node = node;
    this.onElected = onElected;
    coordinatorHeardAtNanos = nowNanos - node.timeoutNanos;
    campaignAtNanos = nowNanos;
    forcedUntilNanos = nowNanos;
  }

  /** Hosts campaign in a fixed order after {@code coordinatorHost}, which avoids split votes. */
  void onCoordinatorHeard(int coordinatorHost, long nowNanos) {
    lastCoordinatorHost = coordinatorHost;
    coordinatorHeardAtNanos = nowNanos;
    campaignAtNanos = nowNanos + node.links.electionTimeoutNanos * (12 + getRank(node.host)) / 12;
    forcedUntilNanos = nowNanos;
    coldCandidateSinceNanos = NEVER;
    voteOpenUntilNanos = Long.MIN_VALUE;
    campaigns.clear();
  }

  /** The random part separates candidates that split a vote, which would otherwise repeat it. */
  void postponeCampaign(long untilNanos) {
    long jitterNanos = Math.floorMod(node.ports.getRandomLong(), node.heartbeatNanos);
    campaignAtNanos = Math.max(campaignAtNanos, untilNanos + jitterNanos);
  }

  void forceColdStart(long nowNanos) {
    forcedUntilNanos = nowNanos + node.settings.getForcedStartWindow().toNanos();
  }

  Probe createProbe(long nowNanos) {
    return new Probe(
        node.ports.getWallMicros(),
        node.clock.getEpochMicros(),
        node.clock.getMicros(),
        node.ports.getSyncedMicros(),
        node.voter,
        node.store.isDiskEmpty(),
        hasCoordinator(nowNanos),
        nowNanos < forcedUntilNanos,
        syncingPromise,
        coldCandidateSinceNanos != NEVER,
        !node.forkEvidence.isEmpty(),
        node.isSyncHung(nowNanos),
        node.commits.isStalled(nowNanos),
        getRecentProbes(nowNanos).keySet().stream().mapToInt(host -> 1 << host).sum(),
        node.watermark,
        node.earlierStored,
        node.store.getLast());
  }

  void onVoteRequest(int candidate, VoteRequest request, long nowNanos) {
    boolean eligible =
        switch (request.ballot()) {
          case PRE_VOTE ->
              node.voter && !hasCoordinator(nowNanos) && nowNanos >= voteOpenUntilNanos;
          case VOTE -> node.voter;
          case COLD_VOTE -> !hasCoordinator(nowNanos);
        };

    if (!eligible
        || syncingPromise
        || request.term() <= node.store.getTerm()
        || !request.last().covers(node.store.getLast())) {
      return;
    }
    VoteGrant grant = new VoteGrant(request.ballot(), request.term());
    if (request.ballot() == Ballot.PRE_VOTE) {
      // Two hosts that both won a pre-vote would split the vote.
      if (getRank(candidate) < getRank(node.host)) {
        campaigns.remove(Ballot.PRE_VOTE);
      }
      postponeCampaign(nowNanos + node.heartbeatNanos);
      node.sendMessage(candidate, grant);
      return;
    }
    campaigns.clear();
    long candidateBootId = node.peers.get(candidate).bootId;
    promiseTerm(
        candidate,
        request.ballot(),
        request.term(),
        () -> {
          awaitVoteOutcome(node.ports.getNanos() + node.links.electionTimeoutNanos);
          if (node.peers.get(candidate).bootId == candidateBootId) {
            node.sendMessage(candidate, grant);
          }
        });
  }

  /**
   * The coordinator's consent replaces the pre-vote. The vote itself follows the ordinary rules.
   */
  void onHandover(ControlMessage.Handover handover, long nowNanos) {
    LogPosition last = node.store.getLast();
    if (node.voter
        && !syncingPromise
        && last.term() == node.store.getTerm()
        && last.index() == handover.lastIndex()) {
      startCampaign(
          Ballot.VOTE, getHighestKnownTerm() + 1, Event.HANDOVER_WON, List.of(), nowNanos);
      node.predecessorDelayNanos = handover.quorumDelayNanos();
    }
  }

  void onVoteGrant(Boot grantor, VoteGrant grant, long nowNanos) {
    Campaign campaign = campaigns.get(grant.ballot());
    if (campaign == null || campaign.term() != grant.term()) {
      return;
    }
    Set<Boot> grants = campaign.grants();
    grants.add(grantor);
    int hostMask = 0;
    for (Boot boot : grants) {
      hostMask |= 1 << boot.host();
    }
    if (Integer.bitCount(hostMask) < Thresholds.QUORUM
        || !grants.contains(new Boot(node.host, node.bootId))
        || !grants.containsAll(campaign.coldBoots())) {
      return;
    }
    campaigns.remove(grant.ballot());
    if (grant.ballot() == Ballot.PRE_VOTE) {
      // The pre-vote shows a sudden slowdown before the pings do.
      node.links.recordRoundTrip(nowNanos - campaign.startNanos());
      long silenceEndNanos = coordinatorHeardAtNanos + node.links.electionTimeoutNanos;
      if (nowNanos < silenceEndNanos) {
        postponeCampaign(silenceEndNanos);
      } else if (grant.term() > node.store.getTerm()) {
        startCampaign(Ballot.VOTE, grant.term(), Event.ELECTION_WON, List.of(), nowNanos);
      }
    } else if (grant.term() == node.store.getTerm()) {
      campaigns.clear();
      node.countEvent(campaign.outcome());
      onElected.accept(getRecordKind(campaign), campaign.coldBoots());
    }
  }

  /** Campaigns if the coordinator has been silent, and returns when to call again. */
  long poll(long nowNanos) {
    if (nowNanos < campaignAtNanos) {
      return campaignAtNanos;
    }
    node.coordinatorHost = LogNode.NO_HOST;
    postponeCampaign(nowNanos + node.heartbeatNanos);
    // A host that knows the cell's time goes first, since any other must begin an epoch.
    boolean due =
        node.clock.isKnown()
            || nowNanos - coordinatorHeardAtNanos > COLD_TIMEOUT_COUNT * node.timeoutNanos;
    if (!tryColdStart(nowNanos) && !syncingPromise && node.voter && due) {
      startCampaign(
          Ballot.PRE_VOTE, getHighestKnownTerm() + 1, Event.ELECTION_WON, List.of(), nowNanos);
    }
    return campaignAtNanos;
  }

  /** Only a link that works in both directions can carry a promise. */
  ColdStart evaluateColdStart(long nowNanos) {
    NavigableMap<Integer, Probe> probes = getRecentProbes(nowNanos);
    probes.values().removeIf(probe -> (probe.heardHostMask() >> node.host & 1) == 0);
    probes.put(node.host, createProbe(nowNanos));
    return new ColdStart(node.host, node.store.getLast(), probes);
  }

  private NavigableMap<Integer, Probe> getRecentProbes(long nowNanos) {
    return node.peers.getProbesSince(nowNanos - 3 * node.timeoutNanos);
  }

  private Kind getRecordKind(Campaign campaign) {
    if (campaign.outcome() == Event.COLD_START_FORCED || node.store.getLastIndex() == 0) {
      return Kind.NEW_HISTORY;
    }
    return campaign.coldBoots().isEmpty() ? Kind.ORDINARY : Kind.NEW_BRANCH;
  }

  private boolean tryColdStart(long nowNanos) {
    ColdStart coldStart = evaluateColdStart(nowNanos);
    long silentNanos = nowNanos - coordinatorHeardAtNanos;
    Optional<Event> rule =
        coldStart.selectRule(silentNanos >= node.settings.coldStartTimeout().toNanos());
    coldCandidateSinceNanos =
        rule.isEmpty() || syncingPromise ? NEVER : Math.min(coldCandidateSinceNanos, nowNanos);
    // The candidates first learn of each other. A new term would void the promises being synced.
    if (coldCandidateSinceNanos > nowNanos - COLD_TIMEOUT_COUNT * node.timeoutNanos
        || coldStart.hasPreferredCandidate
        || (nowNanos < promiseDeadlineNanos
            && getRecentProbes(nowNanos).values().stream().anyMatch(Probe::syncingPromise))) {
      return false;
    }
    List<Boot> boots =
        coldStart.participants.stream()
            .map(
                host ->
                    new Boot(host, host == node.host ? node.bootId : node.peers.get(host).bootId))
            .toList();
    startCampaign(Ballot.COLD_VOTE, getHighestKnownTerm() + 1, rule.orElseThrow(), boots, nowNanos);
    return true;
  }

  private void startCampaign(
      Ballot ballot, long term, Event outcome, List<Boot> coldBoots, long nowNanos) {
    Boot boot = new Boot(node.host, node.bootId);
    VoteGrant grant = new VoteGrant(ballot, term);
    campaigns.put(ballot, new Campaign(term, outcome, coldBoots, new HashSet<>(), nowNanos));
    node.broadcastMessage(new VoteRequest(ballot, term, node.store.getLast()));
    if (ballot == Ballot.PRE_VOTE) {
      onVoteGrant(boot, grant, nowNanos);
      return;
    }
    campaigns.remove(Ballot.PRE_VOTE);
    promiseTerm(
        node.host,
        ballot,
        term,
        () -> {
          // The voters sync too, so a slow disk lengthens the time allowed for their answers.
          long syncNanos = node.ports.getNanos() - nowNanos;
          long answerNanos = Math.min(3 * syncNanos, node.settings.hostTimeout().toNanos());
          awaitVoteOutcome(
              nowNanos
                  + syncNanos
                  + answerNanos
                  + (ballot == Ballot.COLD_VOTE
                      ? 5 * node.timeoutNanos
                      : node.links.electionTimeoutNanos));
          onVoteGrant(boot, grant, nowNanos + syncNanos);
        });
    node.logRoleChange(
        outcome == Event.HANDOVER_WON
            ? "campaigning at the coordinator's request"
            : "campaigning, no coordinator is heard");
  }

  private int getRank(int host) {
    return Math.floorMod(host - lastCoordinatorHost - 1, Thresholds.SLOT_COUNT);
  }

  private void awaitVoteOutcome(long untilNanos) {
    voteOpenUntilNanos = untilNanos;
    postponeCampaign(untilNanos);
  }

  private void promiseTerm(int candidate, Ballot ballot, long term, Runnable onDurable) {
    node.adoptTerm(term);
    promiseDeadlineNanos = node.ports.getNanos() + node.settings.hostTimeout().toNanos();
    node.candidateHost = candidate;
    node.voter &= ballot != Ballot.COLD_VOTE;
    syncingPromise = true;
    node.store.files.runWhenSynced(() -> syncingPromise = false);
    node.runWhenSynced(onDurable);
  }

  private long getHighestKnownTerm() {
    long term = node.store.getTerm();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      term = Math.max(term, node.peers.get(host).term);
    }
    return term;
  }

  /** The margin lets a host that heard the last heartbeat slightly later grant a pre-vote. */
  private boolean hasCoordinator(long nowNanos) {
    return node.coordinatorHost != LogNode.NO_HOST
        && (node.coordinatorHost == node.host
            || nowNanos - coordinatorHeardAtNanos < node.links.electionTimeoutNanos * 4 / 5);
  }
}
