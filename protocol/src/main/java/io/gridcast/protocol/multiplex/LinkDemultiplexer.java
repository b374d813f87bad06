package io.gridcast.protocol.multiplex;

import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Presents each channel of an accepted {@link MultiplexedLink} to a listener as an accepted link.
 * Other links pass unchanged.
 */
public final class LinkDemultiplexer implements LinkListener {
  /** A channel needs no handshake, whose rate limits the work that new links can cause. */
  private static final int CHANNELS_PER_SECOND = 50;

  private static final int CHANNEL_BURST = 2 * Placement.MAX_GROUPS;

  /** A refused hello may have cost a signature check, whereas a valid credential is cached. */
  private static final int REFUSED_CHANNEL_COST = CHANNELS_PER_SECOND;

  private final LinkListener listener;
  private final MultiplexScheduler scheduler;
  private final Map<Link, MultiplexedLink> links = new HashMap<>();

  /** It has only keys that the listener has authorized. */
  private final Map<VerificationKey, TokenBucket> channelBudgets = new HashMap<>();

  public LinkDemultiplexer(LinkListener listener, Network network, Runnable pollRequester) {
    this.listener = listener;
    this.scheduler =
        new MultiplexScheduler(network, pollRequester, closed -> links.remove(closed.getLink()));
  }

  /** See {@link MultiplexScheduler#serveLinks}. */
  public void serveLinks(long nowNanos) {
    scheduler.serveLinks(nowNanos);
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    listener.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    MultiplexedLink multiplexed = links.isEmpty() ? null : links.get(link);
    if (multiplexed != null) {
      multiplexed.onFrame(link, frame, nowNanos);
    } else if (ChannelFrame.hasPreface(frame)) {
      listener.onClose(link, nowNanos);
      multiplexed = MultiplexedLink.acceptLink(scheduler, link, new ChannelAcceptor(), nowNanos);
      links.put(link, multiplexed);
      multiplexed.onFrame(link, ChannelFrame.removePreface(frame), nowNanos);
    } else {
      listener.onFrame(link, frame, nowNanos);
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    MultiplexedLink multiplexed = links.get(link);
    (multiplexed != null ? multiplexed : listener).onClose(link, nowNanos);
  }

  @Override
  public long getBufferedBytes(Link link) {
    MultiplexedLink multiplexed = links.get(link);
    return multiplexed == null ? 0 : multiplexed.countBufferedBytes();
  }

  private final class ChannelAcceptor implements MultiplexedLink.Acceptor {
    @Override
    public @Nullable LinkListener admitChannel(MultiplexedLink link, long nowNanos) {
      if (!link.isAuthorized()) {
        return link.hasChannels() ? null : listener;
      }
      return getBudget(link, nowNanos).tryTake(1, nowNanos) ? listener : null;
    }

    @Override
    public void onChannelRefused(MultiplexedLink link, long nowNanos) {
      if (link.isAuthorized()) {
        getBudget(link, nowNanos).take(REFUSED_CHANNEL_COST, nowNanos);
      }
    }

    private TokenBucket getBudget(MultiplexedLink link, long nowNanos) {
      return channelBudgets.computeIfAbsent(
          link.getLink().getRemoteKey(),
          key -> new TokenBucket(CHANNELS_PER_SECOND, CHANNEL_BURST, nowNanos));
    }
  }
}
