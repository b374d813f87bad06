package io.gridcast.replica.clients;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.replica.execution.StreamKey;
import io.gridcast.replica.ordering.Authenticator;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.replica.rounds.RoundDriver;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the clients' links: admits requests within each client's budget, and sends the answers.
 */
public final class Clients {
  private static final int MAX_CLIENT_FRAME_BYTES = Limits.MAX_REQUEST_BYTES + 128;

  /** A revoked client is still told so, but at a hundredth of the rate. */
  private static final int REVOKED_FRAME_COST = 100;

  /** It closes the link, and the client's next one costs a handshake. */
  private static final int MALFORMED_FRAME_COST = 200;

  /**
   * Beyond this many links, only an identity's first 3 are certain to stay. A host kills a replica
   * with more descriptors than 8,192, or than 4 for each client.
   */
  private static final int MAX_SHARED_LINKS = 6144;

  private static final int RESERVED_LINKS_PER_CLIENT = 3;

  private static final long POOL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ReplicaContext context;
  private final Executor executor;
  private final GroupOrdering ordering;
  private final Authenticator authenticator;
  private final LeaseBroker leases;
  private final RosterSynchronizer roster;
  private final Subscriptions subscriptions;
  private final Map<Link, ClientLink> links = new LinkedHashMap<>();
  private final Map<ClientId, ClientAccount> accounts = new HashMap<>();

  /** A revoked key is told so on a budget of its own, which spares that of the client's new key. */
  private final Map<ClientId, ClientAccount> revokedAccounts = new HashMap<>();

  private final Set<ClientAccount> pausedAccounts = new LinkedHashSet<>();

  private final ClientBacklog backlog = new ClientBacklog(accounts.values(), this::closeLink);
  private long announcedViewNumber;

  public Clients(
      ReplicaContext context,
      Executor executor,
      RoundDriver roundDriver,
      GroupOrdering ordering,
      Authenticator authenticator) {
    this.context = context;
    this.executor = executor;
    this.ordering = ordering;
    this.authenticator = authenticator;
    this.leases = new LeaseBroker(context);
    this.roster = new RosterSynchronizer(context, executor.getSessions(), ordering);
    this.subscriptions =
        new Subscriptions(
            context::pollBy,
            executor.getStreams(),
            roundDriver::checkAccess,
            context.getGroupStore()::getDeviceReadCount);
  }

  /** Adopts an accepted link if {@code credential} is valid for its key. */
  public boolean adoptLink(Link link, Credential credential, long nowNanos) {
    if (!credential.key().equals(link.getRemoteKey()) || !authenticator.isValid(credential)) {
      return false;
    }
    ClientAccount account =
        (isRevoked(credential) ? revokedAccounts : accounts)
            .computeIfAbsent(credential.client(), client -> new ClientAccount(client, nowNanos));
    if (account.links.size() == ClientAccount.MAX_LINKS) {
      ClientLink oldest = findOldestLink(account);
      if (oldest.credential.generation() > credential.generation()) {
        return false;
      }
      closeLink(oldest);
    }
    ClientLink clientLink = new ClientLink(link, credential, account);
    account.links.add(clientLink);
    links.put(link, clientLink);
    link.setMaxFrameBytes(MAX_CLIENT_FRAME_BYTES);
    link.useSparseHeartbeats();
    link.setReading(!pausedAccounts.contains(account));
    leases.addLink(clientLink);
    if (announcedViewNumber > 0) {
      link.send(new ReplicaFrame.ViewNotice(announcedViewNumber).encode());
    }
    if (links.size() > MAX_SHARED_LINKS) {
      closeSurplusLink();
    }
    return true;
  }

  private void closeSurplusLink() {
    links.values().stream()
        .map(link -> link.account)
        .max(Comparator.comparingInt(account -> account.links.size()))
        .filter(account -> account.links.size() > RESERVED_LINKS_PER_CLIENT)
        .ifPresent(account -> closeLink(findOldestLink(account)));
  }

  /** It is of the lowest generation, so a revoked key cannot displace its successor. */
  private static ClientLink findOldestLink(ClientAccount account) {
    // Inactive links go first, since a hostile member can forward its own to this replica.
    return Collections.min(
        account.links,
        Comparator.<ClientLink>comparingLong(link -> link.credential.generation())
            .thenComparing(link -> link.isActive));
  }

  /** Handles a frame, and returns false if {@code link} is not a client's. */
  public boolean handleFrame(Link link, byte[] bytes, long nowNanos) {
    ClientLink sender = links.get(link);
    if (sender == null) {
      return false;
    }
    ClientAccount account = sender.account;
    boolean isRevoked = isRevoked(sender.credential);
    boolean hasSuccessor =
        isRevoked
            && account.equals(accounts.get(account.client))
            && account.links.stream()
                .anyMatch(other -> other.credential.generation() > sender.credential.generation());
    if (hasSuccessor) {
      closeLink(sender); // It must not spend the budget of the client's new key, and will redial.
      return true;
    }

    account.byteBudget.take(bytes.length, nowNanos);
    boolean isResend = false;
    try {
      isResend = dispatchFrame(sender, Decoder.decode(bytes, ClientFrame::readFrom), nowNanos);
    } catch (MalformedDataException e) {
      context.getCounters().increment(ReplicaCounter.REJECTED_MALFORMED);
      account.frameBudget.take(MALFORMED_FRAME_COST, nowNanos);
      closeLink(sender);
    }
    if (isRevoked || !isResend || !account.resendBudget.tryTake(1, nowNanos)) {
      account.frameBudget.take(isRevoked ? REVOKED_FRAME_COST : 1, nowNanos);
    }
    if ((account.getWaitNanos(nowNanos) > 0 || !hasPoolRoom(account, nowNanos))
        && pausedAccounts.add(account)) {
      account.setReading(false);
    }
    return true;
  }

