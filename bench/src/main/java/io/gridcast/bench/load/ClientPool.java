package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.network.ClientPartitions;
import io.gridcast.bench.workload.Topology;
import io.gridcast.bench.workload.Workload;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/** The clients of one generator, on runtimes that keep unrelated machines' work apart. */
final class ClientPool implements AutoCloseable {
  private static final double RATE_PER_IO_THREAD = 600;

  /** A runtime paces its redials together, whereas real substations each have their own. */
  private static final int MAX_PARTITIONED_RUNTIMES = 256;

  private final List<ClientRuntime> runtimes = new ArrayList<>();
  private final Map<Integer, Map<ClientId, GroupClient>> clientsByGroup = new HashMap<>();
  private final Map<Integer, Deque<ClientRuntime>> runtimesByClass = new HashMap<>();
  private final ClientPartitions partitions;

  /** Creates the clients of {@code groups}, which connect in the background. */
  ClientPool(Workload workload, Deployment deployment, List<Integer> groups, double ratePerSecond)
      throws IOException {
    Topology topology = workload.topology();
    partitions = new ClientPartitions(workload);

    int coreCount = Runtime.getRuntime().availableProcessors();
    int maxThreadCount = Math.max(1, Math.min(12, coreCount / 2));
    ClientRuntime shared =
        startRuntime(
            Math.min(
                maxThreadCount, Math.max(4, (int) Math.ceil(ratePerSecond / RATE_PER_IO_THREAD))),
            Runnable::run);
    // On the same threads, the followers' copies of an avalanche would delay every command.
    ClientRuntime following =
        topology.followerCount() == 0
            ? shared
            : startRuntime(
                Math.max(1, Math.min(maxThreadCount, coreCount / 3)),
                ThreadPriorities::runAsBulkThread);
    Map<ClientId, ClientBundle> followers = new LinkedHashMap<>();
    for (ClientId follower : topology.listFollowers()) {
      followers.put(follower, deployment.getClientBundle(follower));
    }
    for (int group : groups) {
      Map<ClientId, GroupClient> clients = new LinkedHashMap<>();
      for (ClientId client : topology.listClients(group)) {
        int classIndex = partitions.findClass(client);
        ClientBundle bundle = deployment.getClientBundle(client);
        clients.put(
            client,
            classIndex < 0
                ? shared.connect(bundle, group)
                : partitions.startClient(
                    classIndex, () -> selectPartitionedRuntime(classIndex).connect(bundle, group)));
      }
      followers.forEach(
          (follower, bundle) -> clients.put(follower, following.connect(bundle, group)));
      clientsByGroup.put(group, clients);
    }
  }

  Map<ClientId, GroupClient> getClients(int group) {
    return Objects.requireNonNull(clientsByGroup.get(group));
  }

  ClientPartitions getPartitions() {
    return partitions;
  }

  long getSentBytes() {
    return runtimes.stream().mapToLong(ClientRuntime::getSentBytes).sum();
  }

  @Override
  public void close() {
    runtimes.forEach(ClientRuntime::close);
  }

  private ClientRuntime selectPartitionedRuntime(int classIndex) {
    Deque<ClientRuntime> own =
        runtimesByClass.computeIfAbsent(classIndex, unused -> new ArrayDeque<>());
    ClientRuntime runtime =
        own.size() < MAX_PARTITIONED_RUNTIMES ? startRuntime(1, Runnable::run) : own.remove();
    own.add(runtime);
    return runtime;
  }

  private ClientRuntime startRuntime(int threadCount, Executor callbackExecutor) {
    ClientRuntime runtime = ClientRuntime.start(threadCount, callbackExecutor);
    runtimes.add(runtime);
    return runtime;
  }
}
