package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.hostile.ClientAttack;
import io.gridcast.hostile.ExpensiveClients;
import io.gridcast.hostile.HostileClients;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one group's {@link ExpensiveClients} or {@link HostileClients} in a child JVM. In the
 * generator's own, they would run at real-time priority and their garbage would stall every group's
 * clients.
 */
public final class ClientAttackProcess implements ClientAttack {
  private static final long REPORT_INTERVAL_MILLIS = 250;

  private final Process process;
  private long actionCount;

  ClientAttackProcess(
      FaultKind kind, long seed, Deployment deployment, List<ClientBundle> bundles, int group) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-Djdk.tls.namedGroups=secp256r1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ClientAttackProcess.class.getName(),
                deployment.getDirectory().toString(),
                Integer.toString(group),
                kind.name(),
                Long.toString(seed)));
    bundles.forEach(bundle -> command.add(Integer.toString(bundle.getClient().index())));
    try {
      process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start the attacking clients of group=" + group, e);
    }
  }

  /**
   * Takes the deployment directory, the group, the kind, the seed and the substation indexes.
   * Begins at the first byte of its input, and prints the action count until its output is closed,
   * so it ends with its parent.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    Deployment deployment = Deployment.open(Path.of(args[0]));
    List<ClientBundle> bundles = new ArrayList<>();
    for (int index = 4; index < args.length; index++) {
      bundles.add(deployment.getClientBundle(ClientId.ofSubstation(Integer.parseInt(args[index]))));
    }
    ClientRuntime.start(1).close(); // Loads classes, which would otherwise shorten the attack.
    if (System.in.read() < 0) {
      return;
    }
    int group = Integer.parseInt(args[1]);
    try (ClientAttack attack =
        FaultKind.valueOf(args[2]) == FaultKind.EXPENSIVE_CLIENT
            ? new ExpensiveClients(bundles, group)
            : HostileClients.start(bundles, group, Long.parseLong(args[3]))) {
      while (!System.out.checkError()) {
        Thread.sleep(REPORT_INTERVAL_MILLIS);
        System.out.println(attack.getActionCount());
      }
    }
  }

  /** Returns this attack, which has then begun. */
  ClientAttack beginAttack() {
    try (OutputStream input = process.getOutputStream()) {
      input.write(0);
    } catch (IOException e) {
      throw new UncheckedIOException("the process of the attacking clients has ended", e);
    }
    return this;
  }

  @Override
  public long getActionCount() {
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    try {
      while (output.ready()) {
        actionCount = Long.parseLong(output.readLine());
      }
    } catch (IOException ignored) {
      // The process has been closed, so the last count is final.
    }
    return actionCount;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
