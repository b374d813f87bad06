package io.gridcast.bench.network;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.client.GroupClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Cuts some of a generator's substations off, by dropping the packets of their marked sockets. */
public final class ClientPartitions {
  /** DSCP values that end in binary 11 are for local use (RFC 2474). */
  private static final int MAX_CLASS_COUNT = 16;

  /** The filter learns each connection from its outgoing packets, which heartbeats ensure. */
  private static final double LEARNING_SECONDS = 5;

  private final Map<Fault, Set<Integer>> substationsByFault = new LinkedHashMap<>();

  /** The substations that the same faults strike form a class. */
  private final List<List<Fault>> classes = new ArrayList<>();

  public ClientPartitions(Workload workload) {
    workload
        .listFaults(FaultKind.PARTITION_CLIENTS)
        .forEach(
            fault -> substationsByFault.put(fault, workload.selectPartitionedSubstations(fault)));
    IntStream.range(0, workload.topology().substationCount())
        .mapToObj(this::listFaults)
        .filter(faults -> !faults.isEmpty())
        .distinct()
        .forEach(classes::add);
    if (classes.size() > MAX_CLASS_COUNT) {
      throw new BenchException(
          "partition_clients has over " + MAX_CLASS_COUNT + " distinct values of fraction");
    }
  }

  /** Returns the client's class, or -1 if no fault strikes it. */
  public int findClass(ClientId client) {
    return client.role() == Role.SUBSTATION ? classes.indexOf(listFaults(client.index())) : -1;
  }

  /** {@code starter} must use a runtime that serves only clients of {@code classIndex}. */
  public GroupClient startClient(int classIndex, Supplier<GroupClient> starter) {
    return MarkingSelectorProvider.startMarked(getDscp(classIndex), starter);
  }

  public HostRecord.Strike runFault(Fault fault, String target, RunClock clock)
      throws IOException, InterruptedException {
    String marked =
        "meta l4proto tcp ip dscp "
            + FilterTable.formatSet(
                IntStream.range(0, classes.size())
                    .filter(index -> classes.get(index).contains(fault))
                    .mapToObj(ClientPartitions::getDscp)
                    .toList());
    try (FilterTable filter = new FilterTable()) {
      clock.sleepUntil(RunClock.toMicros(fault.startSeconds() - LEARNING_SECONDS));
      filter.addDefinitions(
          "set connections { type inet_service . ipv4_addr . inet_service; flags dynamic; size 1000000; }; "
              + FilterTable.formatChain(
                  "postrouting",
                  marked + " add @connections { tcp sport . ip daddr . tcp dport }"));
      clock.sleepUntil(RunClock.toMicros(fault.startSeconds()));
      long startMicros = clock.getMicros();
      // A sender notices a drop in the output hook, so on one machine the packet is lost on
      // arrival.
      filter.addDefinitions(
          FilterTable.formatChain(
                  "input",
                  marked + " ip saddr 127.0.0.0/8 counter drop",
                  "tcp dport . ip saddr . tcp sport @connections counter drop")
              + FilterTable.formatChain(
                  "output", marked + " ip daddr != 127.0.0.0/8 counter drop"));
      long droppedCount = filter.countPacketsUntil(clock, RunClock.toMicros(fault.endSeconds()));
      return new HostRecord.Strike(
          fault.index(),
          target,
          List.of(),
          startMicros,
          clock.getMicros(),
          droppedCount,
          0,
          0,
          "dropped " + droppedCount + " packets");
    }
  }

  private static int getDscp(int classIndex) {
    return 4 * classIndex + 3;
  }

  private List<Fault> listFaults(int substation) {
    return substationsByFault.entrySet().stream()
        .filter(entry -> entry.getValue().contains(substation))
        .map(Map.Entry::getKey)
        .toList();
  }
}
