package io.gridcast.wormhole.link;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.core.WormholeCore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The wormhole's end of the link to its host's agent, without I/O. Any frame is safe: it changes
 * only this host's slots, or ends the connection.
 */
public final class HostLink implements AgentPorts {
  /** A correct agent sends 2 a second for each shard, and a few for each start. */
  private static final int FRAMES_PER_SECOND = 4 * CoreSettings.MAX_SHARDS;

  /** Exceeds what a socket buffers while the wormhole is paused. */
  private static final int FRAME_BURST = 16_384;

  /** Each connection restarts the host's replicas, and so adds records to the cell log. */
  private static final double CONNECTIONS_PER_SECOND = 0.1;

  private static final int CONNECTION_BURST = 3;

  /** A shorter host timeout would end the link between two of the agent's reports. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A longer time between two polls is a pause of this process, and no silence of the host. */
  private static final long MIN_PAUSE_NANOS = 5 * POLL_INTERVAL_NANOS;

  private static final long IMAGE_CHECK_TIMEOUT_SECONDS = 30;

  /**
   * How long a closed socket waits for the agent's report, which tells a full disk from a crash.
   */
  private static final long EXIT_REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** An incarnation that the core has started and not killed. */
  private static final class Incarnation {
    final ReplicaLaunch launch;
    long pid;
    long exitDueNanos = Long.MAX_VALUE;

    Incarnation(ReplicaLaunch launch) {
      this.launch = launch;
    }
  }

  private record ImageCheck(
      AgentRequest.CheckImage request, long dueNanos, Consumer<String> onChecked) {}

  private final CoreSettings settings;
  private final CellId cellId;
  private final Image configuredImage;
  private final LongSupplier clock;
  private final LinkTransport transport;
  private final HostRequests requests;
  private final TokenBucket connectionBudget;
  private final TokenBucket frameBudget;
  private final long timeoutNanos;
  private final Map<ReplicaEndpoint, Incarnation> incarnations = new LinkedHashMap<>();
  private final Map<Integer, Integer> directoryMasks = new HashMap<>();
  private @Nullable WormholeCore core;
  private @Nullable ImageCheck imageCheck;
  private int endedConnectionCount;
  private long checkCount;
  private long freeBytes;
  private long heardAtNanos;
  private long polledAtNanos;
  private long pollAtNanos;

  /** The host timeout runs from this wormhole's start, and from the end of its last pause. */
  private long runningSinceNanos;

  private long acceptedAtNanos;
  private boolean isFenced;
  private boolean isOpen;
  private boolean hasHello;

