package io.gridcast.wormhole.process;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wormhole's files and control socket under faults of a disk or of other hosts. */
class HostFaultTest {
  private ProcessCell cell;

  @BeforeEach
  void createCell(@TempDir Path root) throws IOException {
    cell = new ProcessCell(root, List.of(0), List.of("/bin/sh", "-c", "exec sleep 600"));
  }

  @AfterEach
  void stopCell() {
    cell.close();
  }

  /** A read at offset 0 of {@code /proc/self/mem} fails with EIO. */
  @Test
  void startsDespiteAnUnreadableLogCopyAndAuditLog() throws Exception {
    WormholeConfig config = cell.configs.get(0);
    for (Path file :
        List.of(LogCopyFile.getPath(config), AuditLog.getFile(config.logDirectory()))) {
      Files.createDirectories(file.getParent());
      Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
    }
    cell.startHost(0, ProcessCell.getJavaCommand(WormholeMain.class));

    waitUntil(() -> !cell.processes[0].isAlive() || cell.getClient(0).getStatus().host() == 0);
    assertThat(cell.processes[0].isAlive()).isTrue();
  }

  @Test
  void waitsWithFourUnreadableLogCopiesUntilOneIsReadable() throws Exception {
    for (WormholeConfig config : cell.configs.subList(0, Thresholds.QUORUM)) {
      Files.createDirectories(config.watermarkDirectory());
      Files.createSymbolicLink(LogCopyFile.getPath(config), Path.of("/proc/self/mem"));
    }
    startAllHosts();
    waitUntil(
        () ->
            hasCoordinator()
                || (describeColdStart().contains("newerReplicaHosts=[0, 1, 2, 3]")
                    && cell.getClient(0).getStatus().cell().log().reachableHosts().size() == 7));
    assertThat(hasCoordinator()).isFalse();

    Path file = LogCopyFile.getPath(cell.configs.get(0));
    Files.delete(file);
    Files.write(file, new byte[1]);
    waitUntil(() -> !cell.processes[0].isAlive());
    cell.startHost(0, ProcessCell.getJavaCommand(WormholeMain.class));

    for (WormholeConfig config : cell.configs) {
      waitUntil(() -> LogCopyFile.getPath(config).toFile().length() > 1);
    }
    assertThat(cell.processes).allMatch(Process::isAlive);
  }

  @Test
  void sendsFewFramesToSilentHosts() throws Exception {
    long startNanos = BootClock.getNanos();
    ControlChannel channel =
        new ControlChannel(cell.configs.get(0), List.of(new byte[32]), host -> true);
    for (int count = 0; count < 10_000; count++) {
      channel.sendFrame(1, new byte[1000]);
    }
    long elapsedMillis = (BootClock.getNanos() - startNanos) / 1_000_000;

    assertThat(channel.getStatus().sentFrameCount()).isBetween(1L, 5 + elapsedMillis / 100);
  }

  @Test
  void reportsTheBufferSizeThatTheKernelGranted() throws Exception {
    int expectedBytes = 4 << 20;
    try (DatagramChannel reference = DatagramChannel.open()) {
      for (SocketOption<Integer> option :
          List.of(StandardSocketOptions.SO_RCVBUF, StandardSocketOptions.SO_SNDBUF)) {
        expectedBytes =
            Math.min(expectedBytes, reference.setOption(option, 4 << 20).getOption(option));
      }
    }

    ControlChannel channel =
        new ControlChannel(cell.configs.get(0), List.of(new byte[32]), host -> true);

    assertThat(channel.getStatus().bufferBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void recognizesRestoredLogs() throws Exception {
    startAllHosts();
    waitUntil(() -> cell.getClient(0).getStatus().cell().log().commitIndex() > 0);
    cell.close();
    copySegments("", ".copy");
    startAllHosts();
    waitUntil(() -> cell.getClient(0).getStatus().cell().log().commitIndex() > 0);
    cell.close();
    copySegments(".copy", "");
    startAllHosts();

    waitUntil(
        () ->
            cell.getClient(0).getStatus().cell().log().coordinatorHost() >= 0
                || (cell.getClient(0).getStatus().cell().log().reachableHosts().size() == 7
                    && describeColdStart().matches(".*newerReplicaHosts=\\[\\d.*")));
    assertThat(cell.getClient(0).getStatus().cell().log().coordinatorHost()).isNegative();
  }

  @Test
  void hungLogKeepsABoundedNumberOfLines() throws Exception {
    PrintStream standardError = System.err;
    CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
    List<String> lines = Collections.synchronizedList(new ArrayList<>());
    System.setErr(
        new PrintStream(OutputStream.nullOutputStream()) {
          @Override
          public void println(String line) {
            diskRecovery.join();
            lines.add(line);
          }
        });
    try {
      for (int count = 0; count < 100_000; count++) {
        SystemPorts.enqueueLogLine("number=" + count);
      }
      diskRecovery.complete(null);
      waitUntil(() -> List.copyOf(lines).stream().anyMatch(line -> line.endsWith("=99999")));
    } finally {
      diskRecovery.complete(null);
      System.setErr(standardError);
    }

    assertThat(lines.size()).isLessThan(5000);
  }

  @Test
  void auditLinesThatMetAFullDiskAreWrittenLater(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("audit.log");
    Executor worker = EventLoop.startWorker("audit");
    AuditLog log = new AuditLog(file, worker);
    Files.createSymbolicLink(file, Path.of("/dev/full"));
    List<AuditEvent> events =
        LongStream.range(1, 4)
            .mapToObj(
                index ->
                    new AuditEvent(
                        index,
                        index,
                        AuditEvent.Type.VIEW,
                        0,
                        0,
                        1,
                        index,
                        RebuildKind.NONE,
                        "DOWN"))
            .toList();
    events.subList(0, 2).forEach(log::recordEvent);
    CompletableFuture.runAsync(() -> {}, worker).join();
    Files.delete(file);
    log.recordEvent(events.get(2));

    waitUntil(() -> Files.readAllLines(file).contains(events.get(2).formatLine()));
    assertThat(Files.readAllLines(file)).map(AuditParser::parseLine).isEqualTo(events);
  }

  private boolean hasCoordinator() throws IOException {
    return cell.getClient(0).getStatus().cell().log().coordinatorHost() >= 0;
  }

  private String describeColdStart() throws IOException {
    return cell.getClient(0).getStatus().cell().diagnostics().coldStart();
  }

  private void startAllHosts() throws IOException {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      cell.startHost(host, ProcessCell.getJavaCommand(WormholeMain.class));
    }
  }

  private void copySegments(String sourceSuffix, String targetSuffix) throws IOException {
    for (WormholeConfig config : cell.configs) {
      for (String name : CellLog.FILE_NAMES) {
        Path source = config.dataDirectory().resolve(name + sourceSuffix);
        Path target = config.dataDirectory().resolve(name + targetSuffix);
        Files.deleteIfExists(target);
        if (Files.exists(source)) {
          Files.copy(source, target);
        }
      }
    }
  }
}
