import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Restores the state that MerkleTreeCandidate left, from source processes on loopback to a fresh
 * joiner process. Arguments: DIRECTORY SOURCE_COUNT RUN_COUNT. The sources share DIRECTORY's file.
 * With -DcoldSources=true, that file is evicted from the page cache before each run.
 */
public final class TransferBenchmark {
  private static final int JOINER_SLOT = 6;

  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[0]);
    Path joinerDirectory = directory.resolve("joiner");
    String root = Files.readString(directory.resolve("root"));
    List<Process> sources = new ArrayList<>();
    View view = View.INITIAL;
    try {
      for (int slot = 0; slot < Integer.parseInt(args[1]); slot++) {
        Process source = startPeer(slot, directory, root);
        sources.add(source);
        view = addJoiner(view, slot, source);
        System.out.println("restart: " + sendView(source, view));
      }
      for (int run = 0; run < Integer.parseInt(args[2]); run++) {
        if (Boolean.getBoolean("coldSources")) {
          new ProcessBuilder(
                  "dd", "if=" + directory.resolve("state.dat"), "iflag=nocache", "count=0")
              .start()
              .waitFor();
        }
        Process joiner = startPeer(JOINER_SLOT, joinerDirectory, root);
        View joinView = addJoiner(view, JOINER_SLOT, joiner);
        sources.forEach(source -> sendView(source, joinView));
        CompletableFuture<String> result =
            CompletableFuture.supplyAsync(() -> sendView(joiner, joinView));
        String syncs = SyncProbe.measureSyncs(directory.resolve("probe"), () -> !result.isDone());
        System.out.printf(
            "joiner: %s %s%n  source: %s%n",
            result.get(), syncs, sendView(sources.get(0), joinView));
        joiner.getOutputStream().close();
        joiner.waitFor();
        Files.delete(joinerDirectory.resolve("state.dat"));
        view = joinView;
      }
    } finally {
      sources.forEach(Process::destroy);
    }
  }

  private static Process startPeer(int slot, Path directory, String root) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            Peer.class.getName(),
            Integer.toString(slot),
            directory.toString(),
            root));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  static View addJoiner(View view, int slot, Process peer) throws IOException {
    VerificationKey key = VerificationKey.parseHex(peer.inputReader().readLine());
    return view.replaceSlot(slot, new Member(Member.State.JOINING, view.number() + 1, key));
  }

  static String sendView(Process peer, View view) {
    try {
      peer.outputWriter().append(HexFormat.of().formatHex(view.encode())).append('\n').flush();
      return peer.inputReader().readLine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints its key, restores on the first view, and answers each view with its resource usage. */
  public static final class Peer {
    public static void main(String[] args) throws IOException {
      long startNanos = System.nanoTime();
      StoreProcess process = new StoreProcess(Integer.parseInt(args[0]), Path.of(args[1]));
      long openNanos = System.nanoTime() - startNanos;
      Measurements measurements = new Measurements();
      System.out.println(process.key);
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        startNanos = System.nanoTime();
        process.store.updateView(Decoder.decode(HexFormat.of().parseHex(line), View::readFrom));
        String restore = "";
        if (!process.store.isRestored()) {
          process.restoreCheckpoint(new Checkpoint(1, Digest.parseHex(args[2])));
          restore =
              "open_ms=%d restore_ms=%d fetched_mib=%d "
                  .formatted(
                      openNanos / 1_000_000,
                      (System.nanoTime() - startNanos) / 1_000_000,
                      process.store.getStatistics().fetchedBytes() >> 20);
        }
        System.out.println(restore + measurements.formatUsage());
        measurements = new Measurements();
      }
    }
  }
}
