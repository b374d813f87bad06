package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the inventory's {@code fence_command}. No run outlives {@link #close} or this JVM. */
final class FenceCommand implements AutoCloseable {
  /** It covers the power cycle and the erasure, but not the installation. */
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** Without this shell, the second setsid would fork, and exit with 0 at once. */
  private final List<String> command =
      new ArrayList<>(List.of("sh", "-c", "\"$@\"; exit", "fence"));

  private final Path outputFile;
  private final LongSupplier nanoClock;
  private @Nullable Process process;

  /** The end of a run's timeout, or of the delay after a failed one. */
  private long dueNanos = Long.MIN_VALUE;

  FenceCommand(HostBundle bundle, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    command.addAll(ChildProcesses.getParentDeathSessionPrefix());
    for (String argument : bundle.inventory().isolation().reimage().fenceCommand()) {
      command.add(argument.replace("{host}", bundle.host().name()));
    }
    outputFile = bundle.getLogDirectory().resolve("fence.log");
  }

  /** See {@code ReimageCore.Ports.pollCommand}. */
  Optional<String> poll() {
    long nowNanos = nanoClock.getAsLong();
    Process running = process;
    if (running == null) {
      return nowNanos < dueNanos ? Optional.empty() : startProcess(nowNanos);
    }
    boolean isAlive = running.isAlive();
    if (isAlive && nowNanos < dueNanos) {
      return Optional.empty();
    }
    close();
    if (!isAlive && running.exitValue() == 0) {
      return Optional.of("");
    }
    dueNanos = nowNanos + RETRY_DELAY.toNanos();
    String outcome =
        isAlive
            ? "exceeded timeoutSeconds=" + TIMEOUT.toSeconds()
            : "exited with code=" + running.exitValue();
    return Optional.of("fence_command " + outcome + "; see " + outputFile);
  }

  @Override
  public void close() {
    if (process != null && process.isAlive()) {
      ChildProcesses.killTrees(List.of(process.toHandle()));
    }
    process = null;
    dueNanos = Long.MIN_VALUE;
  }

  private Optional<String> startProcess(long nowNanos) {
    try {
      process =
          ChildProcesses.startProcess(
              new ProcessBuilder(command)
                  .redirectInput(new File("/dev/null"))
                  .redirectErrorStream(true)
                  .redirectOutput(outputFile.toFile()));
      dueNanos = nowNanos + TIMEOUT.toNanos();
      return Optional.empty();
    } catch (IOException e) {
      dueNanos = nowNanos + RETRY_DELAY.toNanos();
      return Optional.of("fence_command did not start: " + e.getMessage());
    }
  }
}
