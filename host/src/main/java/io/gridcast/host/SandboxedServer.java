package io.gridcast.host;

import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.http.ReadOnlyServer.BodySource;
import io.gridcast.monitoring.http.ReadOnlyServer.Resource;
import io.gridcast.monitoring.http.ServerMain;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves HTTP from a process in the replica sandbox, which is restarted if it exits, so that this
 * process parses no byte from the network.
 *
 * <p>The child reads the endpoints, and answers with one error text for each. From then on it
 * writes only the index of a resource, and reads the index, a success flag and the body.
 */
public final class SandboxedServer implements AutoCloseable {
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_ERROR_BYTES = 1024;
  private static final List<String> JVM_FLAGS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-Xms8m",
          "-Xmx256m",
          // The standard output carries the protocol.
          "-Xlog:disable",
          "-XX:+DisplayVMOutputToStderr");

  /** The parameters of {@link ReadOnlyServer#start}, and what receives the cause of its failure. */
  public record Endpoint(
      InetSocketAddress address,
      List<String> hostNames,
      Map<String, Resource> resources,
      Consumer<String> onFailure) {}

  private final Sandbox sandbox;
  private final Path classPath;
  private final List<Endpoint> endpoints;
  private final Consumer<String> log;
  private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
  private @Nullable Process process;
  private volatile boolean closed;

  private SandboxedServer(
      Sandbox sandbox, Path classPath, List<Endpoint> endpoints, Consumer<String> log) {
    this.sandbox = sandbox;
    this.classPath = classPath;
    this.endpoints = List.copyOf(endpoints);
    this.log = log;
  }

  /** Returns once each endpoint listens or has failed. It replaces {@code directory}. */
  public static SandboxedServer start(
      IsolationSpec spec, Path directory, List<Endpoint> endpoints, Consumer<String> log)
      throws IOException {
    FileTrees.deleteTree(directory);
    SandboxedServer server =
        new SandboxedServer(
            Sandbox.open(spec, directory), directory.resolve("classes"), endpoints, log);
    // The installation may be readable by root alone.
    FileTrees.copyTree(Jars.locateClass(ServerMain.class.getName()), server.classPath);
    FileTrees.makeReadable(server.classPath);
    createThread(server::superviseProcess).start();
    server.firstAttempt.join();
    return server;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (process != null) {
      Sandbox.killProcess(process);
    }
    sandbox.close();
  }

  private void superviseProcess() {
    while (!closed) {
      String cause;
      try {
        cause = serveProcess(startProcess());
      } catch (IOException e) {
        cause = e.toString();
      }
      if (!closed) {
        log.accept("warning: restarting the HTTP server, which stopped: " + sanitizeText(cause));
      }
      firstAttempt.complete(null);
      LockSupport.parkNanos(RESTART_DELAY_NANOS);
    }
  }

  private synchronized Process startProcess() throws IOException {
    if (closed) {
      throw new IOException("the server is closed");
    }
    List<String> command = new ArrayList<>(List.of(Sandbox.JAVA_PROGRAM));
    command.addAll(JVM_FLAGS);
    command.addAll(List.of("-cp", classPath.toString(), ServerMain.class.getName()));
    process = sandbox.startServerProcess(List.of(classPath), command);
    return process;
  }

  /** Returns the cause once the child has exited or violated the protocol. */
  private String serveProcess(Process child) throws IOException {
    try (DataInputStream input = new DataInputStream(child.getInputStream())) {
      List<Runnable> handlers = sendEndpoints(new DataOutputStream(child.getOutputStream()));
      for (Endpoint endpoint : endpoints) {
        String error = input.readUTF();
        if (!error.isEmpty()) {
          endpoint.onFailure().accept(sanitizeText(error));
        }
      }
      firstAttempt.complete(null);
      while (true) {
        int resourceIndex = input.readInt();
        if (resourceIndex < 0 || resourceIndex >= handlers.size()) {
          throw new IOException("resourceIndex=" + resourceIndex + " is out of range");
        }
        handlers.get(resourceIndex).run();
      }
    } catch (IOException e) {
      Sandbox.killProcess(child);
      try (InputStream errors = child.getErrorStream()) {
        return e + " " + new String(errors.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8);
      }
    }
  }

  /** Returns the request handlers, by resource index. */
  private List<Runnable> sendEndpoints(DataOutputStream output) throws IOException {
    List<Runnable> handlers = new ArrayList<>();
    output.writeInt(endpoints.size());
    for (Endpoint endpoint : endpoints) {
      output.writeUTF(endpoint.address().getHostString());
      output.writeInt(endpoint.address().getPort());
      // The firewall denies the sandbox's users DNS queries.
      List<InetAddress> localAddresses = ListenAddress.listLocalAddresses(endpoint.address());
      output.writeInt(localAddresses.size());
      for (InetAddress address : localAddresses) {
        output.writeUTF(address.getHostAddress());
      }
      output.writeInt(endpoint.hostNames().size());
      for (String name : endpoint.hostNames()) {
        output.writeUTF(name);
      }
      output.writeInt(endpoint.resources().size());
      for (Map.Entry<String, Resource> resource : endpoint.resources().entrySet()) {
        output.writeUTF(resource.getKey());
        output.writeUTF(resource.getValue().contentType());
        handlers.add(createHandler(handlers.size(), resource.getValue().source(), output));
      }
    }
    output.flush();
    return handlers;
  }

  /** A slow resource delays no other. A correct child has one request pending for each. */
  private static Runnable createHandler(
      int resourceIndex, BodySource source, DataOutputStream output) {
    Executor executor =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(1),
            SandboxedServer::createThread,
            new ThreadPoolExecutor.DiscardPolicy());
    return () -> executor.execute(() -> sendReply(resourceIndex, source, output));
  }

  private static void sendReply(int resourceIndex, BodySource source, DataOutputStream output) {
    boolean succeeded = true;
    byte[] body;
    try {
      body = source.createBody();
    } catch (IOException | RuntimeException e) {
      succeeded = false;
      body = String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8);
    }
    synchronized (output) {
      try {
        output.writeInt(resourceIndex);
        output.writeBoolean(succeeded);
        output.writeInt(body.length);
        output.write(body);
        output.flush();
      } catch (IOException ignored) {
        // The child has exited, which the thread that reads its requests reports.
      }
    }
  }

  private static String sanitizeText(String text) {
    return text.replaceAll("[^ -~]+", " ").strip();
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "gridcast-monitor");
    thread.setDaemon(true);
    return thread;
  }
}
