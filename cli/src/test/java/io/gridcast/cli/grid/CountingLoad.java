package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Keeps updating points of 4 substations. Each value counts its point's updates. */
final class CountingLoad {
  static final int SUBSTATION_COUNT = 4;

  /** A group has 2 substations, and so 3 pages. */
  static final int POINT_COUNT = 1200;

  private static final int HOT_POINT_STEP = 100;

  private final List<GridClient> writers = new ArrayList<>();
  private final int[][] updateCounts = new int[SUBSTATION_COUNT][POINT_COUNT];
  private CompletableFuture<Void> writes = CompletableFuture.completedFuture(null);
  private volatile boolean isWriting;

  CountingLoad(ClientRuntime runtime, Deployment deployment) throws IOException {
    for (int substation = 0; substation < SUBSTATION_COUNT; substation++) {
      ClientBundle bundle = deployment.getClientBundle(ClientId.ofSubstation(substation));
      writers.add(
          new GridClient(
              runtime.connect(bundle, bundle.groups().get(0).getGroup()), FleetIT.OPTIONS));
    }
    updatePoints(1);
  }

  void startWriting() {
    isWriting = true;
    writes =
        CompletableFuture.runAsync(
            () -> {
              while (isWriting) {
                updatePoints(HOT_POINT_STEP);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
              }
            });
  }

  void stopWriting() {
    isWriting = false;
    writes.join();
  }

  /**
   * Returns whether {@code lines} end with the last values. Each must follow its point's previous
   * one.
   */
  boolean checkLines(List<String> lines, PointFilter filter) throws IOException {
    int[][] values = new int[SUBSTATION_COUNT][POINT_COUNT];
    ObjectMapper mapper = new ObjectMapper();
    for (String text : lines) {
      JsonNode line = mapper.readTree(text);
      String type = line.get("type").asText();
      assertThat(type).as(text).isNotIn("gap", "history_change", "failure");
      if (type.equals("point") || type.equals("update")) {
        int substation = line.get("substation").asInt();
        int point = line.get("point").asInt();
        int previous = values[substation][point];
        values[substation][point] = line.get("value").asInt();
        assertThat(line.get("group").asInt())
            .isEqualTo(writers.get(substation).getGroupClient().getGroup());
        assertThat(filter.acceptsPoint(substation, PointId.ofNumber(point))).as(text).isTrue();
        assertThat(previous)
            .as(text)
            .isEqualTo(type.equals("point") ? 0 : values[substation][point] - 1);
      }
    }
    return IntStream.range(0, SUBSTATION_COUNT)
        .allMatch(
            substation ->
                IntStream.range(0, POINT_COUNT)
                    .filter(point -> filter.acceptsPoint(substation, PointId.ofNumber(point)))
                    .allMatch(
                        point -> values[substation][point] == updateCounts[substation][point]));
  }

  private void updatePoints(int step) {
    List<CompletableFuture<?>> receipts = new ArrayList<>();
    for (int point = 0; point < POINT_COUNT; point += step) {
      for (int substation = 0; substation < SUBSTATION_COUNT; substation++) {
        receipts.add(
            writers
                .get(substation)
                .publishPoint(PointId.ofNumber(point), ++updateCounts[substation][point]));
      }
    }
    receipts.forEach(CompletableFuture::join);
  }
}
