package io.gridcast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.base.DeferredCallException;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridExtensionTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(1);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId WATCHED = PointId.ofNumber(10);
  private static final Command VALIDATED = createCommand(20);
  private static final String HEADER = "name = test\nclass = Unused\nsubstations = 1\n";
  private static final ExtensionManifest MANIFEST =
      parseManifest(HEADER + "watch = 10\nvalidate = 20");

  private final List<String> calls = new ArrayList<>();
  private Runnable validator = () -> {};
  private Consumer<GridContext> updateHandler = grid -> {};
  private final TestGroup group =
      new TestGroup(new ExtendedGridStateMachine(MANIFEST, new Recorder()));

  private final class Recorder implements GridExtension {
    @Override
    public void validateCommand(Command command, int console, GridView grid) {
      validator.run();
    }

    @Override
    public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
      calls.add("update " + update.value());
      updateHandler.accept(grid);
    }

    @Override
    public void onCommandResult(GridEvent.CommandCompleted completed, GridContext grid) {
      calls.add(completed.issued().describeIssuer() + " " + completed.result().status());
    }

    @Override
    public void onTimer(int substation, String name, GridContext grid) {
      calls.add(name);
      grid.cancelTimer(substation, "cancelled");
    }

    @Override
    public byte[] applyUpdate(Message message, GridContext grid) {
      updateHandler.accept(grid);
      return new byte[0];
    }
  }

  @Test
  void exceptionInValidationStopsPlainAndKeyedCommands() {
    validator =
        () -> {
          throw new IllegalStateException();
        };
    for (byte[] payload :
        List.of(VALIDATED.encode(), new KeyedCommand("key", VALIDATED).encode())) {
      assertThatThrownBy(() -> group.submitUpdate(CONSOLE, payload))
          .hasMessageContaining("validation threw");
    }
    assertThat(group.submitUpdate(CONSOLE, createCommand(21)).commandNumber()).isEqualTo(1);
  }

  @Test
  void commandIsValidatedAgainAtItsClaim() {
    group.submitUpdate(CONSOLE, VALIDATED);
    validator =
        () -> {
          throw new RejectedMessageException("earthed\n" + "é".repeat(300));
        };
    CommandClaim.Receipt receipt = group.submitUpdate(SUBSTATION, new CommandClaim(takeCommand()));
    assertThat(receipt.status()).isEqualTo(CommandClaim.Status.COMPLETED);
    assertThat(receipt.refusal()).startsWith("refused by extension test: earthed é").endsWith("é");
    assertThat(calls).containsExactly("console-0 FAILED");
  }

  @Test
  void refusalAtAGatewaysClaimOutlastsTheInterlock() {
    group.submitUpdate(CONSOLE, VALIDATED);
    GridEvent.CommandIssued issued = takeCommand();
    CommandClaim claim = new CommandClaim(issued, GatewayLeaseState.NO_LEASE_ID);
    validator =
        () -> {
          throw new RejectedMessageException("earthed");
        };
    CommandClaim.Receipt first = group.submitUpdate(SUBSTATION, claim);

    validator = () -> {};
    CommandClaim.Receipt second = group.submitUpdate(SUBSTATION, claim);

    assertThat(first.status()).isEqualTo(CommandClaim.Status.COMPLETED);
    assertThat(first.refusal()).endsWith("earthed");
    assertThat(second).isEqualTo(first);
    assertThat(group.takeEvents(CONSOLE, StreamId.GROUP))
        .filteredOn(event -> event.kind() == Event.Kind.UPDATE)
        .<Object>map(event -> GridUpdate.decode(event.payload()))
        .endsWith(new CommandCancellation(issued, "test"));
  }

  @Test
  void extensionGetsTheResultOfItsOwnCommand() {
    callExtension(grid -> grid.sendCommand(createCommand(21)));
    GridEvent.CommandIssued issued = takeCommand();
    group.submitUpdate(SUBSTATION, new CommandClaim(issued));
    group.submitUpdate(SUBSTATION, new CommandResult(issued, CommandResult.Status.SUCCEEDED, ""));
    assertThat(calls).containsExactly("extension test SUCCEEDED");
  }

  @Test
  void failingEventIsRetriedOnceAndRaisesAnAlarmWithoutLosingTelemetry() {
    updateHandler =
        grid -> {
          grid.sendCommand(VALIDATED);
          throw new IllegalStateException();
        };
    assertThatThrownBy(() -> group.submitUpdate(SUBSTATION, new PointUpdate(WATCHED, 1)))
        .hasCauseInstanceOf(IllegalStateException.class);
    assertThat(group.takeEvents(SUBSTATION, StreamId.OUTBOX)).isEmpty();
    assertThat(group.takeEvents(CONSOLE, StreamId.ROLE))
        .map(event -> ((GridEvent.Alarm) GridEvent.decode(event.payload())).update().point())
        .containsExactly(GridEvent.Alarm.EXTENSION_POINT);

    updateHandler = grid -> {};
    assertThat(group.submitUpdate(SUBSTATION, new PointUpdate(WATCHED, 2)).version()).isEqualTo(2);
    assertThat(calls).containsExactly("update 1.0", "update 1.0", "update 2.0");
  }

  @Test
  void timersFireOnceInOrderUnlessCancelled() {
    callExtension(
        grid -> {
          grid.setTimer(1, "second", grid.getTimeMicros() + 2000);
          grid.setTimer(1, "first", grid.getTimeMicros() + 1000);
          grid.setTimer(1, "cancelled", grid.getTimeMicros() + 1000);
        });
    updateHandler = grid -> {};
    group.submitUpdate(SUBSTATION, new PointUpdate(WATCHED, 1));
    assertThat(calls).containsExactly("update 1.0");
    group.advanceTime(Duration.ofHours(1));
    assertThat(calls).containsExactly("update 1.0", "first", "second");
  }

  @Test
  void stateAndTimersAreBounded() {
    assertThatThrownBy(
            () ->
                callExtension(
                    grid ->
                        IntStream.range(0, 11)
                            .forEach(index -> grid.writeValue("key" + index, new byte[100_000]))))
        .hasMessageContaining("stateBytes=");
    assertThatThrownBy(
            () ->
                callExtension(
                    grid ->
                        IntStream.range(0, 65)
                            .forEach(index -> grid.setTimer(1, "timer" + index, 0))))
        .hasMessageContaining("quota of 64 timers");
    assertThat(calls).isEmpty();
  }

  @Test
  void directPartDefersOnlyWhatNeedsTheExtension() {
    TestGroup direct = new TestGroup(new ExtendedGridStateMachine(MANIFEST, null));
    direct.submitUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(11), 1));
    direct.submitUpdate(ClientId.ofSubstation(2), new PointUpdate(WATCHED, 1));
    direct.submitUpdate(CONSOLE, createCommand(21));
    assertThatThrownBy(() -> direct.submitUpdate(SUBSTATION, new byte[] {'a'}))
        .isInstanceOf(RejectedMessageException.class);
    assertThatThrownBy(() -> direct.submitUpdate(SUBSTATION, new PointUpdate(WATCHED, 1)))
        .hasCauseInstanceOf(DeferredCallException.class);
  }

  @Test
  void substationsCallIsRefusedForItsRole() {
    assertThatThrownBy(() -> group.submitQuery(SUBSTATION, "status 1".getBytes(UTF_8)))
        .hasMessageContaining("substation-1 may not call the extension")
        .hasMessageContaining("--console 0");
  }

  @Test
  void manifestMayHaveAByteOrderMarkAndWindowsLineEnds() {
    ExtensionManifest manifest =
        parseManifest(
            ("\uFEFF" + HEADER + "watch =\nvalidate = 3 - 5,\u00a0\"a, b\" \n")
                .replace("\n", "\r\n"));
    assertThat(
            Stream.of("2", "3", "5", "6", "a, b", "a")
                .filter(point -> manifest.validatesPoint(1, PointId.parse(point))))
        .containsExactly("3", "5", "a, b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "validates = 1",
        "validate = 1 2",
        "validate = 5-3",
        "validate = trip",
        "validate = 1 # a",
        "validate = 1\nvalidate = 2"
      })
  void mistakeInTheManifestIsRefused(String line) {
    assertThatThrownBy(() -> parseManifest(HEADER + "watch =\n" + line))
        .hasMessageContaining("validate");
  }

  private void callExtension(Consumer<GridContext> handler) {
    updateHandler = handler;
    group.submitUpdate(CONSOLE, new byte[0]);
  }

  private GridEvent.CommandIssued takeCommand() {
    return (GridEvent.CommandIssued)
        GridEvent.decode(group.takeEvents(SUBSTATION, StreamId.OUTBOX).get(0).payload());
  }

  private static Command createCommand(int point) {
    return new Command(
        1, PointId.ofNumber(point), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
  }

  private static ExtensionManifest parseManifest(String text) {
    return ExtensionManifest.parse(text.getBytes(UTF_8));
  }
}
