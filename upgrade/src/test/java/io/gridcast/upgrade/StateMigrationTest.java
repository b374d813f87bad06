package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.VerificationKey;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rows are encoded here as version 2 stored them. */
class StateMigrationTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(4);
  private static final StreamKey ALARMS = StreamKey.resolve(StreamId.ROLE, ClientId.ofConsole(0));
  private static final StreamKey OUTBOX = StreamKey.resolve(StreamId.OUTBOX, SUBSTATION);

  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final StateStore store =
      (StateStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {StateStore.class},
              (proxy, method, arguments) -> callStore(method.getName(), arguments));

  @Test
  void keepsEventsSequenceNumbersRevocationsAndRows() {
    rows.put(new byte[] {0}, new Encoder(41).putByte(2).putLong(77).put(Digest.ZERO).toBytes());
    ClientId movedClient = ClientId.ofSubstation(99);
    Encoder sessions = new Encoder(64).putInt(0).putLong(0).putLong(0).putInt(1);
    sessions.putLong(9).putLong(0).putLong(5).putLong(3);
    rows.put(ClientIds.write(new Encoder(6).putByte(1), movedClient).toBytes(), sessions.toBytes());
    Encoder client = new Encoder(64).putInt(0).putLong(0).putLong(2).putInt(1);
    client.putLong(9).putLong(1).putLong(5).putLong(3); // One session.
    rows.put(ClientIds.write(new Encoder(6).putByte(1), SUBSTATION).toBytes(), client.toBytes());
    byte[] alarm = new GridEvent.Alarm(4, 1, new PointUpdate(PointId.ofNumber(1), 1)).encode();
    writeStream(ALARMS, 11, 311, alarm);
    writeStream(OUTBOX, 5, 7, new byte[] {42});
    rows.put(new byte[] {5, 1}, alarm);
    assertThatThrownBy(this::resumeExecutor).hasMessageContaining("gridcast upgrade");
    AtomicInteger flushCount = new AtomicInteger();

    StateMigration.migrateState(store, GroupOrigin.INITIAL, false, flushCount::incrementAndGet);

    Executor executor = resumeExecutor();
    Streams streams = executor.getStreams();

    assertThat(streams.getExtent(ALARMS)).isEqualTo(new Streams.Extent(11, 311));
    for (long sequence = 11; sequence < 311; sequence++) {
      assertThat(streams.readEvents(ALARMS, sequence))
          .extracting(Event::sequence, Event::topic, Event::sender, Event::payload)
          .containsExactly(tuple(sequence, GridEvent.TOPIC, SUBSTATION, alarm));
    }
    assertThat(streams.readEvents(OUTBOX, 6))
        .extracting(Event::sequence, Event::topic)
        .containsExactly(tuple(6L, ""));
    assertThat(executor.getSessions().isRevoked(createCredential(1))).isTrue();
    assertThat(executor.getSessions().isRevoked(createCredential(2))).isFalse();
    assertThat(rows.subMap(new byte[] {6}, new byte[] {7}).keySet())
        .as("the roster's rows")
        .containsExactly(createRosterKey(SUBSTATION), createRosterKey(movedClient));
    assertThat(rows.get(createRosterKey(SUBSTATION)))
        .as("the entry that is not provisioned at generation=2")
        .isEqualTo(new Encoder(9).putLong(2).putBoolean(false).toBytes());
    assertThat(rows.get(new byte[] {5, 1})).isSameAs(alarm);
    assertThat(flushCount).hasValueGreaterThan(3);
  }

  @Test
  void numberedPointsOfTheFirstReleaseAreNotTopicalUntilTheirNextUpdate() {
    rows.put(new byte[] {0}, new Encoder(41).putByte(2).putLong(77).put(Digest.ZERO).toBytes());
    PointId breaker = PointId.ofNumber(2001);
    for (PointId point : List.of(breaker, PointId.parse("frequency"))) {
      rows.put(
          new Encoder(32).putByte(5).putByte(0).putInt(4).put(point).toBytes(),
          new PointState(point, 1, Quality.GOOD, 0, 1, 1, PointType.UNSPECIFIED).encode());
    }

    StateMigration.migrateState(store, GroupOrigin.INITIAL, true, () -> {});

    InMemoryGroup group = new InMemoryGroup();
    rows.subMap(new byte[] {5}, new byte[] {6})
        .forEach((key, value) -> group.put(Arrays.copyOfRange(key, 1, key.length), value));
    GridQuery.ListPoints query = new GridQuery.ListPoints(4, null);
    assertThat(group.answerQuery(SUBSTATION, query))
        .map(state -> state.point() + "=" + state.value() + " " + state.quality().getFlags())
        .containsExactly("2001=1.0 [NOT_TOPICAL]", "frequency=1.0 []");
    group.applyUpdate(SUBSTATION, new PointUpdate(breaker, 0));
    assertThat(group.answerQuery(SUBSTATION, query))
        .extracting(PointState::quality)
        .containsOnly(Quality.GOOD);
  }

  /** The fixtures' inventories have the default limits, which a wrong offset would not yield. */
  @ParameterizedTest
  @EnumSource(names = {"V0_2_0", "V0_3_0"})
  void readsTheAgreedLimits(ReleaseFixture fixture, @TempDir Path directory) throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(fixture, directory, "permits");
    try (ReleasedNodes nodes = cell.openNodes(0)) {
      Digest root = cell.readLog().getGroup(0).tail().start().root();

      assertThat(root).isNotEqualTo(Digest.ZERO);
      assertThat(StateMigration.readLimits(new ReleasedState(nodes, root)))
          .isEqualTo(new GroupLimits(5120, 64, 900));
    }
  }

  @Test
  void readsLimitsThatDifferFromTheDefault() {
    GroupLimits expectedLimits = new GroupLimits(1024, 100, 86_400);
    rows.put(
        new byte[] {0},
        new Encoder(64)
            .putByte(4)
            .putLong(7)
            .putLong(8)
            .put(Digest.ZERO)
            .putLong(expectedLimits.toBits())
            .toBytes());

    assertThat(StateMigration.readLimits(store)).isEqualTo(expectedLimits);
  }

  private void writeStream(StreamKey key, long firstSequence, long nextSequence, byte[] payload) {
    long payloadBytes = (nextSequence - firstSequence) * payload.length;
    rows.put(
        new Encoder(7).putByte(3).put(key).toBytes(),
        new Encoder(24)
            .putLong(firstSequence)
            .putLong(nextSequence)
            .putLong(payloadBytes)
            .toBytes());
    for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
      Encoder page = new Encoder(128).putInt(1).putLong(sequence).putLong(1).putLong(2);
      page.putLong(Long.MAX_VALUE).putEnum(Event.Kind.APPLICATION).putBoolean(true);
      rows.put(
          new Encoder(15).putByte(4).put(key).putLong(sequence).toBytes(),
          ClientIds.write(page, SUBSTATION).putBytes(payload).toBytes());
    }
  }

  private static byte[] createRosterKey(ClientId client) {
    return ClientIds.write(new Encoder(6).putByte(6), client).toBytes();
  }

  private Executor resumeExecutor() {
    Executor executor = new Executor(store, new GridStateMachine(), 0);
    executor.resumeFrom(1, 0, GroupLimits.DEFAULT);
    return executor;
  }

  private static Credential createCredential(long generation) {
    return new Credential(0, SUBSTATION, generation, VerificationKey.NONE, new byte[0]);
  }

  private Object callStore(String method, Object[] arguments) {
    return switch (method) {
      case "get" -> rows.get((byte[]) arguments[0]);
      case "put" -> rows.put((byte[]) arguments[0], (byte[]) arguments[1]);
      case "delete" -> rows.remove((byte[]) arguments[0]);
      case "scan" ->
          rows.subMap((byte[]) arguments[0], (byte[]) arguments[1]).entrySet().stream()
              .limit((int) arguments[2])
              .map(Map.Entry::copyOf)
              .toList();
      case "createNonBlockingReader" -> NonBlockingReader.IMMEDIATE;
      case "getMemtableBytes" -> Long.MAX_VALUE;
      case "keepInMemory" -> null;
      default -> throw new UnsupportedOperationException(method);
    };
  }
}
