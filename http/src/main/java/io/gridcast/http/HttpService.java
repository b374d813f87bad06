package io.gridcast.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Offers a {@link FleetClient} as JSON over HTTP. */
public final class HttpService implements AutoCloseable {
  /** Holds the cursor of 1,000 groups, each in a snapshot at a point with the longest name. */
  private static final int MAX_HEADER_BYTES = 256 * 1024;

  private static final int MAX_CONNECTIONS = 1024;

  /**
   * Each connection can have a thread, so no command ages in a queue before its lifetime starts.
   */
  private static final int MAX_THREADS = MAX_CONNECTIONS + 64;

  private static final int MIN_CONNECTIONS = 32;

  /** For selectors, name lookups, and the connections that ask for placements. */
  private static final int SPARE_DESCRIPTORS = 128;

  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  private final Server server = new Server(new QueuedThreadPool(MAX_THREADS));
  private final ServerConnector connector;

  /** Starts to listen, and to connect to all groups. The caller still owns {@code fleet}. */
  public HttpService(FleetClient fleet, InetSocketAddress address, BearerToken token)
      throws IOException {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setSendServerVersion(false);
    // Otherwise a connection's cached header would match a token that differs in case.
    configuration.setHeaderCacheCaseSensitive(true);
    // A point's name may hold these. The router splits the encoded path, and no path names a file.
    configuration.setUriCompliance(
        UriCompliance.DEFAULT.with(
            "POINT_NAMES",
            UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
            UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
            UriCompliance.Violation.AMBIGUOUS_PATH_SEGMENT,
            UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
    connector = new ServerConnector(server, 1, 1, new HttpConnectionFactory(configuration));
    connector.setHost(address.getHostString());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    connector.setAcceptQueueSize(MAX_CONNECTIONS);
    server.addConnector(connector);
    int maxConnectionCount = computeMaxConnectionCount(fleet.listGroups().size());
    server.addBean(new NetworkConnectionLimit(maxConnectionCount, server));
    AnonymousConnections anonymous = new AnonymousConnections(maxConnectionCount);
    connector.addEventListener(anonymous);
    server.setHandler(new Router(token, anonymous, listRoutes(fleet)));
    server.setErrorHandler(Router::handleError);
    try {
      server.start();
    } catch (Exception e) {
      close();
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e),
          e);
    }
    anonymous.closeOverdueConnections(connector.getScheduler());
    fleet.listGroups().forEach(fleet::getGridClient);
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IOException("cannot stop the HTTP server", e);
    }
  }

  static List<Route> listRoutes(FleetClient fleet) {
    GroupCalls calls = new GroupCalls(fleet);
    List<Route> routes = new ArrayList<>(new MessageRoutes(fleet, calls).listRoutes());
    routes.addAll(new CommandRoutes(calls).listRoutes());
    routes.addAll(new ControlRoutes(calls).listRoutes());
    routes.add(new AcknowledgementRoute(fleet, calls).getRoute());
    routes.addAll(new ListRoutes(fleet, calls).listRoutes());
    routes.add(new EventStreams(fleet).getRoute());
    routes.add(new Route("GET", "/v1/openapi.json", HttpService::sendDescription));
    return routes;
  }

  /**
   * The limit must be reached before the descriptors run out, since only then are anonymous
   * connections closed. The links to the replicas keep theirs.
   */
  private static int computeMaxConnectionCount(int groupCount) {
    if (!(ManagementFactory.getOperatingSystemMXBean()
        instanceof UnixOperatingSystemMXBean system)) {
      return MAX_CONNECTIONS;
    }
    long freeCount =
        system.getMaxFileDescriptorCount()
            - system.getOpenFileDescriptorCount()
            - (long) groupCount * Thresholds.SLOT_COUNT
            - SPARE_DESCRIPTORS;
    return (int) Math.max(MIN_CONNECTIONS, Math.min(MAX_CONNECTIONS, freeCount));
  }

  private static void sendDescription(Exchange exchange) throws IOException {
    try (InputStream description = HttpService.class.getResourceAsStream("openapi.json");
        OutputStream body = exchange.openBody(HttpStatus.OK_200, Exchange.JSON_TYPE)) {
      description.transferTo(body);
    }
  }
}
