package io.gridcast.monitoring.source;

import io.gridcast.base.Digest;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.tools.AdminDecoder;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Polls the status endpoint of every host in an inventory. A slow host delays no other. */
public final class RemoteHosts implements StatusSource {
  public static final String STATUS_PATH = "/status";

  /** Answers also while the host's wormhole does not. */
  public static final String HISTORY_PATH = "/history";

  private static final int POLL_INTERVAL_MILLIS = 2000;
  private static final int TIMEOUT_MILLIS = 3000;
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final List<HostBundle> hosts = new ArrayList<>();
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Map<URI, InetAddress> lastAddresses = new ConcurrentHashMap<>();
  private final ScheduledExecutorService pollers;
  private long readAtNanos = System.nanoTime();

  /** {@code history} and {@code placements} are the last known ones, however old. */
  private record Sample(
      HostReport report, HostHistory history, PlacementHistory placements, long receivedNanos) {}

  /** {@code details} is null from a host of release 0.4.0. */
  private record Response<T>(T answer, @Nullable HostDetails details) {}

  private RemoteHosts(Inventory inventory) {
    pollers = Executors.newScheduledThreadPool(inventory.hosts().size());
  }

  /**
   * Starts polling. A host that is not in {@code endpoints} is asked at its address and base port.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // pollHost records its failures as samples.
  public static RemoteHosts start(Inventory inventory, Map<String, String> endpoints) {
    Map<HostSpec, URI> uris = new LinkedHashMap<>();
    endpoints.keySet().forEach(inventory::getHost);
    for (HostSpec host : inventory.hosts()) {
      String endpoint = endpoints.get(host.name());
      InetSocketAddress address =
          endpoint == null
              ? InetSocketAddress.createUnresolved(host.address(), host.basePort())
              : ListenAddress.parseAddress(endpoint, host.basePort());
      uris.put(host, ListenAddress.toUri(address, STATUS_PATH));
    }
    RemoteHosts result = new RemoteHosts(inventory);
    uris.forEach(
        (host, uri) -> {
          // Reports need a host's position in the inventory, but none of its files or keys.
          HostBundle bundle =
              new HostBundle(
                  Path.of(""), inventory, host, Digest.ZERO, VerificationKey.NONE, List.of());
          result.hosts.add(bundle);
          result.pollers.scheduleWithFixedDelay(
              () -> result.pollHost(bundle, uri), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        });
    return result;
  }

  /** After a pause of this process the samples are outdated, which says nothing of the hosts. */
  @Override
  public synchronized DeploymentStatus get() {
    if (System.nanoTime() - readAtNanos > MAX_AGE_NANOS / 2) {
      waitForRecentAnswers();
    }
    readAtNanos = System.nanoTime();
    return StatusCollector.mergeReports(hosts.stream().map(this::getReport).toList());
  }

  /** Returns once each host has answered or failed, or when an answer would be out of date. */
  public void waitForRecentAnswers() {
    long startNanos = System.nanoTime();
    while (!hosts.stream().allMatch(host -> findRecentSample(host) != null)
        && System.nanoTime() - startNanos < MAX_AGE_NANOS) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  @Override
  public HostHistory getHistory(HostBundle host) {
    Sample sample = samples.get(host.host().name());
    return sample == null ? HostHistory.EMPTY : sample.history();
  }

  @Override
  public PlacementHistory getPlacementHistory(HostReport host) {
    return getLastPlacements(host.bundle());
  }

  @Override
  public long getReportAgeMillis(HostBundle host) {
    Sample sample = samples.get(host.host().name());
    return sample == null
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sample.receivedNanos());
  }

  @Override
  public void close() {
    pollers.shutdownNow();
  }

  private HostReport getReport(HostBundle host) {
    Sample sample = findRecentSample(host);
    return sample != null
        ? sample.report()
        : createFailedReport(host, getLastPlacements(host), "no recent answer");
  }

  private @Nullable Sample findRecentSample(HostBundle host) {
    Sample sample = samples.get(host.host().name());
    return sample != null && System.nanoTime() - sample.receivedNanos() < MAX_AGE_NANOS
        ? sample
        : null;
  }

