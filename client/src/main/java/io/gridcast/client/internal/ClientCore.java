package io.gridcast.client.internal;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.ClientStatus;
import io.gridcast.client.EventListener;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupProgress;
import io.gridcast.client.OverloadedException;
import io.gridcast.client.RequestTimeoutException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamStart;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.lease.LeaseRenewer;
import io.gridcast.client.internal.link.CellPlacement;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ProgressQuorum;
import io.gridcast.client.internal.link.RedialLimiter;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.link.ShardRoute;
import io.gridcast.client.internal.request.BasisRead;
import io.gridcast.client.internal.request.Completions;
import io.gridcast.client.internal.request.LateReporter;
import io.gridcast.client.internal.request.MessageBudget;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.client.internal.request.RequestPipeline;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.client.internal.request.TimeoutFactory;
import io.gridcast.client.internal.stream.RangeAcknowledger;
import io.gridcast.client.internal.stream.Subscriptions;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.Verifier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client protocol for one identity in one group, without I/O, threads or a clock. Applications
 * use {@link GroupClient}; the simulator runs this class directly.
 *
 * <p>One thread owns it, and calls {@link #poll} after every other call, after every event on its
 * links, and at the deadline that the last poll returned. Listeners are called only from {@code
 * poll}, and may call any method but {@code poll}. A listener's exception leaves {@code poll} with
 * the core intact, and the next poll continues after that call.
 */
public final class ClientCore {
  private final MessageBudget budget;
  private final Completions completions;
  private final Lease lease;
  private final CellPlacement placement;

  private final ShardRoute route;
  private final ReplicaLinks links;
  private final LeaseRenewer renewer;
  private final LateReporter lateReporter;
  private final ProgressQuorum progress;
  private final RequestPipeline pipeline;
  private final Subscriptions subscriptions;
  private final TimeoutFactory timeouts;
  private long polledAtNanos;

  private boolean hasSubscriptionChange;
  private boolean isClosed;

  /**
   * Creates a core, which dials at its first poll.
   *
   * @param random the source of lease nonces, so it must be unpredictable outside a simulation
   */
  public ClientCore(
      GroupAccess access,
      ClientSettings settings,
      Network network,
      Signer signer,
      Verifier verifier,
      RandomGenerator random,
      long nowNanos) {
    this(
        access,
        settings,
        network,
        signer,
        verifier,
        random,
        new RedialLimiter(nowNanos),
        new CellPlacement(access.descriptor().authorityKey(), verifier),
        nowNanos);
  }

  public ClientCore(
      GroupAccess access,
      ClientSettings settings,
      Network network,
      Signer signer,
      Verifier verifier,
      RandomGenerator random,
      RedialLimiter limiter,
      CellPlacement placement,
      long nowNanos) {
    access.checkKey(signer.getKey());
    Credential credential = access.credential();
    this.placement = placement;
    budget = new MessageBudget(settings);
    lease = new Lease(access.descriptor(), verifier, random, placement.isPinned());

    LinkEstimate estimate = new LinkEstimate(settings.hedgeDelayNanos());
    route = new ShardRoute(access.descriptor(), placement, network);
    links = new ReplicaLinks(credential, route, lease, estimate, random, limiter, new LinkEvents());
    lateReporter = new LateReporter(links);
    completions =
        new Completions(
            budget,
            (message, hasResult) ->
                lateReporter.recordCompletion(message, hasResult, polledAtNanos));
    renewer = new LeaseRenewer(lease, links, estimate, random);
    progress = new ProgressQuorum(links, lease.getClock());
    pipeline =
        new RequestPipeline(
            credential, signer, lease, links, estimate, completions, random, nowNanos);

    subscriptions =
        new Subscriptions(
            access,
            links,
            estimate,
            lease,
            completions,
            this::addInternalMessage,
            this::removeMessage,
            nowNanos);
    timeouts =
        (timeout, wasSent, answeredCount, lacksWholeCopy) ->
            new RequestTimeoutException(
                timeout,
                wasSent,
                answeredCount,
                lacksWholeCopy,
                getStatus(polledAtNanos),
                links.describeRefusal());
    polledAtNanos = nowNanos;
  }

  /**
   * Queues a message. Messages are applied in the order of these calls.
   *
   * @throws IllegalArgumentException if the payload exceeds {@code StateMachine.MAX_PAYLOAD_BYTES}
   */
  public void submit(
      Operation operation, SendOptions options, long nowNanos, ResultListener listener) {
    OverloadedException refusal = budget.tryReserve(operation);
    if (refusal == null) {
      addReservedMessage(new PendingMessage(operation, options, nowNanos, listener));
    } else {
      completions.addCall(() -> listener.onFailure(refusal));
    }
  }

  /**
   * Follows {@code stream} until {@link #unsubscribe} or a call of {@code failureListener}.
   *
   * @throws IllegalStateException if the stream already has a subscription
   */
  public void subscribe(
      StreamId stream,
      StreamStart start,
      EventListener listener,
      Consumer<GridcastException> failureListener) {
    subscriptions.subscribe(stream, start, listener, failureListener);
    hasSubscriptionChange = true;
    if (isClosed) {
      subscriptions.failAll(new ClientClosedException());
    }
  }

  public void unsubscribe(StreamId stream) {
    subscriptions.unsubscribe(stream);
    hasSubscriptionChange = true;
  }

  /** Stops or resumes the delivery of a started subscription. Pausing loses no retained event. */
  public void setPaused(StreamId stream, boolean paused) {
    subscriptions.setPaused(stream, paused);
    hasSubscriptionChange |= !paused;
  }

  /**
   * Calls listeners, sends what is due, and returns the next deadline or {@code Long.MAX_VALUE}.
   */
  public long poll(long nowNanos) {
    polledAtNanos = nowNanos;
    if (!isClosed) {
      links.poll(nowNanos);
    }
    completions.runCalls();
    hasSubscriptionChange = false;
    boolean neededClockSample = pipeline.needsClockSample();
    long deadlineNanos = subscriptions.poll(neededClockSample, nowNanos);
    if (isClosed) {
      return completions.isEmpty() ? Long.MAX_VALUE : nowNanos;
    }
    deadlineNanos = Math.min(deadlineNanos, pipeline.poll(timeouts, nowNanos));
    deadlineNanos =
        Math.min(
            deadlineNanos,
            renewer.poll(pipeline.needsClockSample(), pipeline.hasUnsentMessages(), nowNanos));
    deadlineNanos = Math.min(deadlineNanos, progress.poll(nowNanos));
    deadlineNanos = Math.min(deadlineNanos, lateReporter.poll(nowNanos));
    deadlineNanos = Math.min(deadlineNanos, links.getDeadlineNanos());
    hasSubscriptionChange |= neededClockSample && !pipeline.needsClockSample();
    return completions.isEmpty() && !hasSubscriptionChange ? deadlineNanos : nowNanos;
  }

  public ClientStatus getStatus(long nowNanos) {
    int memberMask = links.getMemberMask();
    boolean isLeased = lease.isValid(nowNanos) && lease.findOrigin() != null;
    return new ClientStatus(lease.getGroupView(), isLeased, Integer.bitCount(memberMask));
  }

  /** Closes the links. The next poll fails all pending messages and subscriptions. */
  public void close() {
    isClosed = true;
    subscriptions.failAll(new ClientClosedException());
    pipeline.close();

    links.close(polledAtNanos);
  }

  /** See {@link GroupClient#watchProgress}. */
  public void watchProgress(long nowNanos) {
    progress.startWatching(nowNanos);
  }

  public GroupProgress getProgress() {
    return progress.getProgress();
  }

  /** Returns the budget, in which another thread may reserve before {@link #addReservedMessage}. */
  public MessageBudget getBudget() {
    return budget;
  }

  /** Returns whether an ordinary message would wait until a deadline that the last poll covers. */
  boolean isPacing() {
    return pipeline.isPacing();
  }

  void addReservedMessage(PendingMessage message) {
    if (isClosed) {
      completions.failMessage(message, new ClientClosedException());
    } else {
      pipeline.addMessage(message);
      if (!message.isCompleted && !message.isPlaceholder && message.hasUnknownBasis(lease)) {
        BasisRead.holdMessage(message, this::addInternalMessage);
      }
    }
  }

  /** Queues one of the library's own messages, which overload does not refuse. */
  public void addInternalMessage(PendingMessage message) {
    budget.reserve(message.operation);
    addReservedMessage(message);
  }

  /**
   * Queues the acknowledgement of {@code range}, whose {@code message} has its budget reserved. The
   * reads of several overtake the queue, so that together they delay it by one round trip.
   */
  public void addAcknowledgement(RangeAcknowledger.Range range, PendingMessage message) {
    message.isPlaceholder = true;
    addReservedMessage(message);
    if (!message.isCompleted) {
      PendingMessage read =
          message.withOperation(
              message.operation,
              new RangeAcknowledger(range, message, lease, pipeline, completions, budget));
      read.isUnordered = true;
      addInternalMessage(read);
    }
  }

  private void removeMessage(PendingMessage message) {
    pipeline.replaceMessage(message, null);
    completions.failMessage(message, new ClientClosedException());
  }

  public Lease getLease() {
    return lease;
  }

  public @Nullable Placement findPlacement() {
    return placement.findPlacement();
  }

  public int getHistoryCount() {
    return lease.getHistoryCount();
  }

  boolean hasClockBounds() {
    return lease.getClock().hasBounds();
  }

  long getEpochMicros() {
    return lease.getClock().getEpochMicros();
  }

  /** Returns a time that the cell has certainly not passed. Valid once an event was delivered. */
  public long getLatestCellMicros(long nowNanos) {
    return lease.getClock().getLatestMicros(nowNanos);
  }

  private final class LinkEvents implements ReplicaLinks.Listener {
    @Override
    public void onLinkOpen(int slot, boolean isKeyInView, long nowNanos) {
      renewer.onLinkOpen(slot, isKeyInView, nowNanos);
    }

    @Override
    public void onSlotsActivated(int slotMask, int intactMask, long nowNanos) {
      pipeline.resendRequests(slotMask, nowNanos);
      subscriptions.restartAll(slotMask, intactMask, nowNanos);
      progress.watchSlots(slotMask & ~intactMask, nowNanos);
    }

    @Override
    public void onMemberLeft(int slot) {

      pipeline.discardVotes(slot);
      subscriptions.discardVotes(slot);
    }

    @Override
    public void onHistoryAdopted(HistoryId historyId) {
      pipeline.beginHistory(historyId);
      subscriptions.beginHistory();
    }

    @Override
    public void onShardChanged() {
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        onMemberLeft(slot);
      }
      pipeline.discardPriorIndexes();
    }

    @Override
    public boolean awaitsReply(long requestId) {
      return pipeline.awaitsReply(requestId);
    }

    @Override
    public void onMemberFrame(int slot, ReplicaFrame frame, byte[] frameBytes, long nowNanos) {
      if (frame instanceof ReplicaFrame.Reply reply) {
        pipeline.onReply(slot, reply, frameBytes, nowNanos);
      } else if (frame instanceof ReplicaFrame.ReplyDigest reply) {
        pipeline.onReplyDigest(slot, reply, nowNanos);
      } else if (frame instanceof ReplicaFrame.Feedback feedback) {
        pipeline.onFeedback(slot, feedback, nowNanos);
      } else if (frame instanceof ReplicaFrame.Pong pong) {
        pipeline.onPong(slot, pong, nowNanos);
      } else if (frame instanceof ReplicaFrame.Dropped dropped) {
        pipeline.onDropped(slot, dropped);
      } else if (frame instanceof ReplicaFrame.LagNotice notice) {
        pipeline.onLagNotice(slot, notice, nowNanos);
      } else if (frame instanceof ReplicaFrame.ViewNotice notice) {
        renewer.onViewNotice(slot, notice.viewNumber(), nowNanos);
      } else if (frame instanceof ReplicaFrame.Progress report) {
        progress.addFrame(slot, report, nowNanos);
      } else {
        subscriptions.onFrame(slot, frame, frameBytes);
      }
    }
  }
}
