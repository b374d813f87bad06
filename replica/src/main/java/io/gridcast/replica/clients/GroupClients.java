package io.gridcast.replica.clients;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.LoadMeter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.replica.ordering.RequestCosts;
import io.gridcast.replica.rounds.RoundDriver;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves one group's clients: admits requests within each one's budget, and sends the answers. */
public final class GroupClients {
  /** A revoked client is still told so, but at a hundredth of the rate. */
  private static final int REVOKED_FRAME_COST = 100;

  /** It closes the link, and the client's next one costs a handshake. */
  private static final int MALFORMED_FRAME_COST = 200;

  private static final long POOL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A member this far behind votes for no ordinary request, and its replies come too late. */
  private static final long MIN_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** One that waits for a batch or a disk still votes, up to about this lag. */
  private static final long MIN_BLOCKED_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Above the round trip of a fetch, since a lagging member fetches every batch. */
  private static final long CAUGHT_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final ReplicaContext context;
  private final GroupContext group;
  private final Clients clients;
  private final Executor executor;
  private final GroupOrdering ordering;
  private final RosterSynchronizer roster;
  private final Subscribers subscriptions;
  private final IntervalController.GroupInterval interval;
  private final Map<ClientId, ClientAccount> accounts = new HashMap<>();

  /** A revoked key is told so on a budget of its own, which spares that of the client's new key. */
  private final Map<ClientId, ClientAccount> revokedAccounts = new HashMap<>();

  private final Set<ClientAccount> pausedAccounts = new LinkedHashSet<>();

  /** Whether clients should spare this member, which then needs only the CPU for applying. */
  private boolean isLagging;

  GroupClients(
      GroupContext group,
      Clients clients,
      Executor executor,
      RoundDriver roundDriver,
      GroupOrdering ordering) {
    this.context = group.getShard();
    this.group = group;
    this.clients = clients;
    this.executor = executor;
    this.ordering = ordering;
    interval = clients.getIntervals().new GroupInterval();
    roster = new RosterSynchronizer(group, executor.getSessions(), ordering);
    subscriptions =
        new Subscribers(
            group::pollBy,
            executor.getStreams(),
            roundDriver::checkAccess,
            group.getStore()::getDeviceReadCount);
  }

  /**
   * Sends {@code reply} to one link, since its client has paid for one copy.
   *
   * @param wasPending whether this member has read the request from its client
   */
  public void sendReply(
      SignedRequest signed, byte[] reply, boolean wasPending, long arrivalNanos, long nowNanos) {
    roster.exportUpdates(signed, reply); // First, so that the host can find a confirmed update.
    Request request = signed.request();
    subscriptions.onRequestApplied(request);
    ClientLink link = findReplyLink(request);
    // Without a link, the request is answered from the session when it arrives.
    if (link != null && (wasPending || !link.isToldOfLag)) {
      int intervalMillis = getIntervalMillis(link.account, nowNanos);
      if (link.needsFeedback(signed.getId(), intervalMillis, nowNanos)) {
        long holdNanos = context.getPorts().clock().getAsLong() - arrivalNanos;
        clients.send(
            link, link.prepareFeedback(signed.getId(), intervalMillis, holdNanos, nowNanos));
      }
      clients.send(link, link.prepareReply(request.sequence(), signed.getId(), reply, false));
    }
  }

  /** Tells the client of a pending request that this member has discarded it. */
  public void reportDroppedRequest(SignedRequest signed) {
    ClientLink link = findReplyLink(signed.request());
    if (link != null) {
      clients.send(link, new ReplicaFrame.Dropped(signed.getId()).encode());
    }
  }

  /** {@code backlogNanos} is the age of the group's oldest runnable entry. */
  public void updateInterval(LoadMeter.Sample sample, long backlogNanos) {
    interval.updateInterval(sample, backlogNanos);
  }

  /** {@code backlogNanos} is the age of the group's oldest unapplied entry. */
  public void updateLag(long backlogNanos, boolean isRunnable) {
    if (!isLagging) {
      isLagging = backlogNanos > (isRunnable ? MIN_LAG_NANOS : MIN_BLOCKED_LAG_NANOS);
    } else if (backlogNanos < CAUGHT_UP_NANOS) {
      isLagging = false;
      for (ClientAccount account : accounts.values()) {
        List.copyOf(account.links).forEach(this::sendLagChange);
      }
    }
  }

  private void sendLagChange(ClientLink link) {
    if (link.isToldOfLag != isLagging) {
      link.isToldOfLag = isLagging;
      clients.send(link, new ReplicaFrame.LagNotice(isLagging).encode());
    }
  }

  public void onStreamChanged(StreamKey stream) {
    subscriptions.onStreamChanged(stream);
  }

  public void onUrgentUpdate() {
    subscriptions.onUrgentUpdate();
  }

  /** Resumes paused clients and, on a member, sends events. */
  public void serveClients(long nowNanos) {
    if (!pausedAccounts.isEmpty()) {
      pausedAccounts.removeIf(account -> resumeAccount(account, nowNanos));
    }
    if (context.isMember() && roster.synchronizeState(nowNanos)) {
      clients.countQueuedBytes(subscriptions.sendEvents(nowNanos));
    }
  }

