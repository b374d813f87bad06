package io.gridcast.monitoring.http;

import io.gridcast.monitoring.http.ReadOnlyServer.Resource;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The process behind {@code SandboxedServer}, which describes the protocol of its pipes. */
public final class ServerMain {
  private record Reply(boolean succeeded, byte[] body) {}

  private final DataInputStream input = new DataInputStream(System.in);
  private final DataOutputStream output = new DataOutputStream(System.out);
  private final Map<Integer, CompletableFuture<Reply>> pendingReplies = new ConcurrentHashMap<>();
  private int resourceCount;

  private ServerMain() {}

  public static void main(String[] arguments) {
    try {
      new ServerMain().serveEndpoints();
    } catch (IOException | RuntimeException e) {
      System.err.println(e);
      System.exit(1);
    }
  }

  private void serveEndpoints() throws IOException {
    synchronized (output) { // No request may precede the results.
      for (int count = input.readInt(); count > 0; count--) {
        output.writeUTF(startEndpoint());
      }
      output.flush();
    }
    while (true) {
      int resourceIndex = input.readInt();
      Reply reply = new Reply(input.readBoolean(), input.readNBytes(input.readInt()));
      Objects.requireNonNull(pendingReplies.remove(resourceIndex)).complete(reply);
    }
  }

  /** Returns the error, or an empty string. */
  private String startEndpoint() throws IOException {
    InetSocketAddress address =
        InetSocketAddress.createUnresolved(input.readUTF(), input.readInt());
    List<InetAddress> localAddresses = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      localAddresses.add(InetAddress.getByName(input.readUTF()));
    }
    List<String> hostNames = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      hostNames.add(input.readUTF());
    }
    Map<String, Resource> resources = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      int resourceIndex = resourceCount++;
      resources.put(input.readUTF(), new Resource(input.readUTF(), () -> fetchBody(resourceIndex)));
    }
    try {
      ReadOnlyServer.start(address, localAddresses, hostNames, resources);
      return "";
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Concurrent requests for one resource share a reply. */
  private byte[] fetchBody(int resourceIndex) throws IOException {
    CompletableFuture<Reply> created = new CompletableFuture<>();
    CompletableFuture<Reply> existing = pendingReplies.putIfAbsent(resourceIndex, created);
    if (existing == null) {
      synchronized (output) {
        output.writeInt(resourceIndex);
        output.flush();
      }
    }
    Reply reply = Objects.requireNonNullElse(existing, created).join();
    if (!reply.succeeded()) {
      throw new IOException(new String(reply.body(), StandardCharsets.UTF_8));
    }
    return reply.body();
  }
}
