package io.gridcast.monitoring.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves a fixed set of paths to GET requests. No part of a request reaches a resource. */
public final class ReadOnlyServer implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";
  private static final Pattern IP_LITERAL =
      Pattern.compile("[0-9]{1,3}(\\.[0-9]{1,3}){3}|\\[[0-9a-f:.]+]");

  static {
    // The JDK's server has no timeout or connection limit by default, and no API to set them.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "5");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "15");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "128");
  }

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Set<String> allowedHosts = new HashSet<>();
  private final Map<String, Resource> resources;

  /** Produces a response body. */
  public interface BodySource {
    byte[] createBody() throws IOException;
  }

  /** The response to one path. */
  public record Resource(String contentType, BodySource source) {}

  private ReadOnlyServer(Map<String, Resource> resources) {
    this.resources = Map.copyOf(resources);
  }

  /**
   * Starts a server on every local address of the host in {@code address}.
   *
   * @param hostNames names that a Host header may hold, besides IP addresses, {@code localhost} and
   *     the name in {@code address}
   */
  public static ReadOnlyServer start(
      InetSocketAddress address, List<String> hostNames, Map<String, Resource> resources)
      throws IOException {
    return start(address, ListenAddress.listLocalAddresses(address), hostNames, resources);
  }

  static ReadOnlyServer start(
      InetSocketAddress address,
      List<InetAddress> localAddresses,
      List<String> hostNames,
      Map<String, Resource> resources)
      throws IOException {
    String description =
        "cannot listen on address=" + address.getHostString() + ":" + address.getPort();
    if (localAddresses.isEmpty()) {
      throw new UnknownHostException(description + ": unknown host");
    }
    ReadOnlyServer result = new ReadOnlyServer(resources);
    result.allowedHosts.add("localhost");
    result.allowedHosts.add(address.getHostString().toLowerCase(Locale.ROOT));
    hostNames.forEach(name -> result.allowedHosts.add(name.toLowerCase(Locale.ROOT)));
    try {
      int port = address.getPort();
      for (InetAddress localAddress : localAddresses) {
        HttpServer server = HttpServer.create(new InetSocketAddress(localAddress, port), 0);
        result.servers.add(server);
        server.setExecutor(result.executor);
        server.createContext("/", result::handleExchange);
        server.start();
        port = server.getAddress().getPort();
      }
    } catch (BindException e) {
      result.close();
      throw new IOException(description + ": " + e.getMessage(), e);
    }
    return result;
  }

  public InetSocketAddress getAddress() {
    return servers.get(0).getAddress();
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
    executor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Resource resource = resources.get(String.valueOf(exchange.getRequestURI().getRawPath()));
      if (!isAllowedHost(exchange.getRequestHeaders().get("Host"))) {
        sendError(exchange, 421, "the Host header names another server; see --allow-host");
      } else if (!exchange.getRequestMethod().equals("GET")) {
        exchange.getResponseHeaders().set("Allow", "GET");
        sendError(exchange, 405, "only GET is allowed");
      } else if (resource == null) {
        sendError(exchange, 404, "expected one of paths=" + new TreeSet<>(resources.keySet()));
      } else {
        sendResource(exchange, resource);
      }
    }
  }

  /** Stops DNS rebinding, which needs a name that another site controls. */
  private boolean isAllowedHost(@Nullable List<String> values) {
    if (values == null || values.size() != 1) {
      return false;
    }
    String host = values.get(0).toLowerCase(Locale.ROOT).replaceFirst(":[0-9]{1,5}$", "");
    return allowedHosts.contains(host) || IP_LITERAL.matcher(host).matches();
  }

  private static void sendResource(HttpExchange exchange, Resource resource) throws IOException {
    byte[] body;
    try {
      body = resource.source().createBody();
    } catch (IOException e) {
      sendError(exchange, 503, String.valueOf(e.getMessage()));
      return;
    }
    sendResponse(exchange, 200, resource.contentType(), body);
  }

  private static void sendError(HttpExchange exchange, int code, String message)
      throws IOException {
    sendResponse(
        exchange,
        code,
        "text/plain; charset=utf-8",
        (message + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int code, String contentType, byte[] body)
      throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", contentType);
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Cache-Control", "no-store");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(code, -1);
    } else {
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
