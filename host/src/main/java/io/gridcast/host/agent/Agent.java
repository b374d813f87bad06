package io.gridcast.host.agent;

import io.gridcast.base.BootClock;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.tools.AgentCodec;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts, kills and erases a host's replicas at its wormhole's request, and connects again whenever
 * the link ends. No replica outlives a connection. The wormhole does not trust it. Thread-safe.
 */
public final class Agent implements AutoCloseable {
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(10);
  private static final Duration TCP_CONNECT_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);

  /** How often the processes are checked for a kill that has not closed their sockets yet. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);

  private final AgentConfig config;
  private final LongSupplier transferRate;
  private final BooleanSupplier mayConnect;
  private final Consumer<String> log;
  private final Thread thread = Workers.createThread("agent", this::serveConnections);
  private volatile @Nullable ReplicaSupervisor supervisor;
  private @Nullable SocketChannel channel;

  /** The last connection on which the wormhole has sent a request. */
  private volatile @Nullable SocketChannel acceptedChannel;

  private volatile boolean isClosed;

  private Agent(
      AgentConfig config,
      LongSupplier transferRate,
      BooleanSupplier mayConnect,
      Consumer<String> log) {
    this.mayConnect = mayConnect;
    this.config = config;
    this.transferRate = transferRate;
    this.log = log;
  }

  /**
   * Returns at once, and connects as soon as the wormhole listens. {@code transferRate} is in bytes
   * a second, or 0 until it is measured.
   */
  public static Agent start(AgentConfig config, LongSupplier transferRate, Consumer<String> log) {
    return start(config, transferRate, () -> true, log);
  }

  /** The same, with a condition that is checked before each connection. */
  public static Agent start(
      AgentConfig config,
      LongSupplier transferRate,
      BooleanSupplier mayConnect,
      Consumer<String> log) {
    Agent agent = new Agent(config, transferRate, mayConnect, log);
    agent.thread.start();
    return agent;
  }

  /** Returns the root of each replica's process tree, which is a child of this JVM. */
  public List<ProcessHandle> listProcesses() {
    ReplicaSupervisor current = supervisor;
    return current == null ? List.of() : current.listProcesses();
  }

  /** Sends {@link AgentFrame.ReplaceDirectory}, or throws if the link is down. */
  public void replaceDirectory(ReplicaEndpoint endpoint) throws IOException {
    SocketChannel connection = acceptedChannel;
    if (connection == null) {
      throw new IOException("the agent is not connected to its wormhole");
    }
    connection.write(
        ByteBuffer.wrap(AgentCodec.encodeFrame(new AgentFrame.ReplaceDirectory(endpoint))));
  }

  /** Ends the connection, and with it the replicas, and connects again. */
  public void dropConnection() {
    closeChannel();
  }

  /** Kills the replicas, and returns when they have exited and no directory is being changed. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      closeChannel();
    }
    LockSupport.unpark(thread);
    Workers.awaitExit(thread);
  }

  private void serveConnections() {
    String lastFailure = "";
    while (!isClosed) {
      SocketChannel connection = mayConnect.getAsBoolean() ? tryConnect() : null;
      if (connection == null) {
        boolean isLocal = config.sockets().linkAddress() == null;
        LockSupport.parkNanos((isLocal ? CONNECT_INTERVAL : TCP_CONNECT_INTERVAL).toNanos());
        continue;
      }
      try {
        serveConnection(connection);
      } catch (LinkEndedException e) {
        // The wormhole has exited, or has logged why it closed the link.
      } catch (IOException | UncheckedIOException | MalformedDataException e) {
        if (!lastFailure.equals(e.toString())) {
          log.accept("the agent runs no replica: " + e);
        }
        lastFailure = e.toString();
      }
      closeChannel();
      if (!isClosed) {
        LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
      }
    }
  }

  private @Nullable SocketChannel tryConnect() {
    try {
      SocketChannel connection = LinkConnector.connectAgent(config.sockets());
      synchronized (this) {
        channel = connection;
        if (isClosed) {
          closeChannel();
          return null;
        }
        return connection;
      }
    } catch (IOException notListening) {
      return null;
    }
  }

  private synchronized void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      log.accept("cannot close the host link: " + e);
    }
  }

  private void serveConnection(SocketChannel connection) throws IOException {
    Object coreLock = new Object();
    try (ReplicaSupervisor started =
        new ReplicaSupervisor(
            config,
            event -> {
              synchronized (coreLock) {
                event.run();
              }
            })) {
      supervisor = started;
      AgentCore core =
          new AgentCore(
              started.claimDirectories(),
              config.shards(),
              started,
              transferRate,
              frame -> writeFrame(connection, frame));
      started.repeatEvent(POLL_INTERVAL, () -> core.poll(BootClock.getNanos()));
      while (true) {
        byte[] frame = readFrame(connection);
        acceptedChannel = connection;
        synchronized (coreLock) {
          core.onFrame(frame);
        }
      }
    }
  }

  private byte[] readFrame(SocketChannel connection) throws LinkEndedException {
    ByteBuffer frame = ByteBuffer.allocate(AgentFrame.FRAME_BYTES);
    try {
      while (frame.hasRemaining()) {
        if (connection.read(frame) < 0) {
          throw new EOFException();
        }
      }
      return frame.array();
    } catch (IOException e) {
      closeChannel(); // Ends a write that holds the core's lock.
      throw new LinkEndedException(e);
    }
  }

  /** It blocks only while the wormhole does not read, and then no request waits for it. */
  private static void writeFrame(SocketChannel connection, AgentFrame frame) {
    try {
      connection.write(ByteBuffer.wrap(AgentCodec.encodeFrame(frame)));
    } catch (IOException ignored) {
      // The next read reports the end of the link.
    }
  }

  private static final class LinkEndedException extends IOException {
    private static final long serialVersionUID = 1;

    LinkEndedException(IOException cause) {
      super(cause);
    }
  }
}
