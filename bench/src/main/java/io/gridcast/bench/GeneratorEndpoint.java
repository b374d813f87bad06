package io.gridcast.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridcast.bench.load.LoadGenerator;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.Workload;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A generator's read-only HTTP endpoint. Hosts ask it two things that only clients know: how they
 * rank the slots, and when they finished. It carries no command in either direction.
 */
final class GeneratorEndpoint implements AutoCloseable {
  static final String STATUS_PATH = "/status";
  static final String RANKINGS_PATH = "/rankings/";

  private final HttpServer server;
  private volatile @Nullable Long finishedMicros;

  /** When the generator stopped using its groups, on the run's clock; null until then. */
  record Status(@Nullable Long finishedMicros) {}

  /** By group, the slots with the first-ranked first. */
  record Rankings(Map<Integer, List<Integer>> slots) {}

  GeneratorEndpoint(InetSocketAddress address, Workload workload, LoadGenerator generator)
      throws IOException {
    try {
      server = HttpServer.create(address, 1024);
    } catch (IOException e) {
      throw new IOException("the generator cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.createContext(STATUS_PATH, exchange -> sendJson(exchange, new Status(finishedMicros)));
    for (Fault fault : workload.faults()) {
      server.createContext(
          RANKINGS_PATH + fault.index() + "/",
          exchange -> {
            Map<Integer, List<Integer>> slots = new TreeMap<>();
            generator
                .getGroups()
                .forEach(group -> slots.put(group, generator.getRanking(fault.index(), group)));
            sendJson(exchange, new Rankings(slots));
          });
    }
    server.start();
  }

  void markFinished(long timeMicros) {
    finishedMicros = timeMicros;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void sendJson(HttpExchange exchange, Object value) throws IOException {
    try (exchange) {
      byte[] body = Json.MAPPER.writeValueAsBytes(value);
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
