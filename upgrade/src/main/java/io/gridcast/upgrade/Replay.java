package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.host.Sandbox;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.replica.process.JvmProfile;
import io.gridcast.storage.StateStore;
import io.gridcast.worker.instrument.Jars;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Gives a {@link ReplayMain} its entries, and carries out its reads and writes. */
final class Replay {
  private static final int MAX_CALL_FIELDS = 4;

  private Replay() {}

  /** The JVM has a replica's profile and {@code javaOptions}, since either can decide results. */
  static void applyEntries(
      IsolationSpec isolation,
      List<String> javaOptions,
      ReleasedApplications.GroupCode code,
      ReleasedLog.Group group,
      Map<Digest, byte[]> batches,
      StateStore store,
      Runnable takeCheckpoint)
      throws IOException, InterruptedException {
    Path image = code.image().getDirectory();
    Path upgradeJar = Jars.locateClass(ReplayMain.class.getName());
    try (Sandbox sandbox = Sandbox.open(isolation)) {
      // The scratch directory is an empty start-up cache, so only the verified image supplies code.
      String scratch = sandbox.getScratchDirectory().toString();
      List<String> command = new ArrayList<>(List.of(Sandbox.JAVA_PROGRAM));
      command.addAll(
          JvmProfile.getReplicaArguments(scratch, image + "/*" + File.pathSeparator + upgradeJar));
      for (String option : javaOptions) {
        command.add(
            option
                .replace("{group}", Integer.toString(group.id()))
                .replace("{image}", image.toString())
                .replace("{directory}", scratch));
      }
      command.addAll(
          List.of(
              // Standard output is the channel, so these follow and override javaOptions.
              "-Xlog:disable",
              "-XX:+DisplayVMOutputToStderr",
              ReplayMain.class.getName(),
              code.image().release().name(),
              Integer.toString(group.id()),
              Long.toString(group.checkpoint().index()),
              image.toString(),
              code.firstVersion().toString(),
              Boolean.toString(CryptoProvider.getLoadingError() == null)));
      Process process = sandbox.startProcess(List.of(image, upgradeJar), command);
      new Thread(
              new FutureTask<>(() -> process.getErrorStream().transferTo(System.err)),
              "replay-errors")
          .start();
      try {
        serveCalls(
            new ReplayChannel(process.getInputStream(), process.getOutputStream()),
            group.entries(),
            batches,
            store,
            takeCheckpoint);
      } catch (EOFException e) {
        throw new IOException(
            "the replay of group=" + group.id() + " ended with exitCode=" + process.waitFor(), e);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static void serveCalls(
      ReplayChannel channel,
      List<ReleasedLog.Entry> entries,
      Map<Digest, byte[]> batches,
      StateStore store,
      Runnable takeCheckpoint)
      throws IOException {
    Iterator<ReleasedLog.Entry> remainingEntries = entries.iterator();
    while (true) {
      List<byte[]> call = channel.readFields(MAX_CALL_FIELDS);
      switch (ReplayChannel.Call.valueOf(new String(call.get(0), StandardCharsets.US_ASCII))) {
        case NEXT_ENTRY ->
            channel.writeFields(
                remainingEntries.hasNext()
                    ? listFields(remainingEntries.next(), batches)
                    : List.of());
        case MEMTABLE_BYTES ->
            channel.writeFields(
                List.of(ByteBuffer.allocate(Long.BYTES).putLong(store.getMemtableBytes()).array()));
        case CHECKPOINT -> takeCheckpoint.run();
        case GET -> channel.writeFields(Stream.ofNullable(store.get(call.get(1))).toList());
        case SCAN ->
            channel.writeFields(
                store.scan(call.get(1), call.get(2), ByteBuffer.wrap(call.get(3)).getInt()).stream()
                    .flatMap(row -> Stream.of(row.getKey(), row.getValue()))
                    .toList());
        case PUT -> store.put(call.get(1), call.get(2));
        case DELETE -> store.delete(call.get(1));
        case FINISH -> {
          return;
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
