package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.GridcastCommand;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** One run of the {@code gridcast} command on its own thread, with its output captured. */
public final class CommandRun implements AutoCloseable {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  private final FutureTask<Integer> task;

  /** Starts {@code commandLine}, which is split at spaces, followed by {@code extraArguments}. */
  public CommandRun(String commandLine, String... extraArguments) {
    List<String> words = new ArrayList<>(Arrays.asList(commandLine.split(" ")));
    words.addAll(List.of(extraArguments));
    String[] arguments = words.toArray(String[]::new);
    task =
        new FutureTask<>(
            () ->
                GridcastCommand.createCommandLine(arguments)
                    .setOut(new PrintWriter(output, true))
                    .setErr(new PrintWriter(errors, true))
                    .execute(arguments));
    new Thread(task, commandLine).start();
  }

  static CommandRun runWithInput(String input, Supplier<CommandRun> starter) throws Exception {
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)));
    try {
      CommandRun run = starter.get();
      run.task.get();
      return run;
    } finally {
      System.setIn(standardInput);
    }
  }

  public boolean isDone() {
    return task.isDone();
  }

  public CommandRun expectExitCode(int expectedCode) throws Exception {
    assertThat(task.get()).as("exit code; stderr=%s", errors).isEqualTo(expectedCode);
    return this;
  }

  public CommandRun waitForNotice(String text) throws InterruptedException {
    try {
      while (!task.isDone() && !getErrors().contains(text)) {
        Thread.sleep(10);
      }
    } catch (InterruptedException timeout) {
      throw new InterruptedException("no notice=" + text + " in stderr=" + errors);
    }
    assertThat(getErrors()).contains(text);
    return this;
  }

  public List<String> getLines() {
    return output.toString().lines().toList();
  }

  public String getErrors() {
    return errors.toString();
  }

  @Override
  public void close() {
    task.cancel(true);
  }
}
