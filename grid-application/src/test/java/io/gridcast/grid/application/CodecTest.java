package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.grid.message.SwitchState;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final long SEED = 104;
  private static final PointId NUMBER = PointId.ofNumber(7);
  private static final PointId NAME = PointId.parse("Trafo Süd/Öl");
  private static final Command COMMAND =
      new Command(3, NUMBER, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
  private static final List<GridUpdate<?>> UPDATES =
      List.of(
          new PointUpdate(NAME, -1e300, new Quality(Quality.ALL_BITS), 5, true, new byte[] {1}),
          new PointUpdate(NUMBER, 0.1),
          COMMAND,
          new Command(
              3,
              NAME,
              Command.Action.SELECT,
              Command.Type.SET_POINT,
              2.5,
              9,
              1L << 60,
              new byte[] {2}),
          new StandingClaim(StandingClaim.Action.START, 1, 5, 0),
          new StandingClaim(StandingClaim.Action.END, 1L << 62, 0, 9),
          new CommandClaim(1),
          new CommandClaim(1, 5),
          new CommandClaim(1, 0, 9),
          new CommandClaim(1, 5, 9),
          new CommandClaim(1).withAddedIdentity(9, 1),
          new CommandResult(1, CommandResult.Status.FAILED, "").withAddedIdentity(9, 1),
          new CommandClaim(1, 0, 9, 0xffffffffL),
          new CommandResult(1, CommandResult.Status.FAILED, "", 9, 1),
          new CommandResult(1, CommandResult.Status.FAILED, "", 9),
          new CommandResult(1, CommandResult.Status.UNKNOWN, "détail").withKeptSelection(),
          new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 5),
          new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.RELEASE, 5),
          new ConnectionAppend(
              5,
              1,
              0,
              0,
              List.of(
                  new ConnectionRecord.Values(
                      Evidence.REPORT,
                      true,
                      List.of(
                          new PointUpdate(NUMBER, -0.0).withType(PointType.FLOAT).withSourceTime(9),
                          new PointUpdate(PointId.ofNumber(8), 255)
                              .withType(PointType.FLOAT)
                              .withAlarm(true),
                          new PointUpdate(PointId.ofNumber(0), 256)
                              .withType(PointType.FLOAT)
                              .withQuality(new Quality(Quality.ALL_BITS)))),
                  new ConnectionRecord.Heartbeat(9),
                  new ConnectionRecord.InterrogationEnd(),
                  new ConnectionRecord.DataLoss(true),
                  new ConnectionRecord.End(true, DisconnectCause.RECONNECTION))),
          new PointUpdate(NUMBER, SwitchState.OFF)
              .withDerivation(new Derivation(Evidence.SCAN, true, 4000)),
          new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RENEW, 1),
          new LateUpdate(new PointUpdate(NUMBER, 0.1).withAlarm(true)),
          new RecordWrite(4, new byte[] {3}),
          new RecordBatch(
              List.of(new RecordWrite(4, new byte[] {3}), new RecordWrite(2, new byte[0]))),
          new RecordDeletion(4));
  private static final List<GridQuery<?>> QUERIES =
      List.of(
          new GridQuery.ReadPoint(3, NAME),
          new GridQuery.ListPoints(3, NAME),
          new GridQuery.ListPoints(3, null),
          new GridQuery.ReadCommand(3, 1),
          new GridQuery.ListCommandRevocations(3, 1),
          new GridQuery.ListPendingCommands(new PointRange(3, NAME, 4)),
          new GridQuery.ListSelections(PointRange.ALL),
          new GridQuery.ReadHistory(3, 1),
          new GridQuery.ReadGatewayLease(3),
          new GridQuery.ReadFeedback(3, NUMBER, 5, 0),
          new GridQuery.ReadRecord(3, 4),
          new GridQuery.ListRecords(3, 4));

  @Test
  void decodesWhatItEncodes() {
    UPDATES.forEach(
        update ->
            assertThat(GridUpdate.decode(update.encode()))
                .usingRecursiveComparison()
                .isEqualTo(update));
    QUERIES.forEach(query -> assertThat(GridQuery.decode(query.encode())).isEqualTo(query));
  }

  @Test
  void keepsWireFormat() {
    assertThat(HexFormat.of().formatHex(new PointUpdate(NUMBER, 1).encode()))
        .isEqualTo("010000000000073ff000000000000000");
    assertThat(HexFormat.of().formatHex(COMMAND.encode()))
        .isEqualTo("01010000000003000000070100002710");
  }

  @Test
  void attachmentGivesExactSize() {
    for (int size : new int[] {16, 17, 200, 65_536}) {
      assertThat(new PointUpdate(NUMBER, 1).withAttachment(new byte[size - 16]).encode())
          .hasSize(size);
      assertThat(COMMAND.withAttachment(new byte[size - 16]).encode()).hasSize(size);
    }
  }

  @Test
  void parsesPointsAndRefusesUnprintableNames() {
    assertThat(PointId.parse(" 007")).isEqualTo(NUMBER);
    assertThat(PointId.parse("Su\u0308d")).isEqualTo(PointId.parse("Süd"));
    for (String text : List.of("", "2147483648", "a\u001bb", "x".repeat(129), "a\ud800")) {
      assertThatThrownBy(() -> PointId.parse(text)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void answersOrRejectsMutatedMessagesWithoutAnyOtherException() {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    InMemoryGroup group = new InMemoryGroup();
    int rejectedCount = 0;
    int attemptCount = 50_000;
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      ClientId sender = random.nextBoolean() ? ClientId.ofSubstation(3) : ClientId.ofConsole(0);
      boolean query = random.nextBoolean();
      List<? extends Encodable> samples = query ? QUERIES : UPDATES;
      byte[] bytes = samples.get(random.nextInt(samples.size())).encode();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      bytes =
          random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 4)) : bytes;
      try {
        byte[] result =
            query ? group.answerPayload(sender, bytes) : group.applyPayload(sender, bytes);
        assertThat(
                query
                    ? GridQuery.decode(bytes).decodeResult(result)
                    : GridUpdate.decode(bytes).decodeResult(result))
            .isNotNull();
      } catch (RejectedMessageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1000, attemptCount - 1000);
  }
}