  public HostLink(
      CoreSettings settings,
      CellId cellId,
      Image configuredImage,
      long maxBytesPerSecond,
      LongSupplier clock,
      LinkTransport transport) {
    this.settings = settings;
    this.cellId = cellId;
    this.configuredImage = configuredImage;
    this.clock = clock;
    this.transport = transport;
    requests = new HostRequests(maxBytesPerSecond);
    timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, settings.hostTimeout().toNanos());
    long nowNanos = clock.getAsLong();
    heardAtNanos = nowNanos;
    polledAtNanos = nowNanos;
    pollAtNanos = nowNanos;
    runningSinceNanos = nowNanos;
    connectionBudget = new TokenBucket(CONNECTIONS_PER_SECOND, CONNECTION_BURST, nowNanos);
    frameBudget = new TokenBucket(FRAMES_PER_SECOND, FRAME_BURST, nowNanos);
  }

  public void setCore(WormholeCore core) {
    this.core = core;
  }

  /** Returns false if the transport must close the new connection. */
  public boolean tryAcceptConnection() {
    if (isOpen || isFenced || !connectionBudget.tryTake(1, clock.getAsLong())) {
      return false;
    }
    isOpen = true;
    acceptedAtNanos = clock.getAsLong();
    return true;
  }

  /** A fenced host has no connection, and its slots leave their views at once. */
  public void setFenced(boolean isFenced) {
    this.isFenced = isFenced;
    if (isFenced) {
      closeConnection("the host is fenced");
    }
  }

  /** Takes {@link AgentFrame#FRAME_BYTES} from the accepted connection. */
  public void onFrame(byte[] frame) {
    try {
      if (isOpen && frameBudget.tryTake(1, clock.getAsLong())) {
        handleFrame(AgentFrame.readFrom(new Decoder(frame)));
        heardAtNanos = isConnected() ? clock.getAsLong() : heardAtNanos;
      } else {
        closeConnection("the agent exceeded framesPerSecond=" + FRAMES_PER_SECOND);
      }
    } catch (MalformedDataException e) {
      closeConnection("malformed frame: " + e.getMessage());
    }
  }

  /** Ends the connection, if there is one, and with it every replica's. */
  public void closeConnection(String reason) {
    if (isOpen) {
      endedConnectionCount += isConnected() ? 1 : 0;
      isOpen = false;
      hasHello = false;
      directoryMasks.clear();
      incarnations.keySet().forEach(transport::closeReplicaSocket);
      incarnations.clear();
      transport.closeConnection(reason);
      Objects.requireNonNull(core).onConnectionEnded();
    }
  }

  /** Reports that the incarnation's socket has ended, or could not be opened. */
  public void onReplicaSocketClosed(int shard, long incarnation) {
    findIncarnation(shard, incarnation)
        .ifPresent(
            closed -> {
              closed.exitDueNanos = clock.getAsLong() + EXIT_REPORT_TIMEOUT_NANOS;
              pollAtNanos = Math.min(pollAtNanos, closed.exitDueNanos);
              transport.sendRequest(new AgentRequest.Kill(closed.launch.getEndpoint()));
            });
  }

  /** Call it before the core's poll. Returns when to call again. */
  public long poll() {
    long nowNanos = clock.getAsLong();
    if (nowNanos < pollAtNanos) {
      return pollAtNanos;
    }
    runningSinceNanos = nowNanos - polledAtNanos > MIN_PAUSE_NANOS ? nowNanos : runningSinceNanos;
    polledAtNanos = nowNanos;
    pollAtNanos = nowNanos + POLL_INTERVAL_NANOS;
    if (hasTimedOut(nowNanos) && nowNanos - acceptedAtNanos >= timeoutNanos) {
      closeConnection("the host was silent for timeoutMillis=" + timeoutNanos / 1_000_000);
    }
    for (Incarnation incarnation : List.copyOf(incarnations.values())) {
      if (nowNanos >= incarnation.exitDueNanos) {
        reportExit(incarnation.launch, ImageError.NONE);
      } else {
        pollAtNanos = Math.min(pollAtNanos, incarnation.exitDueNanos);
      }
    }
    if (imageCheck != null && nowNanos >= imageCheck.dueNanos) {
      imageCheck.onChecked.accept("no answer in timeoutSeconds=" + IMAGE_CHECK_TIMEOUT_SECONDS);
      imageCheck = null;
    }
    requests.submitDueRequests(Objects.requireNonNull(core).getOrders(), nowNanos);
    return pollAtNanos;
  }

  /** Returns the transfer rate that this wormhole has last accepted from its host, or 0. */
  public long getTransferRate() {
    return requests.getTransferRate();
  }

  /** Returns the process that the agent has named for that incarnation, or 0. */
  public long getReplicaPid(int shard, long incarnation) {
    return findIncarnation(shard, incarnation).map(found -> found.pid).orElse(0L);
  }

  @Override
  public boolean isConnected() {
    return directoryMasks.size() == settings.shards().size();
  }

  @Override
  public HostState getHostState() {
    HostState.Status status =
        isConnected() || !hasTimedOut(polledAtNanos) ? HostState.Status.UP : HostState.Status.DOWN;
    return new HostState(
        isFenced ? HostState.Status.FENCED : status,
        endedConnectionCount,
        clock.getAsLong() - heardAtNanos);
  }

  @Override
  public void recordCall(long nowNanos) {
    heardAtNanos = nowNanos;
  }

  @Override
  public Image getConfiguredImage() {
    return configuredImage;
  }

  @Override
  public void checkImage(Digest image, Consumer<String> onChecked) {
    long dueNanos = clock.getAsLong() + TimeUnit.SECONDS.toNanos(IMAGE_CHECK_TIMEOUT_SECONDS);
    imageCheck =
        new ImageCheck(new AgentRequest.CheckImage(++checkCount, image), dueNanos, onChecked);
    if (hasHello) {
      transport.sendRequest(imageCheck.request);
    }
  }

  @Override
  public void startReplica(ReplicaLaunch launch) {
    incarnations.put(launch.getEndpoint(), new Incarnation(launch));
    transport.sendStart(launch);
  }

  @Override
  public void killReplica(int shard, int endpoint) {
    ReplicaEndpoint key = new ReplicaEndpoint(shard, endpoint);
    if (incarnations.remove(key) != null) {
      transport.closeReplicaSocket(key);
      transport.sendRequest(new AgentRequest.Kill(key));
    }
  }

  @Override
  public void eraseDirectory(int shard, int endpoint) {
    transport.sendRequest(new AgentRequest.Erase(new ReplicaEndpoint(shard, endpoint)));
  }

  @Override
  public boolean hasDirectory(int shard, int endpoint) {
    return (directoryMasks.getOrDefault(shard, -1) & 1 << endpoint) != 0;
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  private void handleFrame(AgentFrame frame) {
    if (hasHello == frame instanceof AgentFrame.Hello) {
      throw new MalformedDataException("frame=" + frame + " with hasHello=" + hasHello);
    } else if (frame instanceof AgentFrame.Hello hello) {
      handleHello(hello);
    } else if (frame instanceof AgentFrame.Report report) {
      directoryMasks.put(checkShard(report.shard()), report.directoryMask());
      freeBytes = report.freeBytes();
      requests.requestTransferRate(report.bytesPerSecond());
    } else if (frame instanceof AgentFrame.ReplaceDirectory replacement) {
      checkShard(replacement.endpoint().shard());
      requests.requestReplacement(replacement.endpoint());
    } else if (frame instanceof AgentFrame.Running running) {
      findIncarnation(running.shard(), running.incarnation())
          .ifPresent(found -> found.pid = running.pid());
    } else if (frame instanceof AgentFrame.Exited exited) {
      findIncarnation(exited.shard(), exited.incarnation())
          .ifPresent(found -> reportExit(found.launch, exited.error()));
    } else if (frame instanceof AgentFrame.ImageChecked checked
        && imageCheck != null
        && imageCheck.request.checkNumber() == checked.checkNumber()) {
      imageCheck.onChecked.accept(checked.error().formatMessage(imageCheck.request.image()));
      imageCheck = null;
    }
  }

  private void handleHello(AgentFrame.Hello hello) {
    if (hello.version() != AgentFrame.VERSION) {
      closeConnection(
          "the agent has version=%s, the wormhole version=%s"
              .formatted(hello.version(), AgentFrame.VERSION));
    } else if (!hello.cellId().equals(cellId)) {
      closeConnection(
          "the replicas' disk is that of cellId=%s, not of cellId=%s"
              .formatted(hello.cellId(), cellId));
    } else {
      hasHello = true;
      Optional.ofNullable(imageCheck).ifPresent(check -> transport.sendRequest(check.request));
    }
  }

  private int checkShard(int shard) {
    if (!settings.shards().contains(shard)) {
      throw new MalformedDataException("shard=" + shard + " is not in this cell");
    }
    return shard;
  }

  private boolean hasTimedOut(long nowNanos) {
    return nowNanos - Math.max(heardAtNanos, runningSinceNanos) >= timeoutNanos;
  }

  private void reportExit(ReplicaLaunch launch, ImageError error) {
    WormholeCore startedCore = Objects.requireNonNull(core);
    if (error == ImageError.NONE) {
      startedCore.onReplicaExited(launch.shard(), launch.incarnation());
    } else {
      startedCore.onImageRefused(
          launch.shard(), launch.incarnation(), error.formatMessage(launch.image()));
    }
  }

  private Optional<Incarnation> findIncarnation(int shard, long incarnation) {
    return incarnations.values().stream()
        .filter(found -> found.launch.shard() == shard && found.launch.incarnation() == incarnation)
        .findFirst();
  }
}
