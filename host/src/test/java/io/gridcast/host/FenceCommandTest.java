package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.config.ReimageSpec;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.process.ProcessCell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runs of a fence command, and the packaged samples against mocks. */
class FenceCommandTest {
  private static final String SYSTEM_PATH = "/redfish/v1/Systems/1";

  private final AtomicLong nowNanos = new AtomicLong();

  @TempDir Path directory;

  /** A BMC on loopback. With {@code ignoredValue} it accepts that change, and does not make it. */
  private static final class MockBmc {
    final List<String> changes = new CopyOnWriteArrayList<>();
    private final String ignoredValue;
    private String powerState = "On";
    private String bootTarget = "Hdd";

    MockBmc(String ignoredValue) {
      this.ignoredValue = ignoredValue;
    }

    void handleRequest(HttpExchange exchange) throws IOException {
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      String etag = "W/" + changes.size();
      int status = 200;
      if (!"Basic bmFtZTpzZWNyZXQ="
          .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        status = 401;
      } else if (request.equals("POST " + SYSTEM_PATH + "/Actions/ComputerSystem.Reset")) {
        String type = body.replaceAll(".*\"ResetType\": \"(\\w+)\".*", "$1");
        changes.add(type);
        powerState = type.equals(ignoredValue) ? powerState : type.replace("Force", "");
      } else if (request.equals("PATCH " + SYSTEM_PATH)
          && etag.equals(exchange.getRequestHeaders().getFirst("If-Match"))) {
        String target = body.replaceAll(".*\"BootSourceOverrideTarget\": \"(\\w+)\".*", "$1");
        changes.add(target);
        bootTarget = target.equals(ignoredValue) ? bootTarget : target;
      } else if (!request.equals("GET " + SYSTEM_PATH)) {
        status = 400;
      }
      byte[] answer =
          """
          {"@odata.etag": "%s", "PowerState": "%s",
           "Boot": {"BootSourceOverrideTarget": "%s", "BootSourceOverrideEnabled": "Once"}}"""
              .formatted(etag, powerState, bootTarget)
              .getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(status, answer.length);
      exchange.getResponseBody().write(answer);
      exchange.close();
    }
  }

  @Test
  void repeatsAFailedCommandAfterTheDelay() throws Exception {
    Path marker = directory.resolve("host-0");
    try (FenceCommand command =
        createCommand("test -e $0/{host} || { touch $0/{host}; exit 3; }")) {
      assertThat(waitForOutcome(command)).contains("exited with code=3");
      assertThat(marker).exists();
      assertThat(command.poll()).isEmpty();

      nowNanos.addAndGet(FenceCommand.RETRY_DELAY.toNanos());
      assertThat(waitForOutcome(command)).isEmpty();
    }
  }

  @Test
  void killsAHangingCommandWithItsChildren() throws Exception {
    Path pidFile = directory.resolve("pid");
    try (FenceCommand command =
        createCommand("sleep 600 & echo $! > $0/new; mv $0/new $0/pid; wait")) {
      assertThat(command.poll()).isEmpty();
      ProcessCell.waitUntil(() -> Files.exists(pidFile));
      ProcessHandle child =
          ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).orElseThrow();
      assertThat(command.poll()).isEmpty();

      nowNanos.addAndGet(FenceCommand.TIMEOUT.toNanos());
      assertThat(command.poll().orElseThrow()).contains("exceeded timeoutSeconds");
      assertThat(child.info().command()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "secret, none, '', ForceOff Pxe On",
    "secret, ForceOff, PowerState is not Off, ForceOff",
    "secret, Pxe, the boot override is, ForceOff Pxe",
    "wrong, none, 401, ''"
  })
  void redfishSampleBootsTheInstallerOnlyAfterEachStepTookEffect(
      String password, String ignoredValue, String expectedFailure, String expectedChanges)
      throws IOException {
    assumeTrue(
        ChildProcesses.isInstalled("curl") && ChildProcesses.isInstalled("jq"),
        "the sample needs curl and jq");
    MockBmc bmc = new MockBmc(ignoredValue);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", bmc::handleRequest);
    server.start();
    try {
      Path config =
          Files.writeString(directory.resolve("curl"), "user = \"name:" + password + "\"\n");
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + SYSTEM_PATH;
      Optional<String> failure =
          ChildProcesses.findFailure(
              List.of(
                  "env",
                  "POWER_TIMEOUT_SECONDS=0",
                  "../packaging/fence/redfish",
                  url,
                  config.toString()));

      assertThat(failure.isEmpty()).as(failure.toString()).isEqualTo(expectedFailure.isEmpty());
      assertThat(failure.orElse("")).contains(expectedFailure);
      assertThat(String.join(" ", bmc.changes)).isEqualTo(expectedChanges);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "shut off, destroy domstate vol-delete vol-clone vol-delete vol-clone start",
    "running, destroy domstate"
  })
  void virshSampleReplacesTheVolumesOnlyOfAStoppedGuest(String state, String expectedCalls)
      throws IOException {
    Path calls = directory.resolve("calls");
    Path mock =
        Files.writeString(
            directory.resolve("virsh"),
            "#!/bin/sh\necho $4 >> %s\n[ $4 != domstate ] || echo %s\n".formatted(calls, state));
    assertThat(mock.toFile().setExecutable(true)).isTrue();

    Optional<String> failure =
        ChildProcesses.findFailure(
            List.of(
                "env",
                "PATH=" + directory + ":/usr/bin:/bin",
                "../packaging/fence/virsh",
                "test:///default",
                "guest",
                "pool",
                "clean:system",
                "empty:data"));

    assertThat(failure.isEmpty()).as(failure.toString()).isEqualTo(state.equals("shut off"));
    assertThat(String.join(" ", Files.readAllLines(calls))).isEqualTo(expectedCalls);
  }

  private FenceCommand createCommand(String script) throws IOException {
    Inventory local = Inventory.createLocal(1, 7400);
    ReimageSpec reimage = new ReimageSpec(List.of("sh", "-c", script, directory.toString()), 0);
    IsolationSpec isolation = new IsolationSpec("unused", 1000, 1024, List.of(), reimage);
    Inventory inventory = new Inventory(1, 0, 0, 1, 1, local.recovery(), isolation, local.hosts());
    HostBundle bundle =
        new HostBundle(
            directory,
            inventory,
            local.hosts().get(0),
            Digest.ZERO,
            VerificationKey.NONE,
            List.of());
    Files.createDirectories(bundle.getLogDirectory());
    return new FenceCommand(bundle, nowNanos::get);
  }

  private static String waitForOutcome(FenceCommand command) throws Exception {
    AtomicReference<Optional<String>> outcome = new AtomicReference<>(Optional.empty());
    ProcessCell.waitUntil(
        () -> {
          outcome.set(command.poll());
          return outcome.get().isPresent();
        });
    return outcome.get().orElseThrow();
  }
}