  public void handleClose(Link link) {
    ClientLink closed = links.get(link);
    if (closed != null) {
      closeLink(closed);
    }
  }

  /** Sends {@code reply} to one link, since its client has paid for one copy. */
  public void sendReply(SignedRequest signed, byte[] reply) {
    roster.exportUpdates(signed, reply); // First, so that the host can find a confirmed update.
    Request request = signed.request();
    subscriptions.onRequestApplied(request);
    ClientAccount account = accounts.get(request.getClient());
    ClientLink link = account == null ? null : account.findReplyLink(request);
    // Without a link, the request is answered from the session when it arrives.
    if (link != null) {
      send(link, link.prepareReply(request.sequence(), signed.getId(), reply, false));
    }
  }

  public void onStreamChanged(StreamKey stream) {
    subscriptions.onStreamChanged(stream);
  }

  /** Has the new view signed, so that clients can be told of it. */
  public void announceView(long nowNanos) {
    leases.requestBy(nowNanos);
  }

  public void onCertificate(ViewCertificate certificate) {
    if (context.isMember() && certificate.view().number() > announcedViewNumber) {
      announcedViewNumber = certificate.view().number();
      byte[] whole = new ReplicaFrame.ViewUpdate(certificate).encode();
      byte[] compact = new ReplicaFrame.ViewUpdate(certificate.withForks(List.of())).encode();

      byte[] notice = new ReplicaFrame.ViewNotice(announcedViewNumber).encode();
      for (ClientLink link : List.copyOf(links.values())) {
        byte[] frame = link.forks.equals(certificate.forks()) ? compact : whole;
        send(link, frame.length < link.digestThreshold ? frame : notice);
      }
    }
    leases.grantLeases(certificate, this::send);
  }

  /** Resumes paused clients, asks for leases and, on a member, sends events. */
  public void serveClients(long nowNanos) {
    if (!pausedAccounts.isEmpty()) {
      pausedAccounts.removeIf(account -> resumeAccount(account, nowNanos));
    }
    if (context.isMember() && roster.synchronizeState(nowNanos)) {
      backlog.addBytes(subscriptions.sendEvents(nowNanos));
    }
    leases.requestCertificate(nowNanos);
  }

  /**
   * An account outlives its links until its budgets are full, so that reconnecting gains nothing.
   */
  public void removeIdleAccounts(long nowNanos) {
    accounts.values().removeIf(account -> account.isIdle(nowNanos));
    revokedAccounts.values().removeIf(account -> account.isIdle(nowNanos));
  }

  private boolean isRevoked(Credential credential) {
    return context.isMember() && executor.getSessions().isRevoked(credential);
  }

  private boolean resumeAccount(ClientAccount account, long nowNanos) {
    if (!hasPoolRoom(account, nowNanos)) {
      context.pollBy(nowNanos + POOL_RETRY_NANOS);
      return false;
    }
    boolean isDue = context.isDue(nowNanos + account.getWaitNanos(nowNanos), nowNanos);
    if (isDue) {
      account.setReading(true);
    }
    return isDue;
  }

  private boolean hasPoolRoom(ClientAccount account, long nowNanos) {
    return ordering.hasRoom(account.client, account.links.size(), nowNanos);
  }

  /** Returns whether the frame is a request that is already pending or answered. */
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
      fetchReply(sender, fetch);
    } else if (frame instanceof ClientFrame.DigestThreshold threshold) {
      sender.digestThreshold = threshold.minBytes();
    } else if (frame instanceof ClientFrame.LeaseRequest request) {
      leases.addNonce(sender, request, nowNanos);
    } else if (frame instanceof ClientFrame.Subscribe request) {
      subscriptions.subscribe(sender, request);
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
      return false;
    }
    sender.session = request.session();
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

  private void fetchReply(ClientLink sender, ClientFrame.FetchReply fetch) {
    long session = sender.getOpenSession().session();
    if (context.isMember()) {
      Request header =
          new Request(sender.credential, session, fetch.sequence(), 0, 0, false, List.of());
      sendStoredReply(sender, header, fetch.requestId(), fetch.whole());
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
      send(sender, frame);
    }
  }

  private void send(ClientLink recipient, byte @Nullable [] frame) {
    if (frame == null) {
      return;
    }
    boolean hasBacklog = recipient.link.getQueuedBytes() > 0;
    recipient.link.send(frame);
    ClientLink overflowing =
        hasBacklog || frame.length > 4096 ? recipient.account.findOverflowingLink() : null;
    if (overflowing != null) {
      closeLink(overflowing);
    }
    backlog.addBytes(frame.length);
  }

  private void closeLink(ClientLink link) {
    link.link.close();
    links.remove(link.link);
    link.account.links.remove(link);
    leases.removeLink(link);
    for (StreamId stream : StreamId.values()) {
      subscriptions.unsubscribe(link, stream);
    }
  }
}
