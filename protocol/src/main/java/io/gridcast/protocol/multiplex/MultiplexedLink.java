package io.gridcast.protocol.multiplex;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.multiplex.ChannelFrame.Kind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One link that carries a {@link Channel} for each of a client's groups. Frames wait in their
 * channels, which take turns, so a backlog of one is not in front of another's next frame. The link
 * closes with its last channel.
 */
public final class MultiplexedLink implements LinkListener {
  /** Each group may also have a channel that is closing. */
  private static final int MAX_CHANNELS = 2 * Placement.MAX_GROUPS;

  /** Each window holds its largest frame beside the costs that no credit has returned yet. */
  private static final int REQUEST_WINDOW_BYTES =
      Limits.MAX_REQUEST_BYTES + 2 * ChannelFrame.CREDIT_BYTES;

  private static final int REPLY_WINDOW_BYTES =
      Limits.MAX_FRAME_BYTES + 2 * ChannelFrame.CREDIT_BYTES;

  /** No channel's frame is added to a link that has this much queued. */
  private static final int MAX_QUEUED_BYTES = 32 * 1024;

  /** Only the control frames for a peer that does not read can reach it. */
  private static final int OVERFLOW_BYTES = 4 * MAX_QUEUED_BYTES;

  /** Decides about the channels that the other end opens. */
  interface Acceptor {
    /** Returns the listener of a new channel, or null to close the whole link. */
    @Nullable LinkListener admitChannel(MultiplexedLink link, long nowNanos);

    /** The first frame of a channel has no genuine credential. */
    void onChannelRefused(MultiplexedLink link, long nowNanos);
  }

  private final MultiplexScheduler scheduler;
  private final @Nullable Acceptor acceptor;
  private final Map<Integer, Channel> channels = new LinkedHashMap<>();
  private final Set<Channel> waitingChannels = new LinkedHashSet<>();
  private final long createdAtNanos;
  private @Nullable Link link;
  private final BulkWindow bulkWindow = new BulkWindow();

  // Of the channels' frames, at the accepting end.
  private long sentBytes;
  private long bulkCreditCount;
  private long bulkLimitBytes = BulkWindow.MIN_BYTES;

  private long handshakeNanos;
  private int liveChannelCount;
  private int probingChannelCount;
  private boolean isOpen;
  private boolean isAuthorized;
  private boolean isClosed;
  private boolean needsPreface;
  private boolean hasDueEvents;

  private MultiplexedLink(
      MultiplexScheduler scheduler, @Nullable Acceptor acceptor, long nowNanos) {
    this.scheduler = scheduler;
    this.acceptor = acceptor;
    this.createdAtNanos = nowNanos;
  }

  /** Starts a connection through the scheduler's network. The caller must open a channel. */
  public static MultiplexedLink dialLink(
      MultiplexScheduler scheduler, int addressIndex, long nowNanos) {
    MultiplexedLink result = new MultiplexedLink(scheduler, null, nowNanos);
    result.link = scheduler.getNetwork().connect(addressIndex, result);
    return result;
  }

  /** Takes over {@code link}, whose preface has arrived. */
  static MultiplexedLink acceptLink(
      MultiplexScheduler scheduler, Link link, Acceptor acceptor, long nowNanos) {
    MultiplexedLink result = new MultiplexedLink(scheduler, acceptor, nowNanos);
    result.link = link;
    result.isOpen = true;
    return result;
  }

  public boolean isOpen() {
    return isOpen;
  }

  /** A peer that confirms no closing can use up the ids. */
  public boolean canOpenChannel() {
    return !isClosed && channels.size() < MAX_CHANNELS;
  }

  /**
   * Returns a channel that opens or closes with this link, or opens at the scheduler's next poll.
   * {@code onAbandoned} runs if the caller closes it while it is open.
   */
  public Link openChannel(LinkListener listener, Runnable onAbandoned) {
    int id = 0;
    while (channels.containsKey(id)) {
      id++;
    }
    if (isOpen) {
      scheduleEvents();
    }
    return addChannel(id, listener, onAbandoned);
  }

  /**
   * Closes the link and tells the channels' listeners, so none of their calls may be in progress.
   */
  public void failLink(long nowNanos) {
    closeLink();
    List.copyOf(channels.values()).forEach(channel -> channel.failChannel(nowNanos));
  }

  @Override
  public void onOpen(Link opened, long nowNanos) {
    isOpen = true;
    handshakeNanos = nowNanos - createdAtNanos;
    needsPreface = true;
    deliverEvents(nowNanos);
  }

  @Override
  public void onFrame(Link source, byte[] frame, long nowNanos) {
    try {
      Kind kind = ChannelFrame.readKind(frame);
      if (kind == Kind.CREDIT && frame.length > ChannelFrame.HEADER_BYTES) {
        addBulkCredit(ChannelFrame.readBulkCredit(frame));
        return;
      }
      if (acceptor == null && (kind == Kind.LAST || kind == Kind.FRAGMENT)) {
        returnBulkCredit(frame.length, nowNanos);
      }
      int channelCount = channels.size();
      Channel channel = findChannel(ChannelFrame.readChannelId(frame), kind, nowNanos);
      boolean isNewChannel = channels.size() > channelCount;
      switch (kind) {
        case LAST, FRAGMENT -> channel.addInput(kind, frame, nowNanos);
        case CREDIT -> channel.addCredit();
        case CLOSE -> {
          channel.failChannel(nowNanos);
          channels.remove(channel.id, channel);
        }
      }
      if (isNewChannel) {
        checkHello(channel, nowNanos);
      }
    } catch (MalformedDataException e) {
      failLink(nowNanos);
    }
    if (source.getQueuedBytes() > OVERFLOW_BYTES) {
      failLink(nowNanos);
    }
  }

