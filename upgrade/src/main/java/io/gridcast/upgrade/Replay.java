package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.host.Sandbox;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.upgrade.tree.NodeStore;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Runs a {@link ReplayMain} for one group, gives it entries, and carries out its reads and writes.
 */
record Replay(
    IsolationSpec isolation, ReleasedJvm jvm, ReleasedApplications.GroupCode code, int group) {
  private static final int MAX_CALL_FIELDS = 4;

  /** The options of the released replicas that an application can observe. */
  private static final List<String> REPLICA_PROFILE =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=0.3",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseSerialGC",
          "-Xss512k",
          "-Xms32m",
          "-Xmx768m",
          "-Djdk.tls.namedGroups=secp256r1",
          "-Djdk.tls.client.SignatureSchemes=ed25519",
          "-Djdk.tls.server.SignatureSchemes=ed25519",
          "-Djava.util.concurrent.ForkJoinPool.common.parallelism=0",
          "--enable-native-access=ALL-UNNAMED");

  /**
   * @param checkpoints those that the release's replicas also take
   * @param root the state after the last entry
   */
  record Result(List<Checkpoint> checkpoints, Digest root) {}

  /** Adds the nodes of the resulting trees to {@code nodes}. */
  Result applyEntries(ReleasedLog.Range range, Map<Digest, byte[]> batches, NodeStore nodes)
      throws IOException, InterruptedException {
    ReleasedState state = new ReleasedState(nodes, range.start().root());
    Path upgradeJar = Jars.locateClass(ReplayMain.class.getName());
    try (Sandbox sandbox = Sandbox.open(isolation)) {
      Process process =
          sandbox.startProcess(
              List.of(jvm.javaHome(), code.image().getDirectory(), upgradeJar),
              createCommand(upgradeJar, sandbox.getScratchDirectory(), range.start()));
      new Thread(
              new FutureTask<>(() -> process.getErrorStream().transferTo(System.err)),
              "replay-errors")
          .start();
      try {
        return serveCalls(
            new ReplayChannel(process.getInputStream(), process.getOutputStream()),
            range,
            batches,
            state);
      } catch (EOFException e) {
        throw new IOException(
            "the replay of group=" + group + " ended with exitCode=" + process.waitFor(), e);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  /** It has no start-up cache, so only the verified image supplies code. */
  private List<String> createCommand(Path upgradeJar, Path scratch, Checkpoint start) {
    String image = code.image().getDirectory().toString();
    List<String> command = new ArrayList<>(List.of(jvm.javaHome().resolve("bin/java").toString()));
    command.addAll(REPLICA_PROFILE);
    command.add("-Djava.library.path=" + scratch);
    command.addAll(List.of("-cp", image + "/*" + File.pathSeparator + upgradeJar));
    for (String option : jvm.options()) {
      command.add(
          option
              .replace("{group}", Integer.toString(group))
              .replace("{image}", image)
              .replace("{directory}", scratch.toString()));
    }
    command.addAll(
        List.of(
            // Standard output is the channel, so these follow and override the host's options.
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            ReplayMain.class.getName(),
            code.image().release().name(),
            Integer.toString(group),
            Long.toString(start.index()),
            image,
            code.firstVersion().toString(),
            Boolean.toString(CryptoProvider.getLoadingError() == null)));
    return command;
  }

  private static Result serveCalls(
      ReplayChannel channel,
      ReleasedLog.Range range,
      Map<Digest, byte[]> batches,
      ReleasedState state)
      throws IOException {
    ListIterator<ReleasedLog.Entry> entries = range.entries().listIterator();
    List<Checkpoint> checkpoints = new ArrayList<>();
    while (true) {
      List<byte[]> call = channel.readFields(MAX_CALL_FIELDS);
      switch (ReplayChannel.Call.valueOf(new String(call.get(0), StandardCharsets.US_ASCII))) {
        case NEXT_ENTRY ->
            channel.writeFields(
                entries.hasNext() ? listFields(entries.next(), batches) : List.of());
        case MEMTABLE_BYTES ->
            channel.writeFields(
                List.of(ByteBuffer.allocate(Long.BYTES).putLong(state.getMemtableBytes()).array()));
        case CHECKPOINT ->
            checkpoints.add(
                new Checkpoint(range.start().index() + entries.nextIndex(), state.flushWrites()));
        case GET -> channel.writeFields(Stream.ofNullable(state.get(call.get(1))).toList());
        case SCAN ->
            channel.writeFields(
                state.scan(call.get(1), call.get(2), ByteBuffer.wrap(call.get(3)).getInt()).stream()
                    .flatMap(row -> Stream.of(row.getKey(), row.getValue()))
                    .toList());
        case PUT -> state.put(call.get(1), call.get(2));
        case DELETE -> state.delete(call.get(1));
        case FINISH -> {
          return new Result(checkpoints, state.flushWrites());
        }
      }
    }
  }

  private static List<byte[]> listFields(ReleasedLog.Entry entry, Map<Digest, byte[]> batches) {
    return entry.batch() == null
        ? List.of(entry.encoding())
        : List.of(entry.encoding(), Objects.requireNonNull(batches.get(entry.batch())));
  }
}
