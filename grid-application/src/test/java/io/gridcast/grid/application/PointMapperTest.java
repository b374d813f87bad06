package io.gridcast.grid.application;

import static io.gridcast.grid.message.Evidence.INTERROGATION;
import static io.gridcast.grid.message.Evidence.REPORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class PointMapperTest extends ConnectionFixture {
  private static final PointUpdate SINGLE = createObject(100, 1);
  private static final PointUpdate FLOAT =
      new PointUpdate(PointId.ofNumber(100), 412.5).withType(PointType.FLOAT);

  @Test
  void secondTypeKeepsItsNameInAnyOrderOfArrival() {
    ConnectionAppend.Receipt receipt =
        openConnection()
            .appendRecords(createFrame(INTERROGATION, FLOAT), createFrame(INTERROGATION, SINGLE));
    assertThat(receipt.notices())
        .map(ConnectionAppend.Notice::kind)
        .containsExactly(ConnectionAppend.Notice.Kind.NAMED);
    replaceConnection()
        .appendRecords(createFrame(INTERROGATION, SINGLE), createFrame(INTERROGATION, FLOAT));
    assertThat(listPoints()).containsExactly("100=412.5", "100/single=1.0");
  }

  @Test
  void bufferedEventDoesNotTakeNumberOfStoredType() {
    openConnection().appendRecords(createFrame(INTERROGATION, FLOAT));
    replaceConnection().appendRecords(createFrame(REPORT, SINGLE));
    assertThat(listPoints()).containsExactly("100=412.5", "100/single=1.0");
  }

  @Test
  void currentTypeReplacesThatOfLastConnection() {
    openConnection().appendRecords(createFrame(INTERROGATION, FLOAT));
    ConnectionAppend.Receipt receipt =
        replaceConnection()
            .appendRecords(new ConnectionRecord.InterrogationEnd(), createFrame(REPORT, SINGLE));
    assertThat(receipt.notices())
        .map(ConnectionAppend.Notice::kind)
        .containsExactly(ConnectionAppend.Notice.Kind.RETYPED);
    assertThat(listPoints()).containsExactly("100=1.0");
  }

  @Test
  void namedTypeTakesNumberOnceInterrogationLacksStoredType() {
    openConnection().appendRecords(createFrame(INTERROGATION, FLOAT));
    TestConnection successor = replaceConnection();
    successor.appendRecords(createFrame(REPORT, SINGLE));

    interrogateTwice(successor, createFrame(INTERROGATION, SINGLE));

    assertThat(listPoints()).containsExactly("100=1.0");
    GridQuery.ReadAlarm query = new GridQuery.ReadAlarm(3, new PointId(-1, "100/single"));
    assertThat(group.answerQuery(CONSOLE, query).orElseThrow().isActive()).isFalse();
  }

  @Test
  void namedTypeKeepsItsNameWhileInterrogationsHaveBothTypes() {
    openConnection()
        .appendRecords(createFrame(INTERROGATION, FLOAT), createFrame(INTERROGATION, SINGLE));

    interrogateTwice(
        replaceConnection(), createFrame(INTERROGATION, SINGLE), createFrame(INTERROGATION, FLOAT));

    assertThat(listPoints()).containsExactly("100=412.5", "100/single=1.0");
  }

  private static void interrogateTwice(TestConnection connection, ConnectionRecord... responses) {
    connection.appendRecords(responses);
    connection.appendRecords(new ConnectionRecord.InterrogationEnd());
    connection.appendHeartbeats(40);
    connection.appendRecords(responses);
  }

  private List<String> listPoints() {
    return group.answerQuery(CONSOLE, new GridQuery.ListPoints(3, null)).stream()
        .map(state -> state.point() + "=" + state.value())
        .toList();
  }
}
