package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.cli.grid.CommandRun;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code watch --acknowledge} against a group that does not commit its acknowledgements. */
class WatchAcknowledgementTest extends LoopbackFixture {
  @TempDir Path directory;

  @Test
  void repeatsAcknowledgementThatExpiredInOutage() throws Exception {
    try (CommandRun watch = startWatch("--count 2")) {
      runInGroup(() -> group.isCommitting = false);
      emitEvent("a");
      while (callGroup(() -> !hasReceivedAcknowledgement())) {
        Thread.sleep(10);
      }
      runInGroup(
          () -> {
            group.cellOffsetMicros += 20_000_000;
            group.isCommitting = true;
          });
      while (listAcknowledged().isEmpty() && !watch.isDone()) {
        Thread.sleep(10);
      }
      emitEvent("a");

      assertThat(watch.expectExitCode(0).getLines()).hasSize(2);
      assertThat(listAcknowledged()).containsExactly(1L, 2L);
    }
  }

  @Test
  void restartAcknowledgesPrintedEventsBeforeSkippedOne() throws Exception {
    Path cursor = directory.resolve("cursor");
    Path killedCursor = directory.resolve("killed-cursor");
    CommandRun killed = startWatch("--topic a --cursor " + cursor);
    runInGroup(() -> group.isCommitting = false);
    for (String topic : List.of("a", "b", "a", "b", "a")) {
      emitEvent(topic);
    }
    while (!Files.readString(cursor).contains("\"next_sequence\":6")) {
      Thread.sleep(10);
    }
    Files.copy(cursor, killedCursor);
    killed.close();
    while (callGroup(() -> Arrays.stream(group.replicas).anyMatch(peer -> peer.link != null))) {
      Thread.sleep(10);
    }
    runInGroup(() -> group.isCommitting = true);
    emitEvent("a");

    startWatch("--topic a --count 1 --cursor " + killedCursor).expectExitCode(0);

    assertThat(listAcknowledged()).containsExactly(1L, 3L, 5L, 6L);
  }

  private CommandRun startWatch(String options) throws IOException, InterruptedException {
    Path file = Files.createTempDirectory(directory, "client").resolve("bundle");
    bundle.write(file);
    return new CommandRun(
            "watch --stream outbox --acknowledge --timeout 50 " + options + " --bundle " + file)
        .waitForNotice("following");
  }

  private void emitEvent(String topic) {
    runInGroup(
        () -> {
          group.events.add(
              new Event(
                  group.events.size() + 1,
                  group.logIndex,
                  group.getCellMicros(),
                  Transaction.NO_EXPIRY,
                  Event.Kind.APPLICATION,
                  topic,
                  null,
                  new byte[1]));
          Arrays.stream(group.replicas).forEach(ScriptedReplica::sendEvents);
        });
  }

  private boolean hasReceivedAcknowledgement() {
    return Arrays.stream(group.replicas)
        .flatMap(replica -> replica.receivedFrames.stream())
        .anyMatch(
            frame ->
                frame instanceof ClientFrame.Submit submit
                    && submit.request().request().operations().stream()
                        .anyMatch(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE));
  }

  private List<Long> listAcknowledged() {
    return callGroup(
        () ->
            group.appliedOperations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE)
                .map(operation -> Decoder.decode(operation.payload(), Acknowledgement::readFrom))
                .flatMap(named -> group.events.stream().filter(named::coversEvent))
                .map(Event::sequence)
                .distinct()
                .sorted()
                .toList());
  }
}
