package io.gridcast.replica.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation.Kind;
import io.gridcast.protocol.OutboxSequences;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.ExecutorFixture;
import io.gridcast.replica.execution.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamsTest {
  private static final long SEED = 1;
  private static final ClientId FLOODER = ClientId.ofSubstation(0);
  private static final ClientId QUIET = ClientId.ofSubstation(1);
  private static final StreamKey ALARMS = StreamKey.resolve(StreamId.ROLE, ClientId.ofConsole(0));
  private static final GroupLimits SMALL_STREAMS = new GroupLimits(5120, 6, 900);

  private final ExecutorFixture fixture = new ExecutorFixture();

  @Test
  void keepsASendersAlarmsWhileAnotherOverflowsTheStream() {
    fixture.declareLimits(SMALL_STREAMS, 0, 1, 2, 3);
    for (int round = 0; round < 30; round++) {
      broadcastAlarms(QUIET, 1, 50);
      for (int request = 0; request < 4; request++) {
        broadcastAlarms(FLOODER, 250, 500);
      }
    }

    List<Event> alarms = fixture.readStream(ALARMS);
    assertThat(alarms.stream().filter(event -> QUIET.equals(event.sender())).count()).isEqualTo(30);
    assertThat(alarms.get(alarms.size() - 1).sequence()).isEqualTo(30_030);
    assertThat(fixture.countStoredBytes()).isLessThan(12 << 20);
  }

  @Test
  void keepsTheNewestEventsWhileNewSendersShrinkTheShares() {
    fixture.declareLimits(SMALL_STREAMS, 0, 1, 2, 3);
    for (int substation = 0; substation < 20; substation++) {
      for (int request = 0; request < 120; request++) {
        fixture.commitOperations(FLOODER, Kind.MULTICAST, 1, new byte[8192]);
        fixture.commitOperations(
            ClientId.ofSubstation(substation), Kind.MULTICAST, 8, new byte[8192]);

        // The newest 128 KiB are within the smallest share.
        Streams streams = fixture.executor.getStreams();
        long nextSequence = streams.getExtent(StreamKey.GROUP).nextSequence();
        for (long sequence = Math.max(1, nextSequence - 16); sequence < nextSequence; sequence++) {
          assertThat(streams.readEvents(StreamKey.GROUP, sequence).get(0).sequence())
              .isEqualTo(sequence);
        }
      }
    }
  }

  @Test
  void staysWithinItsCapacityWhileItPassesOverManySmallPages() {
    fixture.declareLimits(SMALL_STREAMS, 0, 1, 2, 3);
    for (int page = 0; page < 6000; page++) {
      fixture.commitOperations(QUIET, Kind.MULTICAST, 1, new byte[0]);
      fixture.commitOperations(FLOODER, Kind.MULTICAST, 1, new byte[16_384]);
    }
    for (int request = 0; request < 2000; request++) {
      fixture.commitOperations(
          ClientId.ofSubstation(2 + request / 50), Kind.MULTICAST, 4, new byte[16_384]);
      fixture.executor.sealCheckpoint();
      Decoder header = new Decoder(fixture.store.get(StateKeys.getStreamKey(StreamKey.GROUP)));
      header.getLong(); // The first, next and eviction sequence numbers precede the size.
      header.getLong();
      header.getLong();
      assertThat(header.getLong()).isBetween(5L << 20, 6L << 20);
    }
  }

  @Test
  void spreadsAPassOverManySmallPagesAcrossAppends() {
    fixture.declareLimits(SMALL_STREAMS, 0, 1, 2, 3);
    for (int page = 0; page < 15_000; page++) {
      fixture.commitOperations(QUIET, Kind.MULTICAST, 1, new byte[0]);
      fixture.commitOperations(FLOODER, Kind.MULTICAST, 1, new byte[16_384]);
    }
    fixture.restoreFromCheckpoint(); // A successor has no summaries, so it reads each page.

    // A third sender restarts the eviction.
    fixture.commitOperations(ClientId.ofSubstation(2), Kind.MULTICAST, 1, new byte[0]);
    int maxScanCount = 0;
    for (int page = 0; page < 200; page++) {
      fixture.store.scanCount = 0;
      fixture.commitOperations(FLOODER, Kind.MULTICAST, 1, new byte[16_384]);
      maxScanCount = Math.max(maxScanCount, fixture.store.scanCount);
    }

    assertThat(maxScanCount).isBetween(64, 1100);
  }

  @Test
  void keepsTenMinutesOfAlarmsAtTenTimesTheGroupsRate() {
    for (int request = 0; request < 6000; request++) {
      broadcastAlarms(ClientId.ofSubstation(request % 13), 83, 50);
    }

    assertThat(fixture.readStream(ALARMS).size()).isEqualTo(830 * 600);
  }

  @Test
  void keepsTenMinutesOfUpdatesAndABurstAndLargeRecords() {
    for (int second = 0; second < 600; second++) {
      fixture.nowMicros += 1_000_000;
      fixture.commitOperations(ClientId.ofSubstation(second % 13), Kind.UPDATE, 83, new byte[400]);
    }
    for (int request = 0; request < 104; request++) {
      fixture.commitOperations(
          ClientId.ofSubstation(request % 13), Kind.UPDATE, 250, new byte[200]);
    }
    for (int record = 0; record < 66; record++) {
      fixture.commitOperations(FLOODER, Kind.UPDATE, 1, new byte[65_536]);
    }

    assertThat(fixture.readStream(StreamKey.GROUP).size()).isEqualTo(83 * 600 + 26_000 + 66);
  }

  @Test
  void dropsOldPagesFromBeforeARestoreAndThenItsOwn() {
    for (int sequence = 1; sequence <= 200; sequence++) {
      fixture.nowMicros += 20_000_000;
      fixture.commitOperations(FLOODER, Kind.MULTICAST, 1, new byte[65_536]);
      if (sequence == 100) {
        fixture.restoreFromCheckpoint();
      }
    }

    assertThat(fixture.executor.getStreams().getExtent(StreamKey.GROUP).firstSequence())
        .isEqualTo(122);
    assertThat(
            fixture.store.entries.values().stream().filter(value -> value.length > 65_536).count())
        .isEqualTo(79);
  }

  @Test
  void evictsAlikeAndWithinItsCapacityWithAndWithoutRestores() {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    ExecutorFixture successor = new ExecutorFixture();
    List<ExecutorFixture> replicas = List.of(fixture, successor);
    replicas.forEach(replica -> replica.declareLimits(SMALL_STREAMS, 0, 1, 2, 3));
    for (int step = 1; step <= 6000; step++) {
      ClientId sender = ClientId.ofSubstation(random.nextInt(1 + random.nextInt(1 + step / 100)));
      byte[] payload = new byte[random.nextInt(1 << random.nextInt(17))];
      int count = 1 + random.nextInt(4);
      for (ExecutorFixture replica : replicas) {
        replica.nowMicros += 300_000;
        replica.commitOperations(sender, Kind.MULTICAST, count, payload);
      }
      if (step % 100 == 0) {
        successor.restoreFromCheckpoint();
        assertThat(fixture.countStoredBytes()).isLessThan(6 << 20);
        assertThat(successor.store.entries.keySet().toArray())
            .isEqualTo(fixture.store.entries.keySet().toArray());
        assertThat(successor.store.entries.values().toArray())
            .isEqualTo(fixture.store.entries.values().toArray());
      }
    }
  }

  @Test
  void dropsExpiredEventsBehindALiveOneFromAFullOutbox() {
    assertThat(sendEvent(3_600_000_000L)).isTrue();
    for (int count = 0; count < 255; count++) {
      assertThat(sendEvent(5_000_000)).isTrue();
    }
    assertThat(sendEvent(5_000_000)).isFalse();
    fixture.restoreFromCheckpoint();
    fixture.nowMicros += 5_000_000;

    assertThat(sendEvent(5_000_000)).isTrue();
    StreamKey outbox = StreamKey.resolve(StreamId.OUTBOX, QUIET);
    assertThat(fixture.readStream(outbox)).extracting(Event::sequence).containsExactly(1L, 257L);
    fixture.commitOperations(QUIET, Kind.ACKNOWLEDGE, 1, new Encoder(8).putLong(100).toBytes());
    assertThat(fixture.readStream(outbox)).extracting(Event::sequence).containsExactly(257L);
    assertThat(fixture.executor.getStreams().getExtent(outbox).firstSequence()).isEqualTo(257);
  }

  @Test
  void acknowledgementRemovesOnlyTheEventsThatItNames() {
    List<Event> events = sendEvents(5);

    acknowledgeEvents(Acknowledgement.createExact(List.of(events.get(1), events.get(3))));
    assertThat(readOutbox()).extracting(Event::sequence).containsExactly(1L, 3L, 5L);
    acknowledgeEvents(new Acknowledgement(2, 4, events.get(3).timestampMicros(), List.of()));
    assertThat(readOutbox()).extracting(Event::sequence).containsExactly(1L, 5L);
  }

  @Test
  void acknowledgementOfAnotherHistoryRemovesNothing() {
    List<Event> events = sendEvents(3);
    Event last = events.get(2);
    Event shifted =
        new Event(
            last.sequence(),
            last.logIndex(),
            last.timestampMicros(),
            last.expiryMicros(),
            last.kind(),
            last.topic(),
            last.sender(),
            new byte[] {7});

    // After a replay the event has the same time, and after a restore a later one.
    acknowledgeEvents(Acknowledgement.createExact(List.of(events.get(0), shifted)));
    acknowledgeEvents(new Acknowledgement(1, 3, last.timestampMicros() - 1, List.of()));

    assertThat(readOutbox()).hasSize(3);
  }

  @Test
  void checksumReadNamesTheEventsOfItsRangeAndRemovesNone() {
    List<Event> events = sendEvents(4);
    Acknowledgement range = new Acknowledgement(2, 3, Acknowledgement.ANY_TIMESTAMP, List.of());

    byte[] value =
        fixture.commitOperations(QUIET, Kind.READ_CHECKSUMS, 1, range.encode()).get(0).value();

    assertThat(value)
        .isEqualTo(
            new Encoder(8)
                .putInt(Acknowledgement.computeChecksum(events.get(1)))
                .putInt(Acknowledgement.computeChecksum(events.get(2)))
                .toBytes());
    assertThat(readOutbox()).hasSize(4);
  }

  @Test
  void sequenceReadOmitsRemovedEventsAndRemovesNone() {
    List<Event> events = sendEvents(5);
    acknowledgeEvents(Acknowledgement.createExact(List.of(events.get(1))));
    byte[] range = Acknowledgement.createCumulative(4).encode();

    byte[] value = fixture.commitOperations(QUIET, Kind.READ_SEQUENCES, 1, range).get(0).value();

    assertThat(Decoder.decode(value, OutboxSequences::readFrom).sequences())
        .containsExactly(1L, 3L, 4L);
    assertThat(readOutbox()).hasSize(4);
  }

  private List<Event> sendEvents(int count) {
    for (int index = 0; index < count; index++) {
      fixture.nowMicros += 1000;
      assertThat(sendEvent(5_000_000)).isTrue();
    }
    return readOutbox();
  }

  private List<Event> readOutbox() {
    return fixture.readStream(StreamKey.resolve(StreamId.OUTBOX, QUIET));
  }

  private void acknowledgeEvents(Acknowledgement acknowledgement) {
    fixture.commitOperations(QUIET, Kind.ACKNOWLEDGE, 1, acknowledgement.encode());
  }

  private boolean sendEvent(long lifetimeMicros) {
    List<Boolean> results = new ArrayList<>();
    fixture.commitUpdate(
        QUIET,
        (message, transaction) ->
            results.add(
                transaction.sendEvent(
                    QUIET, new byte[1], message.timestampMicros() + lifetimeMicros)));
    return results.get(0);
  }

  private void broadcastAlarms(ClientId sender, int count, int payloadBytes) {
    fixture.nowMicros += 100_000;
    fixture.updateHandler =
        (message, transaction) ->
            transaction.broadcastEvent(
                Role.CONSOLE, "grid", message.payload(), Transaction.NO_EXPIRY);
    fixture.commitOperations(sender, Kind.UPDATE, count, new byte[payloadBytes]);
  }
}
