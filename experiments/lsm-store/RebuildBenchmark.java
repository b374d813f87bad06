import io.gridcast.base.Decoder;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.transfer.TransferDecorator;
import io.gridcast.wormhole.api.View;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Restores the state that ScatteredBenchmark left, each time in a new process, with 6 source
 * processes on loopback that share its files. Arguments: DIRECTORY MODE..., as in README.md.
 */
public final class RebuildBenchmark {
  private static final int JOINER_SLOT = 6;

  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[0]);
    Path joinerDirectory = directory.resolve("joiner");
    List<Process> processes = new ArrayList<>();
    View view = View.INITIAL;
    try {
      for (int slot = 0; slot < JOINER_SLOT; slot++) {
        processes.add(startPeer(slot, directory, directory, "source"));
        view = TransferBenchmark.addJoiner(view, slot, processes.get(slot));
        TransferBenchmark.sendView(processes.get(slot), view);
      }
      List<Process> sources = List.copyOf(processes);
      for (String mode : Arrays.asList(args).subList(1, args.length)) {
        runScript(directory, "rm -rf joiner; mkdir joiner; sync -f .; cat state* >/dev/null");
        if (mode.equals("linked")) {
          runScript(directory, "ln state* joiner");
        } else if (mode.equals("cold-peers")) {
          BenchmarkReplica.evictFromPageCache(directory);
        }
        Process joiner = startPeer(JOINER_SLOT, joinerDirectory, directory, mode);
        processes.add(joiner);
        View joinView = TransferBenchmark.addJoiner(view, JOINER_SLOT, joiner);
        sources.forEach(source -> TransferBenchmark.sendView(source, joinView));
        CompletableFuture<String> result =
            CompletableFuture.supplyAsync(() -> TransferBenchmark.sendView(joiner, joinView));
        String syncs = SyncProbe.measureSyncs(directory.resolve("probe"), () -> !result.isDone());
        String sourceCpu =
            TransferBenchmark.sendView(sources.get(JOINER_SLOT - 1), joinView).split(" ")[0];
        System.out.printf("%s: %s source_%s %s%n", mode, result.get(), sourceCpu, syncs);
        joiner.getOutputStream().close();
        joiner.waitFor();
        view = joinView;
      }
    } finally {
      processes.forEach(Process::destroy);
      runScript(directory, "rm -rf joiner");
    }
  }

  private static void runScript(Path directory, String script) throws Exception {
    new ProcessBuilder("sh", "-c", script)
        .directory(directory.toFile())
        .inheritIO()
        .start()
        .waitFor();
  }

  private static Process startPeer(int slot, Path directory, Path stateDirectory, String mode)
      throws IOException {
    List<String> command =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add(0, ProcessHandle.current().info().command().orElseThrow());
    Stream.of(
            "-cp",
            System.getProperty("java.class.path"),
            Peer.class.getName(),
            slot,
            directory,
            stateDirectory,
            mode)
        .forEach(argument -> command.add(argument.toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Prints its key, restores on the first view, and answers each view with its resource usage. */
  public static final class Peer {
    public static void main(String[] args) throws IOException {
      int slot = Integer.parseInt(args[0]);
      Path stateDirectory = Path.of(args[2]);
      BenchmarkReplica replica =
          new BenchmarkReplica(
              slot,
              Path.of(args[1]),
              args[3].equals("copied") ? FileSystemDisk.openReadOnly(stateDirectory) : null,
              slot < 2 ? new HostileSource(slot == 0) : TransferDecorator.NONE);
      System.out.println(replica.key);
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
      Measurements usage = new Measurements();
      for (String line; (line = input.readLine()) != null; usage = new Measurements()) {
        long startNanos = System.nanoTime();
        long startBytes = Measurements.getWrittenBytes();
        replica.shard.updateView(Decoder.decode(HexFormat.of().parseHex(line), View::readFrom));
        if (!replica.shard.isRestored()) {
          replica.restoreRoot(BenchmarkReplica.readRoot(stateDirectory));
          System.out.printf(
              "ms=%d fetched_mib=%d written_mib=%d ",
              (System.nanoTime() - startNanos) / 1_000_000,
              replica.shard.getStatistics().fetchedBytes() >> 20,
              (Measurements.getWrittenBytes() - startBytes) >> 20);
        }
        System.out.println(usage.formatUsage().split(" heap")[0]);
      }
    }
  }
}
