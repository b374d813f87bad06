package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.base.Encoder;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.grid.message.TagSet;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame.Reply;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the grid application under the executor's real quotas, prices and roster. */
class GridLimitsTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  private static final long LEASE_ID = 5;

  private final ExecutorFixture fixture = new ExecutorFixture();
  private final GridStateMachine application = new GridStateMachine();
  private byte[] result;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mostExpensiveAppendStaysWithinWorkLimitOfCall(boolean hasList) {
    enablePricesOfSeeks();
    if (hasList) {
      importList(createScatteredList(ConnectionAppend.MAX_OBJECT_COUNT, 0));
    }

    acquireLease();
    long nextIndex = 0;
    for (PointType type : List.of(PointType.SINGLE, PointType.FLOAT, PointType.PROTECTION_OUTPUT)) {
      nextIndex = applyUpdate(SUBSTATION, createFullAppend(nextIndex, type)).nextIndex();
    }
    assertThat(nextIndex).isEqualTo(3L * ConnectionAppend.MAX_RECORD_COUNT);
  }

  @Test
  void importsStayWithinWorkLimitOfCallBesideTheMostTagsAndNamedAlarms() {
    enablePricesOfSeeks();
    int tagCount = Quotas.MAX_TAGS_PER_SUBSTATION;
    List<PointDefinition> definitions = createScatteredList(tagCount + 500, 0);
    for (int index = 0; index < definitions.size(); index++) {
      PointDefinition point = definitions.get(index);
      PointId name = PointId.parse(point.name());
      if (index < tagCount) {
        applyUpdate(
            ClientId.ofConsole(0),
            new TagSet(3, index % 2 == 0 ? name : point.getPoint(), "crew", ""));
      } else {
        applyUpdate(SUBSTATION, new PointUpdate(name, 0).withAlarm(true));
      }
    }
    importList(definitions);

    List<PointDefinition> shifted = new ArrayList<>(definitions.subList(0, tagCount));
    shifted.addAll(
        createScatteredList(definitions.size(), 1).subList(tagCount, definitions.size()));
    assertThat(importList(shifted).revision()).isEqualTo(2);
    assertThatThrownBy(() -> importList(shifted.subList(0, tagCount - 1)))
        .hasMessageContaining("is tagged");
  }

  @Test
  void exhaustedReserveLosesNoAlarm() {
    fixture.declareLimits(new GroupLimits(64, 64, 900), 0, 1, 2, 3);
    acquireLease();
    for (int byteCount = 64 * 1024; byteCount > 0; ) {
      byte[] key = new Encoder(9).putByte(99).putLong(fixture.nowMicros).toBytes();
      byte[] value = new byte[byteCount];
      Outcome outcome =
          fixture.commitUpdate(
              SUBSTATION,
              (message, transaction) -> {
                transaction.markEssential();
                transaction.put(key, value);
              });
      byteCount /= outcome.succeeded() ? 1 : 2;
    }
    ConnectionAppend append = createFullAppend(0, PointType.SINGLE);
    assertThatThrownBy(() -> applyUpdate(SUBSTATION, append))
        .matches(failure -> ConnectionAppend.isQuotaRejection(failure.getMessage()));
    assertThat(applyUpdate(SUBSTATION, append.withoutGrowth()).isCurrent()).isTrue();

    expireLease();
    assertThat(fixture.readStream(StreamKey.resolve(StreamId.ROLE, ClientId.ofConsole(0))))
        .hasSize(ConnectionAppend.MAX_OBJECT_COUNT + 1)
        .map(event -> ((GridEvent.Alarm) GridEvent.decode(event.payload())).disconnectCause())
        .endsWith(DisconnectCause.LEASE_EXPIRED);
  }

  @Test
  void appendInEntryThatOthersHaveExhaustedIsRejectedAsTemporary() {
    acquireLease();
    fixture.updateHandler =
        (message, transaction) -> {
          while (!message.sender().equals(SUBSTATION)) {
            transaction.get(new byte[] {99}); // Ends at the call's work limit.
          }
          application.applyUpdate(message, transaction);
        };
    byte[] append = createFullAppend(0, PointType.SINGLE).encode();
    List<Reply> replies =
        fixture.commitRequests(
            IntStream.of(10, 11, 12, 13, 14, SUBSTATION.index())
                .mapToObj(ClientId::ofSubstation)
                .map(sender -> fixture.createRequest(sender, 1, Operation.Kind.UPDATE, 1, append))
                .toList());

    assertThat(replies)
        .noneMatch(reply -> reply.outcomes().get(0).succeeded())
        .map(reply -> new String(reply.outcomes().get(0).value(), StandardCharsets.UTF_8))
        .map(reason -> reason.startsWith("not applied"))
        .containsExactly(false, false, false, false, false, true);
  }

  @Test
  void otherClientCannotEvictAlarmOfExpiredLease() {
    ClientId other = ClientId.ofSubstation(4);
    fixture.declareLimits(new GroupLimits(64, 8, 900), 0, 1, 2, 3);
    acquireLease();
    expireLease();
    PointUpdate largeAlarm =
        new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true).withAttachment(new byte[64 * 1024]);
    for (int count = 0; count < 200; count++) {
      applyUpdate(other, largeAlarm);
    }

    assertThat(fixture.readStream(StreamKey.resolve(StreamId.ROLE, ClientId.ofConsole(0))))
        .hasSizeLessThan(200)
        .filteredOn(
            event ->
                ((GridEvent.Alarm) GridEvent.decode(event.payload())).disconnectCause() != null)
        .map(Event::sender)
        .containsExactly(SUBSTATION);
  }

  @Test
  void replacingBundleReleasesItsSelection() {
    Command select =
        new Command(3, PointId.ofNumber(1), Command.Action.SELECT, Command.Type.SINGLE, 1);
    applyUpdate(ClientId.ofConsole(0), select);
    assertThatThrownBy(() -> applyUpdate(ClientId.ofConsole(1), select))
        .hasMessageContaining("is selected");
    Operation replacement = new RosterEntry(ClientId.ofConsole(0), 2, true).toOperation();
    fixture.commitOperations(
        new ClientId(Role.ADMINISTRATOR, 0), replacement.kind(), 1, replacement.payload());
    assertThat(applyUpdate(ClientId.ofConsole(1), select).commandNumber()).isEqualTo(2);
  }

  /** A seek has a price above 4 MiB. */
  private void enablePricesOfSeeks() {
    for (int number = 0; number < 80; number++) {
      applyUpdate(SUBSTATION, new RecordWrite(number, new byte[64 * 1024]));
    }
  }

  /** Each point is monitored, and has the longest texts. */
  private static List<PointDefinition> createScatteredList(int pointCount, int firstIndex) {
    return IntStream.range(0, pointCount)
        .mapToObj(
            index ->
                new PointDefinition(
                    (firstIndex + index) << 15,
                    ("P" + index + "x".repeat(80)).substring(0, PointDefinition.MAX_NAME_BYTES),
                    "x".repeat(PointDefinition.MAX_DESCRIPTION_BYTES),
                    IecType.M_SP_TB_1,
                    Scaling.IDENTITY,
                    "",
                    SwitchState.OFF,
                    PointLimits.NONE,
                    1,
                    null,
                    false,
                    Pulse.DEFAULT))
        .toList();
  }

  private PointListUpdate.Receipt importList(List<PointDefinition> definitions) {

    sweepList(applyUpdate(ADMINISTRATOR, new PointListUpdate.Begin(3, 1)));
    for (int index = 0; index < definitions.size(); index += 128) {
      applyUpdate(
          ADMINISTRATOR,
          new PointListUpdate.Stage(
              3, 1, index, definitions.subList(index, Math.min(definitions.size(), index + 128))));
    }
    PointListUpdate.Receipt receipt;
    do {
      receipt =
          applyUpdate(ADMINISTRATOR, new PointListUpdate.Activate(3, 1, definitions.size(), ""));
    } while (receipt.isImporting());
    sweepList(receipt);
    return receipt;
  }

  private void sweepList(PointListUpdate.Receipt receipt) {
    for (boolean needsSweep = receipt.needsSweep(); needsSweep; ) {
      needsSweep = applyUpdate(ADMINISTRATOR, new PointListUpdate.Sweep(3)).needsSweep();
    }
  }

  private void expireLease() {
    fixture.nowMicros += GatewayLeaseState.DURATION_MICROS;
    fixture.timerHandler = application::applyTimer;
    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), fixture.nowMicros);
  }

  private void acquireLease() {
    applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, LEASE_ID));
  }

  /** Each object raises an alarm, and needs a seek. */
  private static ConnectionAppend createFullAppend(long firstIndex, PointType type) {
    int frameSize = ConnectionAppend.MAX_OBJECT_COUNT / ConnectionAppend.MAX_RECORD_COUNT;
    List<ConnectionRecord> records = new ArrayList<>();
    for (int index = 0; index < ConnectionAppend.MAX_OBJECT_COUNT; index += frameSize) {
      List<PointUpdate> objects =
          IntStream.range(index, index + frameSize)
              .mapToObj(number -> new PointUpdate(PointId.ofNumber(number << 15), 1))
              .map(object -> object.withType(type).withAlarm(true).withSourceTime(1))
              .toList();
      records.add(new ConnectionRecord.Values(Evidence.REPORT, true, objects));
    }
    return new ConnectionAppend(LEASE_ID, 1, firstIndex, firstIndex, records);
  }

  private <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    if (update instanceof PointListUpdate || update instanceof TagSet) {
      fixture.nowMicros += 200_000; // Repays the backlog of the most expensive call.
    }
    Outcome outcome =
        fixture.commitUpdate(
            sender,
            (message, transaction) ->
                result =
                    application.applyUpdate(
                        new Message(
                            sender, message.logIndex(), message.timestampMicros(), update.encode()),
                        transaction));
    if (!outcome.succeeded()) {
      throw new RejectedMessageException(new String(outcome.value(), StandardCharsets.UTF_8));
    }
    return update.decodeResult(result);
  }
}