  /**
   * An account outlives its links until its budgets are full, so that reconnecting gains nothing.
   */
  public void removeIdleAccounts(long nowNanos) {
    accounts.values().removeIf(account -> account.isIdle(nowNanos));
    revokedAccounts.values().removeIf(account -> account.isIdle(nowNanos));
  }

  /** Makes all clients dial again, and so learn the group's new origin. */
  public void closeLinks() {
    for (ClientAccount account : accounts.values()) {
      List.copyOf(account.links).forEach(clients::closeLink);
    }
  }

  /** Closes the links that a joiner has adopted before it knew the group's ownership. */
  public void closeUnadmittedLinks() {
    for (ClientAccount account : accounts.values()) {
      account.links.stream()
          .filter(link -> !admitsLink(link.credential, link.isPinned))
          .toList()
          .forEach(clients::closeLink);
    }
  }

  boolean admitsLink(Credential credential, boolean isPinned) {
    Ownership.State state = executor.getOwnership().getState();
    return state != Ownership.State.ABSENT
        && (isPinned
            || state != Ownership.State.RESERVED
            || (credential.client().role() == Role.ADMINISTRATOR
                && executor.getAdoptionState().isRestorableReservation()));
  }

  GroupOrigin getOrigin() {
    return executor.getGroupOrigin();
  }

  Collection<ClientAccount> getAccounts() {
    return accounts.values();
  }

  ClientAccount openAccount(Credential credential, long nowNanos) {
    return (isRevoked(credential) ? revokedAccounts : accounts)
        .computeIfAbsent(credential.client(), client -> new ClientAccount(client, nowNanos));
  }

  boolean isPaused(ClientAccount account) {
    return pausedAccounts.contains(account);
  }

  void removeSubscriptions(ClientLink link) {
    for (StreamId stream : StreamId.values()) {
      subscriptions.unsubscribe(link, stream);
    }
  }

  void handleFrame(ClientLink sender, byte[] bytes, long nowNanos) {
    group.requestPoll();
    ClientAccount account = sender.account;
    boolean isRevoked = isRevoked(sender.credential);
    boolean hasSuccessor =
        isRevoked
            && account.equals(accounts.get(account.client))
            && account.links.stream()
                .anyMatch(other -> other.credential.generation() > sender.credential.generation());
    if (hasSuccessor) {
      clients.closeLink(
          sender); // It must not spend the budget of the client's new key, and will redial.
      return;
    }

    account.byteBudget.take(bytes.length, nowNanos);
    boolean isResend = false;
    try {
      isResend = dispatchFrame(sender, Decoder.decode(bytes, ClientFrame::readFrom), nowNanos);
    } catch (MalformedDataException e) {
      context.getCounters().increment(ReplicaCounter.REJECTED_MALFORMED);
      account.frameBudget.take(MALFORMED_FRAME_COST, nowNanos);
      clients.closeLink(sender);
    }
    if (isRevoked || !isResend || !account.resendBudget.tryTake(1, nowNanos)) {
      account.frameBudget.take(isRevoked ? REVOKED_FRAME_COST : 1, nowNanos);
    }
    if ((account.getWaitNanos(nowNanos) > 0 || !hasPoolRoom(account, nowNanos))
        && pausedAccounts.add(account)) {
      account.setReading(false);
    }
  }

  private @Nullable ClientLink findReplyLink(Request request) {
    ClientAccount account = accounts.get(request.getClient());
    return account == null ? null : account.findReplyLink(request);
  }

  /** An identity near its limit of requests gets an interval that all its links can keep. */
  private int getIntervalMillis(ClientAccount account, long nowNanos) {
    long ownNanos =
        account.links.size() * ordering.getRequestSpacingNanos(account.client, nowNanos);
    long ownMillis =
        Math.min(
            ReplicaFrame.Feedback.MAX_INTERVAL_MILLIS, TimeUnit.NANOSECONDS.toMillis(ownNanos));
    return Math.max(interval.getIntervalMillis(), (int) ownMillis);
  }

  boolean isRevoked(Credential credential) {
    return context.isMember() && executor.getSessions().isRevoked(credential);
  }

  private boolean resumeAccount(ClientAccount account, long nowNanos) {
    if (!hasPoolRoom(account, nowNanos)) {
      group.pollBy(nowNanos + POOL_RETRY_NANOS);
      return false;
    }
    boolean isDue = group.isDue(nowNanos + account.getWaitNanos(nowNanos), nowNanos);
    if (isDue) {
      account.resumedAtNanos = nowNanos;
      account.setReading(true);
    }
    return isDue;
  }

  private boolean hasPoolRoom(ClientAccount account, long nowNanos) {
    return ordering.hasRoom(account.client, account.links.size(), nowNanos);
  }

