package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/**
 * A simulated IEC 60870-5-104 outstation. It has no socket, thread or clock: the caller passes
 * bytes and a monotonic time in, and writes each link's output after {@link #advanceTime}.
 */
public final class Outstation {
  private static final int MAX_CONNECTION_COUNT = 16;
  private static final int COARSE_RESOLUTION_MILLIS = 30_000;

  private final OutstationVariant variant;
  private final OutstationListener listener;
  private final PointEncoder encoder;
  private final NavigableMap<Integer, PointValue> points = new TreeMap<>();

  /** Copied on write, since links close during an iteration. */
  private final List<OutstationLink> links = new CopyOnWriteArrayList<>();

  private final SendQueues queues;
  private final CommandProcessor commands;
  private final OutstationLink.InputHandler inputHandler = new RequestDispatcher();
  private long connectionCount;
  private long clockOffsetMillis;

  public Outstation(
      int commonAddress,
      OutstationVariant variant,
      Equipment equipment,
      OutstationListener listener,
      RandomGenerator random) {
    if (commonAddress < 1 || commonAddress > 65_534) {
      throw new IllegalArgumentException("commonAddress=" + commonAddress + " is outside 1..65534");
    }
    this.variant = variant;
    this.listener = listener;
    this.encoder = new PointEncoder(commonAddress);
    this.queues = new SendQueues(variant, links, listener);
    this.commands = new CommandProcessor(variant, equipment, queues, random);
  }

  /** Returns how many event queues there are. A connection selects one when it is accepted. */
  public int getRedundancyGroupCount() {
    return queues.getRedundancyGroupCount();
  }

  /** Returns the link of a new connection. It is already closed if the connection is refused. */
  public OutstationLink acceptConnection(int redundancyGroup, long nowMillis) {
    OutstationLink link = new OutstationLink(++connectionCount, redundancyGroup, nowMillis);
    links.add(link);
    int maxCount = variant.hasDeviation(Deviation.ONE_CONNECTION) ? 1 : MAX_CONNECTION_COUNT;
    if (links.size() > maxCount) {
      closeLink(link, "refused, since maxConnectionCount=" + maxCount);
    }
    return link;
  }

  /** Consumes {@code input}. A protocol error closes the link. */
  public void receiveBytes(OutstationLink link, ByteBuffer input, long nowMillis) {
    try {
      if (!link.isClosed()) {
        link.receiveBytes(input, inputHandler, nowMillis);
      }
    } catch (IOException e) {
      closeLink(link, String.valueOf(e.getMessage()));
    }
  }

  public void closeLink(OutstationLink link, String reason) {
    if (links.remove(link)) {
      link.markClosed();
      queues.discardEntries(link);
      queues.requeueEvents(link);
      listener.onLinkClosed(link, reason);
    }
  }

