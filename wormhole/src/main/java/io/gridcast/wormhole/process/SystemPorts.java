package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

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

  private final EventLoop loop;
  private final ControlChannel channel;
  private final ReplicaSockets sockets;
  private final Executor diskWorker;
  volatile Signer signer;
  private final SyncMarker syncMarker;
  private final Executor signingWorker;
  private final Semaphore signingPermits = new Semaphore(MAX_QUEUED_SIGNATURES);
  private final SecureRandom random = new SecureRandom();

  SystemPorts(
      EventLoop loop,
      ControlChannel channel,
      ReplicaSockets sockets,
      Executor diskWorker,
      Signer signer,
      SyncMarker syncMarker) {
    this.syncMarker = syncMarker;
    this.loop = loop;
    this.channel = channel;
    this.sockets = sockets;
    this.diskWorker = diskWorker;
    this.signer = signer;
    signingWorker = EventLoop.startWorker("signer");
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
    return sockets.trySendNotice(new ReplicaEndpoint(shard, endpoint), notice);
  }

  @Override
  public void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned) {
    if (signingPermits.tryAcquire()) {
      signingWorker.execute(
          () -> {
            ViewCertificate certificate = unsigned.signWith(signer);
            signingPermits.release();
            loop.execute(() -> sockets.deliverCertificate(endpoint, incarnation, certificate));
          });
    }
  }

  @Override
  public void recordAudit(AuditEvent event) {
    // The launcher writes the file. No snapshot overtakes the events that it covers.
    diskWorker.execute(() -> System.out.println(event.formatLine()));
  }

  @Override
  public void logMessage(String message) {
    enqueueLogLine(message);
  }

  static void enqueueLogLine(String message) {
    Instant time = Instant.now();
    LOG_WORKER.execute(() -> System.err.println("wormhole: " + time + " " + message));
  }
}
