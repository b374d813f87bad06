package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.process.Wormhole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the operating system enforces between a wormhole and its replicas: their sandboxes, the
 * wormhole's real-time priority, and a network namespace for the control channel.
 */
public final class Isolation implements AutoCloseable {
  private static final List<String> UNSHARE_COMMAND =
      List.of("unshare", "--pid", "--mount", "--ipc", "--uts", "--fork", "--kill-child");

  /** The argument SOCKET of restrict.pl for a connection that is on the standard input already. */
  private static final String INHERITED_SOCKET = "stdin";

  private static final String REAL_TIME_PRIORITY = "10";
  static final List<String> NO_GROUP_FILES = Collections.nCopies(3, Containment.NO_GROUP_FILE);
  private static final Path NAMED_NAMESPACES = Path.of("/run/netns");
  private static final Path OWN_NAMESPACE =
      Path.of("/proc", Long.toString(ProcessHandle.current().pid()), "ns", "net");

  private final List<String> missingGuards = new ArrayList<>();

  private boolean sandboxed;
  private boolean realTime;
  private @Nullable Path controlNamespace;
  private @Nullable Process namespaceHolder;

  private Isolation() {}

  /** Returns no isolation: all processes run as the caller. */
  public static Isolation createDisabled() {
    Isolation isolation = new Isolation();
    isolation.missingGuards.add("all isolation (disabled)");
    return isolation;
  }

  /** Returns the available guards, with the control channel in the caller's network namespace. */
  public static Isolation createWithSharedNetwork() throws IOException {
    Isolation isolation = new Isolation();
    isolation.probeProcessGuards();
    isolation.missingGuards.add("the control channel's network namespace (disabled)");
    return isolation;
  }

  /** Returns the available guards, with a new namespace whose loopback is the control channel. */
  public static Isolation createLocal() throws IOException {
    Isolation isolation = new Isolation();
    isolation.probeProcessGuards();
    isolation.createControlNamespace();
    return isolation;
  }

  /**
   * Returns every guard, or throws {@link ConfigurationException} naming those that are missing.
   */
  public static Isolation createRequired(IsolationSpec spec) throws IOException {
    Isolation isolation = new Isolation();
    isolation.probeProcessGuards();
    isolation.enterControlNamespace(NAMED_NAMESPACES.resolve(spec.controlNamespace()));
    return isolation.requireGuards();
  }

  /** The same for {@code bundle}. Where no replica is beside a wormhole, it needs no namespace. */
  public static Isolation createRequired(HostBundle bundle) throws IOException {
    if (!bundle.host().hasSeparateWormhole()) {
      return createRequired(bundle.inventory().isolation());
    }
    Isolation isolation = new Isolation();
    isolation.probeSandbox();
    if (bundle.runsWormhole()) {
      isolation.probePriority();
    }
    return isolation.requireGuards();
  }

  private Isolation requireGuards() {
    if (!missingGuards.isEmpty()) {
      throw new ConfigurationException(
          "refusing to start without " + String.join(", ", missingGuards));
    }
    return this;
  }

  /** Returns each guard that is not in force, with the cause. */
  public List<String> getMissingGuards() {
    return List.copyOf(missingGuards);
  }

  public boolean isSandboxed() {
    return sandboxed;
  }

  public boolean hasControlNamespace() {
    return controlNamespace != null;
  }

  @Override
  public void close() {
    if (namespaceHolder != null) {
      ChildProcesses.killTrees(List.of(namespaceHolder.toHandle()));
    }
  }

  List<String> getWormholePrefix(HostBundle bundle) {
    return controlNamespace == null || bundle.host().hasSeparateWormhole()
        ? List.of()
        : List.of("nsenter", "--net=" + controlNamespace);
  }

  /** Gives a running wormhole real-time priority, and returns the cause if that fails. */
  Optional<String> raisePriority(long pid) throws IOException {
    if (!realTime) {
      return Optional.empty();
    }
    List<String> command =
        List.of("chrt", "--all-tasks", "--rr", "--pid", REAL_TIME_PRIORITY, Long.toString(pid));
    // The second pass covers a thread that started or ended during the first.
    ChildProcesses.findFailure(command);
    Optional<String> failure = ChildProcesses.findFailure(command);
    return failure.isPresent() ? failure : lowerDiskWorkerPriority(pid);
  }