  /** Completes the commands that are due, fills each send window, and runs the links' timers. */
  public void advanceTime(long nowMillis) {
    commands.advanceTime(nowMillis);
    for (OutstationLink link : links) {
      while (link.canSendAsdu(variant.sendWindow())) {
        SendQueues.Entry entry = queues.pollEntry(link, nowMillis);
        if (entry == null) {
          break;
        }
        link.sendEntry(entry, nowMillis);
        listener.onAsduSent(link, entry.asdu());
      }
      try {
        link.advanceTime(nowMillis);
      } catch (IOException e) {
        closeLink(link, String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns how many ASDUs wait for the window of a started connection. */
  public int getBacklogCount() {
    return links.stream().filter(OutstationLink::isStarted).mapToInt(queues::getQueuedCount).sum();
  }

  /** Sets the difference between the time tags' clock, in Unix milliseconds, and the caller's. */
  public void setClockOffset(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  public PointValue getPoint(int address) {
    return Objects.requireNonNull(points.get(address), () -> "no point has address=" + address);
  }

  /** Adds or changes a point without reporting it. */
  public void setPoint(PointValue value) {
    points.put(value.address(), value);
  }

  /** Adds or changes a point, and returns the spontaneous reports that it has queued for it. */
  public List<Asdu> reportPoint(PointValue value, long nowMillis) {
    setPoint(value);
    TimeTags timeTags = variant.timeTags();
    List<Asdu> reports = new ArrayList<>();
    if (timeTags == TimeTags.NONE || timeTags == TimeTags.DOUBLE) {
      reports.add(encoder.encodeValue(value, Asdu.CAUSE_SPONTANEOUS, null));
    }
    if (timeTags != TimeTags.NONE) {
      long tagMillis = nowMillis + clockOffsetMillis;
      if (timeTags == TimeTags.COARSE) {
        tagMillis -= tagMillis % COARSE_RESOLUTION_MILLIS;
      }
      reports.add(
          encoder.encodeValue(value, Asdu.CAUSE_SPONTANEOUS, Instant.ofEpochMilli(tagMillis)));
    }
    reports.forEach(this::queueEvent);
    return reports;
  }

  /** Queues the points from {@code firstAddress} to {@code lastAddress} as cyclic values. */
  public void queueScan(int firstAddress, int lastAddress) {
    queueScan(firstAddress, lastAddress, variant.hasDeviation(Deviation.BUFFERED_SCANS));
  }

  /** Queues a scan that is replayed like an event if {@code isBuffered}, whatever the variant. */
  public void queueScan(int firstAddress, int lastAddress, boolean isBuffered) {
    List<PointValue> values =
        List.copyOf(points.subMap(firstAddress, true, lastAddress, true).values());
    for (Asdu scan : encoder.encodeValues(values, Causes.CYCLIC)) {
      queues.addEvent(scan, isBuffered);
    }
  }

  /** Queues any ASDU like a report, without changing a point. */
  public void queueEvent(Asdu event) {
    queues.addEvent(event, true);
  }

  private final class RequestDispatcher implements OutstationLink.InputHandler {
    @Override
    public void handleStart(OutstationLink link) {
      int groupCount = getRedundancyGroupCount();
      for (OutstationLink other : links) {
        if (other == link
            || other.redundancyGroup % groupCount != link.redundancyGroup % groupCount) {
          continue;
        }
        queues.discardEntries(other);
        if (variant.eventBuffer() == EventBuffer.LATE_REPLAY) {
          other.markStopped();
        } else if (other.isStarted()) {
          closeLink(other, "replaced by connection " + link.getNumber());
        }
      }
      listener.onLinkStarted(link);
    }

    @Override
    public void handleRequest(OutstationLink link, Asdu request, long nowMillis)
        throws IOException {
      listener.onAsduReceived(link, request);
      ControlRequest command = ControlRequest.decode(request);
      boolean hasKnownCause =
          request.causeOctet() == Asdu.CAUSE_ACTIVATION
              || (command != null && request.causeOctet() == Asdu.CAUSE_DEACTIVATION);
      if (command == null && request.typeId() != Asdu.TYPE_INTERROGATION) {
        queues.addResponse(link, request.withCause(Causes.UNKNOWN_TYPE));
      } else if (!hasKnownCause) {
        queues.addResponse(link, request.withCause(Causes.UNKNOWN_CAUSE));
      } else if (request.commonAddress() != encoder.commonAddress()) {
        queues.addResponse(link, request.withCause(Causes.UNKNOWN_COMMON_ADDRESS));
      } else if (command != null) {
        commands.handleCommand(link, request, command, nowMillis);
      } else {
        answerInterrogation(link, request);
      }
    }

    private void answerInterrogation(OutstationLink link, Asdu request) {
      int confirmation = Asdu.CAUSE_ACTIVATION_CONFIRMATION;
      if (!Arrays.equals(request.objects(), new byte[] {0, 0, 0, Causes.INTERROGATED})) {
        queues.addResponse(link, request.withCause(confirmation | Causes.NEGATIVE_BIT));
        return; // No point belongs to an interrogation group.
      }
      queues.addResponse(link, request.withCause(confirmation));
      for (Asdu data : encoder.encodeValues(List.copyOf(points.values()), Causes.INTERROGATED)) {
        queues.addResponse(link, data);
      }
      queues.addResponse(link, request.withCause(Asdu.CAUSE_ACTIVATION_TERMINATION));
    }
  }
}
