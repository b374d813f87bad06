package io.gridcast.host.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExitWatcherTest {
  @Test
  void reportsOnlyProcessThatExitedAndOnlyOnce() throws Exception {
    List<Long> exitedPids = new ArrayList<>();
    ExitWatcher watcher = new ExitWatcher();
    Process child = new ProcessBuilder("cat").start();
    for (long pid : List.of(ProcessHandle.current().pid(), child.pid())) {
      watcher.watchProcess(pid, () -> exitedPids.add(pid));
    }
    watcher.reportExits();
    assertThat(exitedPids).isEmpty();

    child.destroyForcibly().waitFor();
    watcher.reportExits();
    watcher.reportExits();

    assertThat(exitedPids).containsExactly(child.pid());
  }

  @ParameterizedTest
  @CsvSource({
    "SigPnd:.*, SigPnd:\t0000000000000100, true",
    "SigPnd:.*, SigPnd:\t0000000000040f00, true",
    "SigPnd:.*, SigPnd:\tfffffffffffffeff, false",
    "VmSize:.*, '', true",
    "Name:.*, Name:\tSigPnd:\t1111111, false"
  })
  void recognizesPendingKillAndReleasedMemory(String line, String replacement, boolean expected)
      throws Exception {
    String status = Files.readString(Path.of("/proc/self/status")).replaceFirst(line, replacement);

    assertThat(ExitWatcher.isExiting(status)).isEqualTo(expected);
  }
}
