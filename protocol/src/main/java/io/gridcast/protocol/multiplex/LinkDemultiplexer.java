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

  /** A forged hello has cost a signature check, and no correct client sends one. */
  private static final int FORGED_HELLOS_PER_SECOND = 1;

  private static final int FORGED_HELLO_BURST = 20;

  /** Covers a link whose channels all redial, each with its backoff. */
  private static final int REFUSALS_PER_SECOND = 2 * CHANNEL_BURST;

  private static final int REFUSAL_BURST = 3 * CHANNEL_BURST;

  /** Closes only its own channel, without reading the hello. The client dials it again. */
  private static final LinkListener REFUSING_LISTENER =
      new LinkListener() {
        @Override
        public void onOpen(Link channel, long nowNanos) {}

        @Override
        public void onFrame(Link channel, byte[] frame, long nowNanos) {
          channel.markGenuineHello(); // It has cost no check.
          channel.close();
        }

        @Override
        public void onClose(Link channel, long nowNanos) {}
      };

  private record KeyBudget(TokenBucket channels, TokenBucket forgeries) {}

  private final LinkListener listener;
  private final MultiplexScheduler scheduler;
  private final Map<Link, MultiplexedLink> links = new HashMap<>();

  /** It has only keys that the listener has authorized. */
  private final Map<VerificationKey, KeyBudget> channelBudgets = new HashMap<>();

  public LinkDemultiplexer(LinkListener listener, Network network, Runnable pollRequester) {
    this.listener = listener;
    this.scheduler =
        new MultiplexScheduler(network, pollRequester, closed -> links.remove(closed.getLink()));
  }

  /** See {@link MultiplexScheduler#serveLinks}. */
  public void serveLinks(long nowNanos) {
    scheduler.serveLinks(nowNanos);
  }

  /**
   * Lets the listener judge the first frame of {@code link} later. If that is a channel, its
   * connection delivers nothing until {@link #finishHello}, even if the channel closes.
   */
  public static void deferHello(Link link) {
    if (link instanceof Channel channel) {
      channel.deferHello();
    }
  }

  /** Returns whether {@code link} is no channel, or its dialer can take another bulk frame. */
  public static boolean hasBulkCredit(Link link) {
    return !(link instanceof Channel channel) || channel.hasBulkCredit();
  }

  public static void finishHello(Link link, long nowNanos) {
    if (link instanceof Channel channel) {
      channel.finishHello(nowNanos);
    }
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
      multiplexed =
          MultiplexedLink.acceptLink(scheduler, link, new ChannelAcceptor(nowNanos), nowNanos);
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
    return multiplexed == null ? listener.getBufferedBytes(link) : multiplexed.countBufferedBytes();
  }

  private final class ChannelAcceptor implements MultiplexedLink.Acceptor {
    private final TokenBucket refusalBudget;

    ChannelAcceptor(long nowNanos) {
      refusalBudget = new TokenBucket(REFUSALS_PER_SECOND, REFUSAL_BURST, nowNanos);
    }

    @Override
    public @Nullable LinkListener admitChannel(MultiplexedLink link, long nowNanos) {
      if (!link.isAuthorized()) {
        return link.hasChannels() ? null : listener;
      }
      KeyBudget budget = getBudget(link, nowNanos);
      if (!budget.forgeries().tryTake(0, nowNanos)) {
        return null;
      }
      if (budget.channels().tryTake(1, nowNanos)) {
        return listener;
      }
      return refusalBudget.tryTake(1, nowNanos) ? REFUSING_LISTENER : null;
    }

    @Override
    public void onChannelRefused(MultiplexedLink link, long nowNanos) {
      if (link.isAuthorized()) {
        getBudget(link, nowNanos).forgeries().take(1, nowNanos);
      }
    }

    private KeyBudget getBudget(MultiplexedLink link, long nowNanos) {
      return channelBudgets.computeIfAbsent(
          link.getLink().getRemoteKey(),
          key ->
              new KeyBudget(
                  new TokenBucket(CHANNELS_PER_SECOND, CHANNEL_BURST, nowNanos),
                  new TokenBucket(FORGED_HELLOS_PER_SECOND, FORGED_HELLO_BURST, nowNanos)));
    }
  }
}
