package io.gridcast.replica.clients;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.NonceTree;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers clients' nonces into few requests for the wormhole's signature. Each request also has a
 * nonce of this replica, which renews its own {@link ViewLease}. A member also sends each client
 * its group's origin, without which the client cannot use a lease.
 */
final class LeaseBroker {
  private static final long RENEWAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The age at which the own lease is renewed, if no client has asked by then. */
  private static final long OWN_RENEWAL_AGE_NANOS = Budgets.LEASE_NANOS / 2;

  private final ReplicaContext context;
  private final TokenBucket budget;
  private final Map<ClientLink, Digest> waitingNonces = new LinkedHashMap<>();
  private final Map<ClientLink, Digest> requestedNonces = new LinkedHashMap<>();

  /** The links that were adopted before this replica was a member. */
  private final Set<ClientLink> linksWithoutOrigin = new LinkedHashSet<>();

  /** The leaves of {@code requestedTree}, which outlive the links that close meanwhile. */
  private List<Map.Entry<ClientLink, Digest>> requestedLeaves = List.of();

  private @Nullable NonceTree requestedTree;
  private Digest ownNonce = Digest.ZERO;
  private long ownNonceNanos = Long.MIN_VALUE;
  private long retryNanos;
  private long dueNanos = Long.MAX_VALUE;
  private long branchId = Fork.ROOT_ID;

  LeaseBroker(ReplicaContext context) {
    this.context = context;
    this.budget =
        new TokenBucket(
            Budgets.CERTIFICATES_PER_SECOND,
            Budgets.CERTIFICATE_BURST - 1,
            context.getPorts().clock().getAsLong());
  }

  void setBranchId(long value) {
    branchId = value;
  }

  boolean hasSentOrigin(ClientLink link) {
    return !linksWithoutOrigin.contains(link);
  }

  void addLink(ClientLink link) {
    linksWithoutOrigin.add(link);
    sendOrigins();
  }

  private void sendOrigins() {
    if (!linksWithoutOrigin.isEmpty() && context.isMember()) {
      for (ClientLink link : linksWithoutOrigin) {
        link.link.send(new ReplicaFrame.OriginNotice(branchId, link.getOrigin()).encode());
      }
      linksWithoutOrigin.clear();
    }
  }

  void addNonce(ClientLink link, ClientFrame.LeaseRequest request, long nowNanos) {
    waitingNonces.put(link, request.nonce());
    requestBy(request.urgent() ? nowNanos : nowNanos + RENEWAL_DELAY_NANOS);
  }

  void removeLink(ClientLink link) {
    linksWithoutOrigin.remove(link);
    waitingNonces.remove(link);
    requestedNonces.remove(link);
  }

  /** Has a certificate requested by {@code deadlineNanos}, with or without nonces. */
  void requestBy(long deadlineNanos) {
    dueNanos = Math.min(dueNanos, deadlineNanos);
  }

  void requestCertificate(long nowNanos) {
    sendOrigins();
    boolean isRetry = requestedTree != null;
    if (isRetry) {
      if (!context.isDue(retryNanos, nowNanos)) {
        return;
      }
      requestedNonces.forEach(waitingNonces::putIfAbsent);
      requestBy(nowNanos);
    }
    long ownRenewalNanos = ownNonceNanos + OWN_RENEWAL_AGE_NANOS;
    long requiredStartNanos = context.getPorts().shardStore().getRequiredLeaseStartNanos();
    if (ownNonceNanos < requiredStartNanos) {
      requestBy(requiredStartNanos);
    }
    if (ownNonceNanos < context.getRequestedLeaseStartNanos()) {
      requestBy(nowNanos);
    }
    long requestNanos = Math.min(dueNanos, ownRenewalNanos);
    if (!context.isDue(requestNanos, nowNanos)
        || !context.isDue(nowNanos + budget.getWaitNanos(1, nowNanos), nowNanos)) {
      return;
    }
    // A retry keeps the own nonce, so that the answer to a slow first request still matches.
    if (!isRetry || ownRenewalNanos <= nowNanos) {
      LongSupplier random = context.getPorts().random();
      ownNonce = new Digest(random.getAsLong(), random.getAsLong(), 0, 0);
      ownNonceNanos = nowNanos;
    }
    budget.take(1, nowNanos);
    requestedNonces.clear();
    if (context.isMember()) {
      requestedNonces.putAll(waitingNonces);
      waitingNonces.clear();
    }
    requestedLeaves =
        requestedNonces.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
            .toList();
    List<Digest> nonces = new ArrayList<>(requestedNonces.values());
    nonces.add(ownNonce);
    requestedTree = new NonceTree(nonces);
    context
        .getPorts()
        .wormhole()
        .send(new WormholeCall.CertificateRequest(requestedTree.getRoot()));
    dueNanos = Long.MAX_VALUE;
    retryNanos = nowNanos + RETRY_NANOS;
    context.pollBy(retryNanos);
  }

  /**
   * Passes each nonce's grant to {@code sender}, if {@code certificate} answers the last request.
   */
  void grantLeases(ViewCertificate certificate, BiConsumer<ClientLink, byte[]> sender) {
    NonceTree tree = requestedTree;
    if (tree == null || !tree.getRoot().equals(certificate.nonceRoot())) {
      return;
    }
    context.updateLease(
        new ViewLease(certificate.view().number(), ownNonceNanos + Budgets.LEASE_NANOS));
    for (int index = 0; index < requestedLeaves.size(); index++) {
      Map.Entry<ClientLink, Digest> leaf = requestedLeaves.get(index);
      ClientLink link = leaf.getKey();
      if (requestedNonces.remove(link) != null) {
        ReplicaFrame.LeaseGrant grant =
            new ReplicaFrame.LeaseGrant(certificate, leaf.getValue(), tree.getProof(index));
        sender.accept(link, compressGrant(link, grant).encode());
      }
    }
    requestedTree = null;
    requestedLeaves = List.of();
  }

  private static ReplicaFrame compressGrant(ClientLink link, ReplicaFrame.LeaseGrant grant) {
    ViewCertificate certificate = grant.certificate();
    ReplicaFrame compact = ReplicaFrame.CompactGrant.compress(grant, link.lease);
    boolean hasForks = link.forks.equals(certificate.forks());
    link.lease = certificate;
    link.forks = certificate.forks();
    if (compact != null) {
      return compact;
    }
    return hasForks
        ? new ReplicaFrame.LeaseGrant(
            certificate.withForks(List.of()), grant.nonce(), grant.proof())
        : grant;
  }
}