  /**
   * It encodes a snapshot for about 100 ms. At real-time priority that would stop the kernel's
   * network and disk threads that are bound to its core.
   */
  private static Optional<String> lowerDiskWorkerPriority(long pid) throws IOException {
    for (Path thread : FileTrees.listDirectory(Path.of("/proc/" + pid + "/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).strip().equals(Wormhole.DISK_THREAD_NAME)) {
          return ChildProcesses.findFailure(
              List.of("chrt", "--other", "--pid", "0", thread.getFileName().toString()));
        }
      } catch (IOException ignored) {
        // That thread has ended, which the disk worker does not.
      }
    }
    return Optional.empty();
  }

  /** Installs the sandbox in the host's run directory, and returns the prefix that enters it. */
  List<String> installSandbox(
      HostBundle bundle, List<String> readOnlyPaths, @Nullable Containment containment)
      throws IOException {
    if (!sandboxed) {
      return List.of();
    }
    List<String> prefix = createSandboxCommand(bundle.getRunDirectory(), bundle.getSandboxRoot());
    // The first user ID plus the index in HostBundle.listEndpoints.
    prefix.add(
        "%s+%s+{endpoint}*%s"
            .formatted(
                getFirstUserId(bundle),
                bundle.getShardIds().stream()
                    .map(id -> "({shard}>" + id + ")")
                    .collect(Collectors.joining("+")),
                bundle.getShards().size()));
    prefix.add(
        HostConfigurator.getReplicaConfigDirectory(bundle)
            .resolve(HostConfigurator.LIMITS_FILE_NAME)
            .toString());
    prefix.addAll(List.of("{directory}", bundle.runsWormhole() ? "{socket}" : INHERITED_SOCKET));
    prefix.addAll(containment == null ? NO_GROUP_FILES : containment.listGroupFiles());
    prefix.addAll(readOnlyPaths);
    prefix.add("--");
    return prefix;
  }

  /** Returns null if the replicas do not run in the sandbox. */
  @Nullable Containment createContainment(HostBundle bundle, Consumer<String> log)
      throws IOException {
    boolean usesSandbox = sandboxed && bundle.inventory().recovery().replicaWrapper().isEmpty();
    return usesSandbox ? new Containment(bundle, log) : null;
  }

  /** Ports are unique on a machine, so hosts that share one get distinct users too. */
  static int getFirstUserId(HostBundle bundle) {
    return bundle.inventory().isolation().firstUserId() + bundle.host().basePort();
  }

  static List<String> createSandboxCommand(Path directory, Path root) throws IOException {
    for (String name :
        List.of(
            "sandbox.sh", "restrict.pl", "seal.pl", "sealed-file.pl", "hash.pl", "remount.sh")) {
      installScript(directory, name);
    }
    Path script = directory.resolve("sandbox.sh");
    List<String> command = new ArrayList<>(UNSHARE_COMMAND);
    Files.createDirectories(root);
    command.addAll(List.of("bash", script.toString(), root.toString()));
    return command;
  }

  static void installScript(Path directory, String name) throws IOException {
    try (InputStream input = Isolation.class.getResourceAsStream(name)) {
      Files.write(directory.resolve(name), Objects.requireNonNull(input).readAllBytes());
    }
  }

  private void probeProcessGuards() throws IOException {
    probeSandbox();
    probePriority();
  }

  private void probeSandbox() throws IOException {
    sandboxed = recordProbe("the replica sandbox", Sandbox.findFailure());
  }

  private void probePriority() throws IOException {
    List<String> command = List.of("chrt", "--rr", REAL_TIME_PRIORITY, "true");
    realTime = recordProbe("real-time priority", ChildProcesses.findFailure(command));
  }

  private void createControlNamespace() throws IOException {
    String script = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && echo up && exec cat";
    Process holder =
        ChildProcesses.startProcess(
            new ProcessBuilder("unshare", "--net", "sh", "-c", script).redirectErrorStream(true));
    namespaceHolder = holder;
    String line = holder.inputReader(StandardCharsets.UTF_8).readLine();
    if ("up".equals(line)) {
      enterControlNamespace(Path.of("/proc", Long.toString(holder.pid()), "ns", "net"));
    } else {
      missingGuards.add("the control channel's network namespace (" + line + ")");
    }
  }

  private void enterControlNamespace(Path namespace) throws IOException {
    Optional<String> failure =
        ChildProcesses.findFailure(List.of("nsenter", "--net=" + namespace, "true"));
    if (failure.isEmpty() && Files.isSameFile(namespace, OWN_NAMESPACE)) {
      failure = Optional.of(namespace + " is also the replicas' namespace");
    }
    if (recordProbe("the control channel's network namespace", failure)) {
      controlNamespace = namespace;
    }
  }

  private boolean recordProbe(String guard, Optional<String> failure) {
    failure.ifPresent(cause -> missingGuards.add(guard + " (" + cause + ")"));
    return failure.isEmpty();
  }
}
