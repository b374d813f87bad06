package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.core.WormholeCore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The core's ports on the operating system. All methods run under the event loop's lock. */
final class SystemPorts implements WormholePorts {
  /** Beyond this backlog a certificate is dropped, and its clients ask again. */
  private static final int MAX_QUEUED_SIGNATURES = 2048;

  /** While the log's disk hangs, older lines than these are dropped. */
  private static final int MAX_QUEUED_LOG_LINES = 4096;

  private static final Executor LOG_WORKER =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_LOG_LINES),
          task -> EventLoop.createThread("log", task),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private final WormholeConfig config;
  private final EventLoop loop;
  private final ControlChannel channel;
  private final ReplicaSupervisor supervisor;
  private final AuditLog auditLog;
  volatile Signer signer;
  private final SyncMarker syncMarker;
  private final Executor signingWorker;
  private final Semaphore signingPermits = new Semaphore(MAX_QUEUED_SIGNATURES);
  private final SecureRandom random = new SecureRandom();
  private final Map<ReplicaEndpoint, ReplicaSocket> sockets = new HashMap<>();
  private final Map<Integer, Long> backpressureCounts = new HashMap<>();
  private final List<ReplicaSocket> unflushedSockets = new ArrayList<>();
  private final Queue<ReplicaSocket> pausedSockets =
      new PriorityQueue<>(Comparator.comparingLong(socket -> socket.resumeAtNanos));
  private @Nullable WormholeCore core;

  SystemPorts(
      WormholeConfig config,
      EventLoop loop,
      ControlChannel channel,
      ReplicaSupervisor supervisor,
      AuditLog auditLog,
      Signer signer,
      SyncMarker syncMarker) {
    this.syncMarker = syncMarker;
    this.config = config;
    this.loop = loop;
    this.channel = channel;
    this.supervisor = supervisor;
    this.auditLog = auditLog;
    this.signer = signer;
    signingWorker = EventLoop.startWorker("signer");
  }

  void setCore(WormholeCore core) {
    this.core = core;
  }

  /** Writes each socket's notices with one system call. */
  void flushNotices() {
    unflushedSockets.forEach(ReplicaSocket::flushNotices);
    unflushedSockets.clear();
  }

  /** Reads again from sockets whose backpressure has ended, and returns when the next one ends. */
  long resumeSockets() {
    while (!pausedSockets.isEmpty() && pausedSockets.element().resumeAtNanos <= getNanos()) {
      pausedSockets.remove().resumeReading();
    }
    return pausedSockets.isEmpty() ? Long.MAX_VALUE : pausedSockets.element().resumeAtNanos;
  }

  long getBackpressureCount(int shard) {
    return backpressureCounts.getOrDefault(shard, 0L);
  }

  @Override
  public long getNanos() {
    return BootClock.getNanos();
  }

  @Override
  public long getMachineBootId() {
    return syncMarker.getId();
  }

  @Override
  public long getSyncedMicros() {
    return syncMarker.getSyncedMicros();
  }

  @Override
  public void recordSync(long timestampMicros) {
    syncMarker.recordSync(timestampMicros);
  }

  @Override
  public long getWallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public long getRandomLong() {
    return random.nextLong();
  }

  @Override
  public void sendControl(int host, byte[] frame) {
    channel.sendFrame(host, frame);
  }

  @Override
  public boolean trySendNotice(int shard, int endpoint, WormholeNotice notice) {
    ReplicaSocket socket =
        Objects.requireNonNull(sockets.get(new ReplicaEndpoint(shard, endpoint)));
    if (unflushedSockets.isEmpty() || unflushedSockets.get(unflushedSockets.size() - 1) != socket) {
      unflushedSockets.add(socket);
    }
    return socket.tryQueueNotice(notice);
  }

  @Override
  public void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned) {
    if (signingPermits.tryAcquire()) {
      signingWorker.execute(
          () -> {
            ViewCertificate certificate = unsigned.signWith(signer);
            signingPermits.release();
            loop.execute(() -> deliverCertificate(endpoint, incarnation, certificate));
          });
    }
  }

  @Override
  public void flushReplicaDevice(Runnable onFlushed) {
    loop.submitSync(supervisor.directories.flushFile::flushDevice, onFlushed);
  }

  @Override
  public Image getConfiguredImage() {
    return readImage(config.imageDigest());
  }

  /** Thread-safe. */
  Image readImage(Digest digest) {
    try {
      return new Image(digest, ImageManifest.read(config.getImageDirectory(digest)));
    } catch (IOException e) {
      throw new RefusedException("cannot read the image's manifest: " + e.getMessage());
    }
  }

  /** Hashes the image on a thread of its own, and answers on the event loop. */
  @Override
  public void checkImage(Digest image, Consumer<String> onChecked) {
    Consumer<String> answer = error -> loop.execute(() -> onChecked.accept(error));
    EventLoop.createThread("image-check", () -> answer.accept(findImageError(image))).start();
  }

  private String findImageError(Digest digest) {
    try {
      ReplicaSupervisor.verifyImage(config, digest);
    } catch (RefusedException e) {
      return String.valueOf(e.getMessage());
    }
    // Preparing an image writes this file once a trial shard has run on it.
    return Files.exists(Path.of(config.getImageDirectory(digest) + ".cache", "stamp"))
        ? ""
        : "the image has not started there; run `gridcast image prepare` on that host";
  }

  @Override
  public void startReplica(ReplicaLaunch launch) {
    WormholeCore startedCore = Objects.requireNonNull(core);
    ReplicaEndpoint endpoint = new ReplicaEndpoint(launch.shard(), launch.endpoint());
    ReplicaSocket socket =
        new ReplicaSocket(endpoint, launch.incarnation(), startedCore, this::onBackpressure);
    sockets.put(endpoint, socket);
    supervisor.startReplica(
        launch,
        socket,
        () -> startedCore.onReplicaExited(launch.shard(), launch.incarnation()),
        reason -> startedCore.onImageRefused(launch.shard(), launch.incarnation(), reason));
  }

  @Override
  public void killReplica(int shard, int endpoint) {
    ReplicaEndpoint key = new ReplicaEndpoint(shard, endpoint);
    Optional.ofNullable(sockets.remove(key)).ifPresent(ReplicaSocket::close);
    supervisor.killReplica(key);
  }

  @Override
  public void eraseDirectory(int shard, int endpoint) {
    supervisor.eraseDirectory(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public boolean hasDirectory(int shard, int endpoint) {
    return supervisor.directories.hasDirectory(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public void recordAudit(AuditEvent event) {
    auditLog.recordEvent(event);
  }

  @Override
  public void logMessage(String message) {
    enqueueLogLine(message);
  }

  static void enqueueLogLine(String message) {
    Instant time = Instant.now();
    LOG_WORKER.execute(() -> System.err.println("wormhole: " + time + " " + message));
  }

  private void deliverCertificate(int endpoint, long incarnation, ViewCertificate certificate) {
    ReplicaSocket socket = sockets.get(new ReplicaEndpoint(certificate.shard(), endpoint));
    if (socket != null && socket.incarnation == incarnation) {
      trySendNotice(certificate.shard(), endpoint, new WormholeNotice.Certificate(certificate));
    }
  }

  private void onBackpressure(ReplicaSocket socket) {
    pausedSockets.add(socket);
    backpressureCounts.merge(socket.endpoint.shard(), 1L, Long::sum);
  }

  @Override
  public long getFreeBytes() {
    return supervisor.directories.getFreeBytes();
  }
}
