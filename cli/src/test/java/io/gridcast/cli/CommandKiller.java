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
import io.gridcast.cli.Installation.Run;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Kills a command at a deterministic point, with a debugger's breakpoint. Each change that a
 * command makes to a directory ends with a rename.
 */
final class CommandKiller {
  private CommandKiller() {}

  /** Sends SIGKILL directly before rename {@code renameNumber}, from 1. Fails if there is none. */
  static void killAtRename(Installation gridcast, int renameNumber, Object... arguments)
      throws Exception {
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
    try (Run run = gridcast.startProgram(command, gridcast.directory().toFile())) {
      boolean hasReachedRename = runUntilRename(connector.accept(options), renameNumber);
      assertThat(hasReachedRename)
          .as(
              "command=%s reaches rename=%s; stderr=%s",
              List.of(arguments), renameNumber, Files.readString(run.errorFile()))
          .isTrue();
    } finally {
      connector.stopListening(options);
    }
  }

  private static boolean runUntilRename(VirtualMachine jvm, int renameNumber)
      throws InterruptedException {
    ClassPrepareRequest preparation = jvm.eventRequestManager().createClassPrepareRequest();
    preparation.addClassFilter(Files.class.getName());
    preparation.enable();
    setBreakpoint(jvm, renameNumber);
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
          setBreakpoint(jvm, renameNumber);
        }
      }
      events.resume();
    }
  }

  /** Does nothing before {@link Files} is loaded. */
  private static void setBreakpoint(VirtualMachine jvm, int renameNumber) {
    for (var type : jvm.classesByName(Files.class.getName())) {
      Method move = type.methodsByName("move").get(0);
      BreakpointRequest request =
          jvm.eventRequestManager().createBreakpointRequest(move.location());
      request.addCountFilter(renameNumber);
      request.enable();
    }
  }
}