  private PlacementHistory getLastPlacements(HostBundle host) {
    Sample sample = samples.get(host.host().name());
    return sample == null ? new PlacementHistory(host.getShards(), List.of()) : sample.placements();
  }

  private static HostReport createFailedReport(
      HostBundle host, PlacementHistory placements, String error) {
    return new HostReport(
        host, null, null, error, List.of(), placements.shards(), HostCounters.EMPTY);
  }

  private void pollHost(HostBundle host, URI uri) {
    Sample sample;
    try {
      sample = fetchSample(host, uri);
    } catch (IOException e) {
      // A second timeout would delay the next poll.
      sample =
          createFailedSample(
              host,
              e instanceof SocketTimeoutException ? null : findHistory(host, uri),
              uri + ": " + e.getMessage());
    }
    samples.put(host.host().name(), sample);
  }

  private Sample fetchSample(HostBundle host, URI uri) throws IOException {
    Response<HostAnswer> response = fetchFromAnyAddress(uri, STATUS_PATH, HostAnswer.class);
    HostAnswer answer = response.answer();
    HostDetails details = response.details();
    WormholeStatus status = answer.status();
    checkOrigin(host, status.host(), details == null ? host.host().cell() : details.cell());
    StatusCollector.checkShards(status, answer.shards());
    return new Sample(
        new HostReport(
            host,
            status.pid(),
            status,
            "",
            status.cell().alarms(),
            answer.shards(),
            answer.counters(),
            details == null ? List.of() : details.waivers()),
        answer.history(),
        details == null ? new PlacementHistory(answer.shards(), List.of()) : details.placements(),
        System.nanoTime());
  }

  private Sample createFailedSample(
      HostBundle host, @Nullable Response<HostHistory> response, String error) {
    HostDetails details = response == null ? null : response.details();
    PlacementHistory placements = details == null ? getLastPlacements(host) : details.placements();
    return new Sample(
        createFailedReport(host, placements, error),
        response == null ? getHistory(host) : response.answer(),
        placements,
        System.nanoTime());
  }

  private @Nullable Response<HostHistory> findHistory(HostBundle host, URI uri) {
    try {
      Response<HostHistory> response = fetchFromAnyAddress(uri, HISTORY_PATH, HostHistory.class);
      HostDetails details = response.details();
      if (details == null) {
        return null;
      }
      checkOrigin(host, details.slot(), details.cell());
      return response;
    } catch (IOException e) {
      return null;
    }
  }

  /** Begins with the address that answered last, so that a silent one delays only one poll. */
  private <T> Response<T> fetchFromAnyAddress(URI uri, String path, Class<T> type)
      throws IOException {
    List<InetAddress> addresses = new ArrayList<>(HostAddresses.listAll(uri.getHost()));
    Collections.rotate(addresses, -Math.max(0, addresses.indexOf(lastAddresses.get(uri))));
    for (int index = 0; ; index++) {
      InetAddress address = addresses.get(index);
      try {
        Response<T> answer =
            fetchResponse(
                ListenAddress.toUri(
                    new InetSocketAddress(address.getHostAddress(), uri.getPort()), path),
                type);
        lastAddresses.put(uri, address);
        return answer;
      } catch (IOException e) {
        if (index == addresses.size() - 1) {
          throw e;
        }
      }
    }
  }

  private static <T> Response<T> fetchResponse(URI uri, Class<T> type) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try {
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("HTTP status=" + connection.getResponseCode());
      }
      DataInputStream input = new DataInputStream(connection.getInputStream());
      T answer = AdminDecoder.readMessage(input, type);
      try {
        return new Response<>(answer, AdminDecoder.readMessage(input, HostDetails.class));
      } catch (EOFException e) {
        return new Response<>(answer, null);
      }
    } finally {
      connection.disconnect();
    }
  }

  /** The groups identify no host, since the inventory lacks those that were added. */
  private static void checkOrigin(HostBundle host, int slot, int cell) throws IOException {
    if (slot != host.getSlot() || cell != host.host().cell()) {
      throw new IOException(
          "the answer's slot=%s and cell=%s %s%s"
              .formatted(slot, cell, HostReport.WRONG_ORIGIN_ERROR, host.host().name()));
    }
  }
}
