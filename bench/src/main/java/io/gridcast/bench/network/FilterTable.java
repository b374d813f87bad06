package io.gridcast.bench.network;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.Programs;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A table of nftables rules that drop packets silently, as a broken link does. It belongs to an
 * {@code nft} process that reads from this one, so the kernel removes it however the benchmark
 * ends.
 */
public final class FilterTable implements AutoCloseable {
  private static final Pattern PACKET_COUNT = Pattern.compile("packets (\\d+)");

  /** Counting starts a process, which must not prolong the fault. */
  private static final long COUNT_LEAD_MICROS = 200_000;

  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  private final String name =
      "gridcast_bench_" + ProcessHandle.current().pid() + "_" + TABLE_COUNT.incrementAndGet();
  private final Process owner;

  /** Starts the owning process, so that {@link #addDefinitions} later acts at once. */
  public FilterTable() throws IOException {

    owner =
        new ProcessBuilder("nft", "--interactive")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  /** Adds chains and sets, in nftables' syntax on one line, and waits until the table exists. */
  public void addDefinitions(String definitions) throws IOException, InterruptedException {
    owner
        .getOutputStream()
        .write(
            ("table ip " + name + " { flags owner; " + definitions + " }\n")
                .getBytes(StandardCharsets.UTF_8));
    owner.getOutputStream().flush();
    for (int attempt = 0;
        Programs.runProgram("nft", "list", "tables").lines().noneMatch(line -> line.endsWith(name));
        attempt++) {
      if (attempt == 100) {
        throw new BenchException("nft did not create table=" + name);
      }
      Thread.sleep(50);
    }
  }

  /** Returns, at {@code endMicros}, the sum of the rules' counters shortly before. */
  public long countPacketsUntil(RunClock clock, long endMicros)
      throws IOException, InterruptedException {
    clock.sleepUntil(endMicros - Math.min(COUNT_LEAD_MICROS, (endMicros - clock.getMicros()) / 4));
    long packetCount =
        PACKET_COUNT
            .matcher(Programs.runProgram("nft", "list", "table", "ip", name))
            .results()
            .mapToLong(match -> Long.parseLong(match.group(1)))
            .sum();
    clock.sleepUntil(endMicros);
    return packetCount;
  }

  /** Refuses a run at its start if a later fault will need a table that it cannot have. */
  public static void checkEnvironment(Workload workload) throws IOException {
    for (FaultKind kind : List.of(FaultKind.PARTITION_SITE, FaultKind.PARTITION_CLIENTS)) {
      if (workload.hasFault(kind::equals)) {
        Programs.checkEnvironment("kind = \"" + kind.getKey() + "\"", "nft");
      }
    }
  }

  /** Formats {@code values} as an nftables set. */
  static String formatSet(Collection<?> values) {
    return values.stream()
        .map(Object::toString)
        .distinct()
        .collect(Collectors.joining(", ", "{ ", " }"));
  }

  static String formatChain(String hook, String... rules) {
    return "chain on_"
        + hook
        + " { type filter hook "
        + hook
        + " priority 0; "
        + String.join("; ", rules)
        + "; }; ";
  }

  @Override
  public void close() {
    owner.destroyForcibly().onExit().join();
  }
}
