package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