  @Override
  public void onClose(Link closed, long nowNanos) {
    failLink(nowNanos);
  }

  Link getLink() {
    return Objects.requireNonNull(link);
  }

  long getHandshakeNanos() {
    return handshakeNanos;
  }

  int getSendWindowBytes() {
    return acceptor == null ? REQUEST_WINDOW_BYTES : REPLY_WINDOW_BYTES;
  }

  int getReceiveWindowBytes() {
    return acceptor == null ? REPLY_WINDOW_BYTES : REQUEST_WINDOW_BYTES;
  }

  boolean hasBulkCredit() {
    return sentBytes < bulkLimitBytes;
  }

  void recordRoundTrip(long sampleNanos) {
    bulkWindow.recordRoundTrip(sampleNanos);
  }

  boolean isAuthorized() {
    return isAuthorized;
  }

  void markAuthorized() {
    isAuthorized = true;
    getLink().setMaxFrameBytes(ChannelFrame.HEADER_BYTES + ChannelFrame.FRAGMENT_BYTES);
  }

  void checkHello(Channel channel, long nowNanos) {
    if (acceptor != null && channel.isHelloRefused()) {
      acceptor.onChannelRefused(this, nowNanos);
    }
  }

  void countProbingChannel(int change) {
    probingChannelCount += change;
    getLink().setTailProbes(probingChannelCount > 0);
  }

  void scheduleEvents() {
    hasDueEvents = true;
    scheduler.scheduleLink(this);
  }

  void scheduleOutput(Channel channel) {
    waitingChannels.add(channel);
    writeOutput();
    if (hasOutput()) {
      scheduler.scheduleLink(this);
    }
  }

  /** Returns whether there were any. */
  boolean deliverDueEvents(long nowNanos) {
    boolean wereDue = hasDueEvents;
    if (wereDue) {
      deliverEvents(nowNanos);
    }
    return wereDue;
  }

  long countBufferedBytes() {
    return channels.values().stream().mapToLong(Channel::getBufferedBytes).sum();
  }

  boolean hasChannels() {
    return !channels.isEmpty();
  }

  boolean hasOutput() {
    return !isClosed && !waitingChannels.isEmpty();
  }

  /** Gives the waiting channels turns while the link has room. Returns whether it had any. */
  boolean writeOutput() {
    boolean hadRoom = false;
    while (hasOutput() && getLink().getQueuedBytes() < MAX_QUEUED_BYTES) {
      hadRoom = true;
      Channel channel = waitingChannels.iterator().next();
      waitingChannels.remove(channel);
      byte[] frame = channel.takeOutput();
      if (frame != null) {
        getLink().send(needsPreface ? ChannelFrame.addPreface(frame) : frame);
        needsPreface = false;
        sentBytes += frame.length;
        if (channel.getQueuedBytes() > 0) {
          waitingChannels.add(channel);
        }
      }
    }
    return hadRoom;
  }

  void closeChannel(Channel channel, boolean isKnownToPeer) {
    if (--liveChannelCount == 0) {
      closeLink();
    } else if (isKnownToPeer) {
      getLink().send(ChannelFrame.createFrame(Kind.CLOSE, channel.id, 0));
    } else {
      channels.remove(channel.id);
    }
  }

  /** A correct dialer's credit is for bytes that were sent, so it cannot flood this end with it. */
  private void addBulkCredit(int byteCount) {
    bulkLimitBytes += byteCount;
    if (acceptor == null || ++bulkCreditCount > sentBytes / BulkWindow.MIN_CREDITED_BYTES) {
      throw new MalformedDataException(
          "bulkCreditCount=" + bulkCreditCount + " exceeds that of sentBytes=" + sentBytes);
    }
  }

  private void returnBulkCredit(int frameBytes, long nowNanos) {
    int creditBytes = bulkWindow.addFrame(frameBytes, nowNanos);
    if (creditBytes > 0) {
      getLink().send(ChannelFrame.createBulkCredit(creditBytes));
    }
  }

  private Channel findChannel(int id, Kind kind, long nowNanos) {
    Channel channel = channels.get(id);
    if (channel != null) {
      return channel;
    }
    LinkListener listener =
        acceptor != null && kind == Kind.LAST && canOpenChannel()
            ? acceptor.admitChannel(this, nowNanos)
            : null;
    if (listener == null) {
      throw new MalformedDataException("channel=" + id + " is not open");
    }
    channel = addChannel(id, listener, () -> {});
    channel.deliverEvents(nowNanos);
    return channel;
  }

  private Channel addChannel(int id, LinkListener listener, Runnable onAbandoned) {
    Channel channel = new Channel(id, this, listener, onAbandoned);
    channels.put(id, channel);
    liveChannelCount++;
    return channel;
  }

  private void deliverEvents(long nowNanos) {
    hasDueEvents = false;
    List.copyOf(channels.values()).forEach(channel -> channel.deliverEvents(nowNanos));
  }

  private void closeLink() {
    if (!isClosed) {
      isClosed = true;
      getLink().close();
      scheduler.removeLink(this);
    }
  }
}