  /** Returns whether the frame concerns a request that is already pending or answered. */
  private boolean dispatchFrame(ClientLink sender, ClientFrame frame, long nowNanos) {
    sender.isActive |= !(frame instanceof ClientFrame.LeaseRequest);
    if (frame instanceof ClientFrame.Submit submit) {
      return submitRequest(sender, submit.request(), false, nowNanos);
    } else if (frame instanceof ClientFrame.CompactSubmit submit) {
      return submitRequest(
          sender,
          submit.expand(sender.credential, sender.getOpenSession()),
          submit.needsProposal(),
          nowNanos);
    } else if (frame instanceof ClientFrame.OpenSession open) {
      sender.openSession(open);
    } else if (frame instanceof ClientFrame.FetchReply fetch) {
      fetchReply(sender, fetch, nowNanos);
      return !fetch.whole();
    } else if (frame instanceof ClientFrame.Ping ping) {
      sender.measuredRequestId =
          ping.requestsFeedback() ? ping.requestId() : sender.measuredRequestId;
      clients.send(sender, new ReplicaFrame.Pong(ping.requestId()).encode());
      return true;
    } else if (frame instanceof ClientFrame.DigestThreshold threshold) {
      sender.digestThreshold = threshold.minBytes();
    } else if (frame instanceof ClientFrame.LeaseRequest request) {
      clients.getLeases().addNonce(sender, request, nowNanos);
    } else if (frame instanceof ClientFrame.Subscribe request) {
      subscriptions.subscribe(sender, request);
    } else if (frame instanceof ClientFrame.WatchProgress) {
      clients.watchProgress(sender);
    } else if (frame instanceof ClientFrame.LateReport report && !isRevoked(sender.credential)) {
      group.getLateTotal().addReport(sender.account.client, report.messageCount(), nowNanos);
    } else if (frame instanceof ClientFrame.Unsubscribe request) {
      subscriptions.unsubscribe(sender, request.stream());
    }
    return false;
  }

  private boolean submitRequest(
      ClientLink sender, SignedRequest signed, boolean needsProposal, long nowNanos) {
    Request request = signed.request();
    if (!request.credential().equals(sender.credential)) {
      context.getCounters().increment(ReplicaCounter.REJECTED_UNAUTHORIZED);
      return false;
    }
    if (!context.isMember() || !roster.synchronizeState(nowNanos)) {
      clients.send(sender, new ReplicaFrame.Dropped(signed.getId()).encode());
      return false;
    }
    sender.session = request.session();
    recordRequest(sender, signed, nowNanos);
    sendLagChange(sender);
    if (!executor.getSessions().getSequenceStatus(request).canApply()) {
      sendStoredReply(sender, request, signed.getId(), false);
      return true;
    }
    if (ordering.addRequest(signed, needsProposal, nowNanos)) {
      return false;
    }
    context.getCounters().increment(ReplicaCounter.REJECTED_DUPLICATE);
    return true;
  }

  private void recordRequest(ClientLink sender, SignedRequest signed, long nowNanos) {
    long delayNanos =
        nowNanos - Math.max(sender.link.getArrivalNanos(nowNanos), sender.account.resumedAtNanos);
    sender.account.pausedUntilNanos =
        interval.recordRequest(
            sender.account.sender, RequestCosts.isCommand(signed), delayNanos, nowNanos);
    int intervalMillis = getIntervalMillis(sender.account, nowNanos);
    if (sender.isIntervalOutdated(intervalMillis)) {
      clients.send(sender, sender.prepareFeedback(0, intervalMillis, 0, nowNanos));
    }
  }

  private static Request createHeader(ClientLink sender, long sequence) {
    return new Request(
        sender.credential, sender.getOpenSession().session(), sequence, 0, 0, false, List.of());
  }

  private void fetchReply(ClientLink sender, ClientFrame.FetchReply fetch, long nowNanos) {
    Request header = createHeader(sender, fetch.sequence());
    boolean isServing = context.isMember() && roster.synchronizeState(nowNanos);
    if (isServing && !executor.getSessions().getSequenceStatus(header).canApply()) {
      sendStoredReply(sender, header, fetch.requestId(), fetch.whole());
    } else if (!isServing
        || !ordering.isPending(sender.credential, header.session(), fetch.sequence())) {
      clients.send(sender, new ReplicaFrame.Dropped(fetch.requestId()).encode());
    }
  }

  private void sendStoredReply(
      ClientLink sender, Request request, long requestId, boolean needsWhole) {
    byte[] reply = executor.getSessions().findReply(request, requestId);
    if (reply != null) {
      long nowNanos = context.getPorts().clock().getAsLong();
      sender.account.byteBudget.take(reply.length, nowNanos);
      // Members' refusals may differ for a while, so each retry gets the current one.
      boolean isRefusal =
          executor.getSessions().getSequenceStatus(request) != Sessions.SequenceStatus.CONSUMED;
      byte[] frame =
          isRefusal ? reply : sender.prepareReply(request.sequence(), requestId, reply, needsWhole);
      long workNanos = frame == null ? 0 : Executor.getSendWorkNanos(frame.length);
      if (workNanos > 0) {
        ordering.chargeWork(request.getClient(), workNanos, nowNanos);
      }
      clients.send(sender, frame);
    }
  }
}
