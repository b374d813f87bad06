package io.gridcast.wormhole.process;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.core.WormholeCore;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.link.HostLink;
import io.gridcast.wormhole.link.LinkTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The host link on Unix sockets or TCP. All methods run under the event loop's lock. */
final class AgentSocket implements LinkTransport {
  private static final int FRAMES_PER_READ = 64;
  private static final int MAX_UNSENT_FRAMES = 4096;

  private final SocketPaths paths;
  private final EventLoop loop;
  private final ReplicaSockets sockets;
  private final ByteBuffer input = ByteBuffer.allocate(FRAMES_PER_READ * AgentFrame.FRAME_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(MAX_UNSENT_FRAMES * AgentFrame.FRAME_BYTES);

  /** A bind can wait for the disk. Every request passes this thread, and so keeps its order. */
  private final Executor worker = EventLoop.startWorker("sockets");

  private @Nullable HostLink link;
  private @Nullable WormholeCore core;
  private @Nullable ServerSocketChannel listener;
  private @Nullable SelectionKey key;

  AgentSocket(SocketPaths paths, EventLoop loop, ReplicaSockets sockets) {
    this.paths = paths;
    this.loop = loop;
    this.sockets = sockets;
  }

  void startAccepting(HostLink link, WormholeCore core) throws IOException {
    this.link = link;
    this.core = core;
    InetSocketAddress address = paths.linkAddress();
    if (address != null) {
      registerListener(TokenListener.bindPort(address, 0));
      TokenListener tokens = new TokenListener(loop, sockets);
      loop.register(
          TokenListener.bindPort(address, 1), SelectionKey.OP_ACCEPT, tokens::acceptConnection);
      return;
    }
    SocketFiles.deleteSockets(paths.getReplicaSocketsDirectory());
    registerListener(SocketFiles.bindSocket(paths.getAgentSocket(), "rw-------"));
    worker.execute(this::restoreListener);
  }

  @Override
  public void sendStart(ReplicaLaunch launch) {
    ReplicaEndpoint endpoint = launch.getEndpoint();
    Runnable onClosed = () -> getLink().onReplicaSocketClosed(launch.shard(), launch.incarnation());
    ReplicaSocket socket =
        sockets.createSocket(
            endpoint, launch.incarnation(), Objects.requireNonNull(core), onClosed);
    Path file = paths.getReplicaSocket(socket.token);
    Runnable onFirstRead = () -> sendRequest(new AgentRequest.Watch(endpoint));
    SelectionKey connection = key;
    worker.execute(
        () -> {
          try {
            // The replica may run as another user. Only its sandbox is given a path to the socket.
            ServerSocketChannel ownListener =
                paths.linkAddress() == null ? SocketFiles.bindSocket(file, "rw-rw-rw-") : null;
            IncarnationKey incarnationKey = IncarnationKey.generateKey();
            loop.execute(() -> socket.openSocket(loop, ownListener, incarnationKey, onFirstRead));
            loop.execute(
                () -> writeRequest(connection, new AgentRequest.Start(launch, socket.token)));
          } catch (IOException e) {
            SystemPorts.enqueueLogLine("cannot start " + launch + ": " + e);
            loop.execute(onClosed);
          }
        });
  }

  @Override
  public void sendRequest(AgentRequest request) {
    SelectionKey connection = key;
    worker.execute(() -> loop.execute(() -> writeRequest(connection, request)));
  }

  @Override
  public void closeReplicaSocket(ReplicaEndpoint endpoint) {
    Path file = paths.getReplicaSocket(sockets.closeSocket(endpoint));
    worker.execute(() -> SocketFiles.deleteSocket(file));
  }

  @Override
  public void closeConnection(String reason) {
    SystemPorts.enqueueLogLine("the host link ended: " + reason);
    EventLoop.closeChannel(Objects.requireNonNull(key).channel());
  }

  private void registerListener(ServerSocketChannel bound) {
    if (listener != null) {
      EventLoop.closeChannel(listener);
    }
    listener = bound;
    loop.register(bound, SelectionKey.OP_ACCEPT, listenerKey -> acceptConnection(bound));
  }

  /** Binds a deleted socket file again. It runs on the worker, once a second. */
  private void restoreListener() {
    try {
      if (Files.notExists(paths.getAgentSocket())) {
        ServerSocketChannel bound = SocketFiles.bindSocket(paths.getAgentSocket(), "rw-------");
        loop.execute(() -> registerListener(bound));
      }
    } catch (IOException ignored) {
      // The disk is full, or the launcher has not restored the directory yet.
    }
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, worker).execute(this::restoreListener);
  }

  private void acceptConnection(ServerSocketChannel bound) throws IOException {
    SocketChannel connection = TokenListener.tryAccept(bound);
    if (connection != null && getLink().tryAcceptConnection()) {
      input.clear();
      output.clear();
      key = loop.register(connection, SelectionKey.OP_READ, this::onReady);
    } else if (connection != null) {
      connection.close();
    }
  }

  private void writeRequest(@Nullable SelectionKey connection, AgentRequest request) {
    if (connection != null && connection.isValid()) {
      if (output.remaining() < AgentFrame.FRAME_BYTES) {
        getLink().closeConnection("the agent left frameCount=" + MAX_UNSENT_FRAMES + " unread");
      } else {
        output.put(request.encodeFrame());
        flushOutput(connection);
      }
    }
  }

  private void flushOutput(SelectionKey connection) {
    try {
      ((SocketChannel) connection.channel()).write(output.flip());
      int writeInterest = output.hasRemaining() ? SelectionKey.OP_WRITE : 0;
      output.compact();
      connection.interestOps(SelectionKey.OP_READ | writeInterest).selector().wakeup();
    } catch (IOException e) {
      getLink().closeConnection(e.toString());
    }
  }

  private void onReady(SelectionKey connection) {
    if (connection.isWritable()) {
      flushOutput(connection);
    }
    try {
      if (connection.isValid() && ((SocketChannel) connection.channel()).read(input) < 0) {
        getLink().closeConnection("the agent closed its socket");
      }
    } catch (IOException e) {
      getLink().closeConnection(e.toString());
    }
    byte[] frame = new byte[AgentFrame.FRAME_BYTES];
    for (input.flip(); connection.isValid() && input.remaining() >= frame.length; ) {
      input.get(frame);
      getLink().onFrame(frame);
    }
    input.compact();
  }

  private HostLink getLink() {
    return Objects.requireNonNull(link);
  }
}
