package io.gridcast.bench;

import io.gridcast.bench.GeneratorEndpoint.Rankings;
import io.gridcast.bench.GeneratorEndpoint.Status;
import io.gridcast.bench.host.LoadStatus;
import io.gridcast.bench.result.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Reads the generators' endpoints on behalf of one host. Thread-safe. */
final class RemoteLoadStatus implements LoadStatus {
  private static final int TIMEOUT_MILLIS = 2000;

  /** How long a generator may be unreachable before the host gives up on it. */
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(30);

  private final RunPlan plan;
  private final RunClock clock;
  private final Map<List<Integer>, Rankings> rankings = new ConcurrentHashMap<>();
  private final Map<Integer, Long> finishedMicros = new HashMap<>();
  private final Map<Integer, Long> lastContactMicros = new HashMap<>();

  RemoteLoadStatus(RunPlan plan, RunClock clock) {
    this.plan = plan;
    this.clock = clock;
  }

  @Override
  public List<Integer> getRanking(int choiceOwner, int group) {
    int generator = plan.findGenerator(group);
    Rankings answer =
        rankings.computeIfAbsent(
            List.of(choiceOwner, generator), unused -> fetchRankings(generator, choiceOwner));
    return Objects.requireNonNull(answer.slots().get(group));
  }

  @Override
  public synchronized boolean isFinished() {
    for (int generator = 0; generator < plan.generators().size(); generator++) {
      if (!finishedMicros.containsKey(generator)) {
        pollStatus(generator);
      }
    }
    return finishedMicros.size() == plan.generators().size();
  }

  /** Returns when the last generator finished. */
  synchronized long getFinishedMicros() {
    return Collections.max(finishedMicros.values());
  }

  private void pollStatus(int generator) {
    long nowMicros = clock.getMicros();
    try {
      Long timeMicros =
          fetchJson(generator, GeneratorEndpoint.STATUS_PATH, Status.class).finishedMicros();
      lastContactMicros.put(generator, nowMicros);
      if (timeMicros != null) {
        finishedMicros.put(generator, timeMicros);
      }
    } catch (IOException unreachable) {
      long silentMicros =
          nowMicros - lastContactMicros.computeIfAbsent(generator, unused -> nowMicros);
      if (silentMicros > UNREACHABLE_TIMEOUT.toMillis() * 1000) {
        finishedMicros.put(
            generator, nowMicros); // The merge reports it if its results are missing.
      }
    }
  }

  private Rankings fetchRankings(int generator, int choiceOwner) {
    long deadlineMicros = clock.getMicros() + UNREACHABLE_TIMEOUT.toMillis() * 1000;
    while (true) {
      try {
        return fetchJson(
            generator, GeneratorEndpoint.RANKINGS_PATH + choiceOwner + "/", Rankings.class);
      } catch (IOException e) {
        if (clock.getMicros() > deadlineMicros) {
          throw new BenchException(
              "generator " + generator + " is unreachable: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  private <T> T fetchJson(int generator, String path, Class<T> type) throws IOException {
    InetSocketAddress address = plan.resolveGenerator(generator);
    try {
      URLConnection connection =
          new URI("http", null, address.getHostString(), address.getPort(), path, null, null)
              .toURL()
              .openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return Json.MAPPER.readValue(input, type);
      }
    } catch (URISyntaxException e) {
      throw new BenchException("generator address=" + address + " is invalid", e);
    }
  }
}
