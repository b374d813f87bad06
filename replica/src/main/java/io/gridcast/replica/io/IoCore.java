package io.gridcast.replica.io;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Serves a share of a replica's accepted links: it demultiplexes their input for the ordering
 * thread, and writes that thread's output, bulk frames last.
 */
public final class IoCore {
  /** The bulk output of one poll, which takes about a millisecond to encrypt and write. */
  private static final int SLICE_BYTES = 256 * 1024;

  /** The bulk output of one link's turn, and so about what a reply can find in front of it. */
  private static final int TURN_BYTES = 16 * 1024;

  /** A system call takes as long as this many bytes. */
  private static final int WRITE_COST_BYTES = 4 * 1024;

  final BatchQueue<LinkEvent> events;
  final BatchQueue<LinkCommand> commands;

  private final IoBridge bridge;
  private final Network network;
  private final LinkDemultiplexer demultiplexer;
  private final Map<Link, ServedLink> links = new HashMap<>();

  /** The links that may have output which is not yet written, in the order of their turns. */
  private final ArrayDeque<ServedLink> writingLinks = new ArrayDeque<>();

  private final List<ServedLink> servedLinks = new ArrayList<>();

  IoCore(IoBridge bridge, Network network, Executor toCore, Executor toOrdering) {
    this.bridge = bridge;
    this.network = network;
    events = new BatchQueue<>(toOrdering);
    commands = new BatchQueue<>(toCore);
    demultiplexer = new LinkDemultiplexer(new Forwarder(), network, () -> {});
  }

  /** Returns the listener of its connections. */
  public LinkListener getListener() {
    return demultiplexer;
  }

  /**
   * Does the work that is due. Call it after events of its connections, and after a handover.
   *
   * @return when to poll again if nothing happens before
   */
  public long poll(long nowNanos) {
    events.publishBatch();
    for (List<LinkCommand> batch; (batch = commands.pollBatch()) != null; ) {
      for (int index = 0; index < batch.size(); index++) {
        executeCommand(batch.get(index), nowNanos);
      }
    }
    sendBulkSlice();
    demultiplexer.serveLinks(
        nowNanos); // Only events and commands give it work, and a poll follows both.
    network.flush();
    events.publishBatch();
    boolean canSendBulk = false;
    for (int count = writingLinks.size(); count > 0; count--) {
      ServedLink link = writingLinks.remove();
      link.isScheduled = link.publishWrittenBytes();
      if (link.isScheduled) {
        writingLinks.add(link);
        canSendBulk |= link.canSendBulk();
      }
    }
    return canSendBulk ? nowNanos : Long.MAX_VALUE;
  }

  private void executeCommand(LinkCommand command, long nowNanos) {
    ServedLink link = command.link();
    link.executeCommand(command, nowNanos);
    if (command.kind() == LinkCommand.Kind.CLOSE) {
      links.remove(link.link);
    } else if (!link.isScheduled) {
      link.isScheduled = true;
      writingLinks.add(link);
    }
  }

  /**
   * A link that has had a turn goes last, so that the channels of a connection share its credit.
   */
  private void sendBulkSlice() {
    int costBytes = 0;
    for (int count = writingLinks.size(); count > 0; count--) {
      ServedLink link = writingLinks.remove();
      if (costBytes < SLICE_BYTES && link.canSendBulk()) {
        costBytes += WRITE_COST_BYTES + link.sendBulkFrames(TURN_BYTES);
        servedLinks.add(link);
      } else {
        writingLinks.add(link);
      }
    }
    writingLinks.addAll(servedLinks);
    servedLinks.clear();
  }

  /** Receives each plain link and each channel. */
  private final class Forwarder implements LinkListener {
    @Override
    public void onOpen(Link link, long nowNanos) {
      ServedLink served = new ServedLink(link, bridge, commands);
      links.put(link, served);
      events.addMessage(
          new LinkEvent(LinkEvent.Kind.OPENED, served.proxy, LinkEvent.NO_FRAME, nowNanos, false));
    }

    @Override
    public void onFrame(Link link, byte[] frame, long nowNanos) {
      events.addMessage(Objects.requireNonNull(links.get(link)).forwardFrame(frame, nowNanos));
    }

    @Override
    public long getBufferedBytes(Link link) {
      ServedLink served = links.get(link);
      return served == null ? 0 : served.getBufferedBytes();
    }

    @Override
    public void onClose(Link link, long nowNanos) {
      ServedLink served = links.remove(link);
      if (served != null) {
        served.markClosed(nowNanos);
        events.addMessage(
            new LinkEvent(
                LinkEvent.Kind.CLOSED, served.proxy, LinkEvent.NO_FRAME, nowNanos, false));
      }
    }
  }
}
