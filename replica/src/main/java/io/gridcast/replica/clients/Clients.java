package io.gridcast.replica.clients;

import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.LoadMeter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Executor;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the links and leases of a shard's clients. A link belongs to the group that its credential
 * names, and only that group's {@link GroupClients} sees its frames.
 */
public final class Clients {
  private static final int MAX_CLIENT_FRAME_BYTES = Limits.MAX_REQUEST_BYTES + 128;

  /**
   * Beyond this many links, only an identity's first 3 are certain to stay. A host kills a replica
   * with more descriptors than 8,192, or than 4 for each client.
   */
  private static final int MAX_SHARED_LINKS = 6144;

  private static final int RESERVED_LINKS_PER_CLIENT = 3;

  private final ReplicaContext context;
  private final Authenticator authenticator;
  private final LeaseBroker leases;
  private final Map<Integer, GroupClients> groups = new LinkedHashMap<>();
  private final Map<Link, ClientLink> links = new LinkedHashMap<>();
  private final ClientBacklog backlog = new ClientBacklog(this::listAccounts, this::closeLink);
  private final PacedBroadcast<ClientLink> viewBroadcast;
  private final Set<ClientLink> progressLinks = new LinkedHashSet<>();
  private final IntervalController intervals;
  private long announcedViewNumber;

  public Clients(ReplicaContext context, Authenticator authenticator) {
    this.context = context;
    this.authenticator = authenticator;
    this.leases = new LeaseBroker(context);
    this.intervals = new IntervalController(context.getPorts().clock().getAsLong());
    this.viewBroadcast = new PacedBroadcast<>(context.getSlot());
  }

  public GroupClients addGroup(
      GroupContext group, Executor executor, RoundDriver roundDriver, GroupOrdering ordering) {
    GroupClients added = new GroupClients(group, this, executor, roundDriver, ordering);
    groups.put(group.getGroup(), added);
    return added;
  }

  /**
   * Adopts an accepted link if {@code credential} is valid for its key. Only a link that {@code
   * isPinned} may reach a group that has not arrived, whose origin is not the group's.
   */
  public boolean adoptLink(Link link, Credential credential, boolean isPinned, long nowNanos) {
    if (!credential.key().equals(link.getRemoteKey())
        || !authenticator.acceptsIssuer(credential)
        || !authenticator.isValid(credential)) {
      return false;
    }
    GroupClients group = getGroup(credential);
    if (!group.admitsLink(credential, isPinned)) {
      return false;
    }
    ClientAccount account = group.openAccount(credential, nowNanos);
    if (account.links.size() == ClientAccount.MAX_LINKS) {
      ClientLink oldest = findOldestLink(account);
      if (oldest.credential.generation() > credential.generation()) {
        return false;
      }
      closeLink(oldest);
    }
    ClientLink clientLink = new ClientLink(link, credential, account, group::getOrigin);
    clientLink.isPinned = isPinned;
    account.links.add(clientLink);
    links.put(link, clientLink);
    link.setMaxFrameBytes(MAX_CLIENT_FRAME_BYTES);
    link.useSparseHeartbeats();
    link.setReading(!group.isPaused(account));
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
    if (sender != null) {
      getGroup(sender.credential).handleFrame(sender, bytes, nowNanos);
    }
    return sender != null;
  }

  /** Closes the links whose credentials a retired authority key has signed. */
  public void closeRetiredLinks(CellKeys keys) {
    links.values().stream()
        .filter(link -> !keys.acceptsIssuer(link.credential))
        .toList()
        .forEach(this::closeLink);
  }

  public void handleClose(Link link) {
    ClientLink closed = links.get(link);
    if (closed != null) {
      closeLink(closed);
    }
  }

  public void sendToGroups(IntPredicate isRecipient, byte[] frame) {
    for (ClientLink link : List.copyOf(links.values())) {
      if (!link.isPinned && isRecipient.test(link.credential.group())) {
        send(link, frame);
      }
    }
  }

  /** Closes the links on which this member has named the previous branch. */
  public void beginBranch(long branchId) {
    leases.setBranchId(branchId);
    links.values().stream().filter(leases::hasSentOrigin).toList().forEach(this::closeLink);
  }

  void watchProgress(ClientLink link) {
    progressLinks.add(link);
  }

  public boolean isProgressWatched() {
    return !progressLinks.isEmpty();
  }

  /** Sends each watching link its group's frame. A group answers no request of a revoked client. */
  public void sendProgress(IntFunction<ReplicaFrame.Progress> progressOfGroup) {
    Map<Integer, byte[]> frames = new HashMap<>();
    for (ClientLink link :
        context.isMember() ? List.copyOf(progressLinks) : List.<ClientLink>of()) {
      if (progressLinks.contains(link) && !getGroup(link.credential).isRevoked(link.credential)) {
        send(
            link,
            frames.computeIfAbsent(
                link.credential.group(), group -> progressOfGroup.apply(group).encode()));
      }
    }
  }

  /** Has the new view signed, so that clients can be told of it. */
  public void announceView(long nowNanos) {
    leases.requestBy(nowNanos);
  }

  public void onCertificate(ViewCertificate certificate) {
    if (context.isMember() && certificate.view().number() > announcedViewNumber) {
      boolean isAdmission = announcedViewNumber == 0;
      announcedViewNumber = certificate.view().number();
      byte[] whole = new ReplicaFrame.ViewUpdate(certificate).encode();
      byte[] compact = new ReplicaFrame.ViewUpdate(certificate.withForks(List.of())).encode();

      byte[] notice = new ReplicaFrame.ViewNotice(announcedViewNumber).encode();
      Consumer<ClientLink> sender =
          link -> {
            byte[] frame = link.forks.equals(certificate.forks()) ? compact : whole;
            send(link, frame.length < link.digestThreshold ? frame : notice);
          };
      if (isAdmission) { // Clients send this member no request before they have the view.
        List.copyOf(links.values()).forEach(sender);
      } else {
        viewBroadcast.startBroadcast(links.values(), sender);
      }
    }
    leases.grantLeases(certificate, this::send);
  }

  /** Tells the next clients of the newest view. */
  public void sendViewUpdates(long nowNanos) {
    context.pollBy(viewBroadcast.sendDueFrames(nowNanos));
  }

  /** Asks for the certificate that renews the waiting leases, if one is due. */
  public void requestLeases(long nowNanos) {
    leases.requestCertificate(nowNanos);
  }

  /** See {@link IntervalController#finishSample}. Each group's interval must be updated next. */
  public void finishSample(LoadMeter.Sample sample, long commitNanos) {
    intervals.finishSample(sample, commitNanos);
  }

  public void runTick() {
    intervals.runTick();
  }

  IntervalController getIntervals() {
    return intervals;
  }

  LeaseBroker getLeases() {
    return leases;
  }

  void countQueuedBytes(long byteCount) {
    backlog.addBytes(byteCount);
  }

  void send(ClientLink recipient, byte @Nullable [] frame) {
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

  void closeLink(ClientLink link) {
    link.link.close();
    links.remove(link.link);
    link.account.links.remove(link);
    leases.removeLink(link);
    progressLinks.remove(link);
    getGroup(link.credential).removeSubscriptions(link);
  }

  /** {@code credential} must be valid, which implies that the shard has its group. */
  private GroupClients getGroup(Credential credential) {
    return Objects.requireNonNull(groups.get(credential.group()));
  }

  private List<ClientAccount> listAccounts() {
    return groups.values().stream().flatMap(group -> group.getAccounts().stream()).toList();
  }
}
