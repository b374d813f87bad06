package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.VMDisconnectEvent;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.ClassPrepareRequest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Suspends or kills a command at a deterministic point, with a debugger's breakpoint. */
final class CommandKiller {
  private CommandKiller() {}

  /** The start of call {@code callNumber}, from 1, of the first method with {@code methodName}. */
  record Breakpoint(Class<?> type, String methodName, int callNumber) {}

  /** A command at its breakpoint. Closing it sends SIGKILL. */
  record SuspendedCommand(Run run, VirtualMachine jvm) implements AutoCloseable {
    /** Fails if the command does not reach {@code breakpoint}. */
    SuspendedCommand resumeUntil(Breakpoint breakpoint) throws InterruptedException {
      assertThat(runUntilBreakpoint(jvm, breakpoint, jvm::resume)).as("%s", breakpoint).isTrue();
      return this;
    }

    Outcome resumeUntilExit() throws IOException, InterruptedException {
      jvm.dispose();
      return run.waitForExit();
    }

    @Override
    public void close() {
      run.close();
    }
  }

  /**
   * Sends SIGKILL directly before rename {@code renameNumber}, from 1. Fails if there is none. Each
   * change that a command makes to a directory ends with a rename.
   */
  static void killAtRename(Installation gridcast, int renameNumber, Object... arguments)
      throws Exception {
    suspendCommand(gridcast, new Breakpoint(Files.class, "move", renameNumber), arguments).close();
  }

  /** Fails if the command does not reach {@code breakpoint}. */
  static SuspendedCommand suspendCommand(
      Installation gridcast, Breakpoint breakpoint, Object... arguments) throws Exception {
    ListeningConnector connector =
        Bootstrap.virtualMachineManager().listeningConnectors().stream()
            .filter(candidate -> candidate.transport().name().equals("dt_socket"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> options = connector.defaultArguments();
    Objects.requireNonNull(options.get("localAddress")).setValue("127.0.0.1");
    Objects.requireNonNull(options.get("port")).setValue("0");
    Objects.requireNonNull(options.get("timeout"))
        .setValue(Long.toString(Installation.TIMEOUT.toMillis()));
    String address = connector.startListening(options);
    List<Object> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-agentlib:jdwp=transport=dt_socket,address=127.0.0.1"
                    + address.substring(address.lastIndexOf(':')),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.tls.namedGroups=secp256r1",
                "-cp",
                gridcast.directory().resolve("lib/gridcast/current/lib/*"),
                GridcastCommand.class.getName()));
    command.addAll(List.of(arguments));
    Run run = gridcast.startProgram(command, gridcast.directory().toFile());
    try {
      VirtualMachine jvm = connector.accept(options);
      assertThat(runUntilBreakpoint(jvm, breakpoint, () -> {}))
          .as(
              "command=%s reaches %s; stderr=%s",
              List.of(arguments), breakpoint, Files.readString(run.errorFile()))
          .isTrue();
      return new SuspendedCommand(run, jvm);
    } catch (Exception | AssertionError e) {
      run.close();
      throw e;
    } finally {
      connector.stopListening(options);
    }
  }

  private static boolean runUntilBreakpoint(
      VirtualMachine jvm, Breakpoint breakpoint, Runnable resumer) throws InterruptedException {
    ClassPrepareRequest preparation = jvm.eventRequestManager().createClassPrepareRequest();
    preparation.addClassFilter(breakpoint.type().getName());
    preparation.enable();
    setBreakpoint(jvm, breakpoint);
    resumer.run();
    while (true) {
      EventSet events = jvm.eventQueue().remove(Installation.TIMEOUT.toMillis());
      if (events == null) {
        return false;
      }
      for (Event event : events) {
        if (event instanceof BreakpointEvent) {
          return true;
        } else if (event instanceof VMDisconnectEvent) {
          return false;
        } else if (event instanceof ClassPrepareEvent) {
          setBreakpoint(jvm, breakpoint);
        }
      }
      events.resume();
    }
  }

  /** Does nothing before the breakpoint's class is loaded. */
  private static void setBreakpoint(VirtualMachine jvm, Breakpoint breakpoint) {
    for (var type : jvm.classesByName(breakpoint.type().getName())) {
      Method method = type.methodsByName(breakpoint.methodName()).get(0);
      BreakpointRequest request =
          jvm.eventRequestManager().createBreakpointRequest(method.location());
      request.addCountFilter(breakpoint.callNumber());
      request.enable();
    }
  }
}
