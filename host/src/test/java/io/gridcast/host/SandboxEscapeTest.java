package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.provisioning.config.IsolationSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs a program in a sandbox, beside an unrestricted accomplice on the network that they share.
 */
@Timeout(120)
class SandboxEscapeTest {
  private static final String LISTENER =
      """
      import socket, sys
      server = socket.socket(socket.AF_UNIX)
      server.bind("\\0" + sys.argv[1])
      server.listen()
      receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
      receiver.bind("\\0" + sys.argv[1])
      print("listening", flush=True)
      sys.stdin.read()
      """;

  /** Prints each operation that succeeds. */
  private static final String PROBE =
      """
      import ctypes, socket, sys
      libc = ctypes.CDLL(None)
      sender, receiver = socket.socketpair()
      def require_success(result):
          if result < 0:
              raise OSError()
      address = "\\0" + sys.argv[1]
      def send_datagram(socket_type):
          socket.socketpair(socket.AF_UNIX, socket_type)[0].sendto(b"x", address)
      def reconnect_pair():
          first, second = socket.socketpair()
          second.close()
          first.connect(address)
      operations = {
          "send": lambda: sender.send(b"x"),
          "connect": lambda: socket.socket(socket.AF_UNIX).connect(address),
          "datagram": lambda: send_datagram(socket.SOCK_DGRAM),
          "raw": lambda: send_datagram(socket.SOCK_RAW),
          "reconnect": reconnect_pair,
          "sendmsg": lambda: socket.send_fds(sender, [b"x"], [sender.fileno()]),
          "sendmmsg": lambda: require_success(libc.sendmmsg(sender.fileno(), None, 0, 0)),
          "io_uring": lambda: require_success(libc.syscall(425, 1, ctypes.create_string_buffer(120))),
      }
      for name, operation in operations.items():
          try:
              operation()
              print(name)
          except OSError:
              pass
      """;

  private final String socketName = "gridcast-test-" + UUID.randomUUID();
  private final List<Process> processes = new ArrayList<>();
  private Sandbox sandbox;

  @BeforeEach
  void startListener() throws IOException {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    sandbox = Sandbox.open(IsolationSpec.DEFAULT);
    Process listener = new ProcessBuilder(createCommand(LISTENER)).start();
    processes.add(listener);
    assertThat(listener.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("listening");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(Sandbox::killProcess);
    if (sandbox != null) {
      sandbox.close();
    }
  }

  @Test
  void probesSucceedOutsideTheSandbox() throws IOException {
    assertThat(readLines(new ProcessBuilder(createCommand(PROBE)).start()))
        .contains("send", "connect", "datagram", "raw", "sendmsg", "sendmmsg");
  }

  @Test
  void commandSendsNoDescriptor() throws IOException {
    assertThat(readLines(startInSandbox(PROBE)))
        .contains("send")
        .doesNotContain("sendmsg", "sendmmsg", "io_uring");
  }

  @Test
  void commandConnectsToNoAbstractSocketOfAnother() throws IOException {
    assertThat(readLines(startInSandbox(PROBE))).containsExactly("send");
  }

  /** The filter makes the call that creates a ruleset fail with ENOSYS, as on an older kernel. */
  @Test
  void commandWithoutLandlockConnectsToNoAbstractSocketOfAnother() throws Exception {
    String program =
        """
        import ctypes, os, struct, sys
        instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, 444), (6, 0, 0, 0x50026), (6, 0, 0, 0x7FFF0000)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
        ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(instructions), ctypes.addressof(code)))
        os.execvp("perl", ["perl", *sys.argv[1:]])
        """;
    Path script = Path.of(Isolation.class.getResource("restrict.pl").toURI());
    List<String> command =
        new ArrayList<>(List.of("/usr/bin/python3", "-c", program, script.toString(), ""));
    command.addAll(createCommand(PROBE));

    assertThat(readLines(new ProcessBuilder(command).start())).containsExactly("send");
  }

  @Test
  void parentOfTheSandboxRootShowsNoFileOfTheHost() throws IOException {
    Process sandboxed = startInSandbox("print(flush=True); input()");
    assertThat(sandboxed.inputReader(StandardCharsets.UTF_8).readLine()).isEmpty();
    ProcessHandle command =
        sandboxed
            .descendants()
            .filter(process -> process.children().findAny().isEmpty())
            .toList()
            .get(0);
    Path root = Path.of("/proc/" + command.pid() + "/root");

    assertThat(root.resolve("usr")).isDirectory();
    for (String parent : List.of("..", "../..", "../../../../../..")) {
      assertThat(root.resolve(parent).toFile().list()).hasSize(1);
    }
  }

  private Process startInSandbox(String program) throws IOException {
    Process process = sandbox.startServerProcess(List.of(), createCommand(program));
    processes.add(process);
    return process;
  }

  private List<String> createCommand(String program) {
    return List.of("/usr/bin/python3", "-c", program, socketName);
  }

  private static List<String> readLines(Process process) {
    return process.inputReader(StandardCharsets.UTF_8).lines().toList();
  }
}
