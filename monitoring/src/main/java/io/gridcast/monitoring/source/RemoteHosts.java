package io.gridcast.monitoring.source;

import io.gridcast.base.Digest;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.tools.AdminDecoder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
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

/** Polls the status endpoint of every host in an inventory. A slow host delays no other. */
public final class RemoteHosts implements StatusSource {
  public static final String STATUS_PATH = "/status";

  private static final int POLL_INTERVAL_MILLIS = 2000;
  private static final int TIMEOUT_MILLIS = 3000;
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final List<HostBundle> hosts = new ArrayList<>();
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Map<URI, InetAddress> lastAddresses = new ConcurrentHashMap<>();
  private final ScheduledExecutorService pollers;

  private record Sample(HostReport report, HostHistory history, long receivedNanos) {}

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

  @Override
  public DeploymentStatus get() {
    return StatusCollector.mergeReports(hosts.stream().map(this::getReport).toList());
  }

  /** Returns once each host has answered or failed, or when an answer would be out of date. */
  public void waitForFirstAnswers() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (samples.size() < hosts.size() && System.nanoTime() - startNanos < MAX_AGE_NANOS) {
      Thread.sleep(10);
    }
  }

  @Override
  public HostHistory getHistory(HostBundle host) {
    Sample sample = samples.get(host.host().name());
    return sample == null ? HostHistory.EMPTY : sample.history();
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
    Sample sample = samples.get(host.host().name());
    return sample != null && System.nanoTime() - sample.receivedNanos() < MAX_AGE_NANOS
        ? sample.report()
        : new HostReport(host, null, null, "no recent answer");
  }

  private void pollHost(HostBundle host, URI uri) {
    HostHistory history = HostHistory.EMPTY;
    HostReport report;
    try {
      HostAnswer answer = fetchStatusFromAnyAddress(uri);
      checkAnswer(host, answer);
      history = answer.history();
      WormholeStatus status = answer.status();
      report =
          new HostReport(
              host,
              status.pid(),
              status,
              "",
              status.cell().alarms(),
              answer.shards(),
              answer.counters());
    } catch (IOException e) {
      report = new HostReport(host, null, null, uri + ": " + e.getMessage());
    }
    samples.put(host.host().name(), new Sample(report, history, System.nanoTime()));
  }

  /** Begins with the address that answered last, so that a silent one delays only one poll. */
  private HostAnswer fetchStatusFromAnyAddress(URI uri) throws IOException {
    List<InetAddress> addresses = new ArrayList<>(HostAddresses.listAll(uri.getHost()));
    Collections.rotate(addresses, -Math.max(0, addresses.indexOf(lastAddresses.get(uri))));
    for (int index = 0; ; index++) {
      InetAddress address = addresses.get(index);
      try {
        HostAnswer answer =
            fetchStatus(
                ListenAddress.toUri(
                    new InetSocketAddress(address.getHostAddress(), uri.getPort()), STATUS_PATH));
        lastAddresses.put(uri, address);
        return answer;
      } catch (IOException e) {
        if (index == addresses.size() - 1) {
          throw e;
        }
      }
    }
  }

  private static HostAnswer fetchStatus(URI uri) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try {
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("HTTP status=" + connection.getResponseCode());
      }
      return AdminDecoder.readMessage(
          new DataInputStream(connection.getInputStream()), HostAnswer.class);
    } finally {
      connection.disconnect();
    }
  }

  /** Rejects the answer of another host, and one that the merge could not index. */
  private static void checkAnswer(HostBundle host, HostAnswer answer) throws IOException {
    List<Integer> groups =
        answer.shards().stream().flatMap(shard -> shard.groups().stream()).sorted().toList();
    if (answer.status().host() != host.getSlot() || !groups.equals(host.getGroups())) {
      throw new IOException(
          "the answer's slot or groups are not those of host=" + host.host().name());
    }
    StatusCollector.checkShards(answer.status(), answer.shards());
  }
}
