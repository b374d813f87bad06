package io.gridcast.replica.process.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.replica.execution.verified.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedWorkersTest {
  private final List<Worker.Listener> processes = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private final SharedWorkers workers =
      new SharedWorkers(2, this::startWorker, (location, group) -> {}, Runnable::run);

  @Test
  void groupsTakeTurnsBesideOneThatKeepsItsWorker() {
    Worker hanging = acquireWorker(0);
    Worker second = acquireWorker(1);
    Worker third = acquireWorker(2);
    List.copyOf(processes).forEach(process -> process.onMessage(new byte[0]));
    assertThat(events).containsExactly("0 message", "1 message");
    second.release();
    third.release();
    assertThat(acquireWorker(3).isPreloaded()).isTrue();
    hanging.close();
    processes.get(1).onExit("exit");
    assertThat(events)
        .containsExactly("0 message", "1 message", "2 message", "killed 0", "killed 1", "3 exit");
    assertThat(processes).hasSize(4);
  }

  @Test
  void jarThatCannotLoadFailsEachWaitingGroupAndIsNotRestartedInALoop() {
    IntStream.range(0, 3).forEach(this::acquireWorker);
    List.copyOf(processes).forEach(process -> process.onExit("load"));
    assertThat(events).containsExactly("0 load", "1 load", "2 load");
    assertThat(processes).hasSize(2);
  }

  private Worker acquireWorker(int group) {
    return workers.acquireWorker(
        group,
        new Worker.Listener() {
          @Override
          public byte[] onMessage(byte[] message) {
            events.add(group + " message");
            return null;
          }

          @Override
          public void onExit(String cause) {
            events.add(group + " " + cause);
          }
        });
  }

  private Worker startWorker(Worker.Listener listener, Consumer<String> abortListener) {
    int index = processes.size();
    processes.add(listener);
    return new Worker() {
      @Override
      public void send(byte[] message) {}

      @Override
      public void close() {
        events.add("killed " + index);
      }
    };
  }
}
