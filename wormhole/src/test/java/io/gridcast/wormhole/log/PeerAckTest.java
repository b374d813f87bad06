package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.core.MemoryStorage;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.PeerAck;
import io.gridcast.wormhole.log.ControlMessage.Ping;
import io.gridcast.wormhole.log.ControlMessage.Suspicion;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Host 0 follows host 6, and the test writes every frame that it receives. */
class PeerAckTest {
  private static final int COORDINATOR_HOST = 6;
  private static final long BOOT_ID = 1;

  private final MemoryStorage storage = new MemoryStorage();
  private final List<byte[]> sentFrames = new ArrayList<>();
  private final CellLog log;
  private long nowNanos;

  PeerAckTest() {
    WormholePorts ports =
        createStub(
            WormholePorts.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getNanos" -> nowNanos;
                  case "getWallMicros" -> nowNanos / 1000;
                  case "getRandomLong", "getMachineBootId" -> BOOT_ID;
                  case "getSyncedMicros" -> 0L;
                  case "sendControl" -> sentFrames.add((byte[]) arguments[1]);
                  default -> null;
                });
    log =
        new CellLog(
            TestLogs.SETTINGS,
            new CellId(1),
            ports,
            storage,
            createStub(LogApplication.class, (proxy, method, arguments) -> null));
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 0, 1", "3, 2, 0, 0", "1, 1, 0, 0", "1, 3, 0, 0", "1, 2, 9, 0"})
  void countsOnlyAcksForThisBootTermAndBranch(
      long receiverBootId, long term, long branchId, long expectedCommitIndex) {
    receiveRecord(LogPosition.START, 2, 1, 1);
    for (int host = 1; host <= 4; host++) {
      log.onFrame(
          host, new ControlFrame(BOOT_ID, receiverBootId, term, branchId, createAck(1)).encode());
    }
    assertThat(log.getStatus().commitIndex()).isEqualTo(expectedCommitIndex);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 1", "1, 0, 0", "3, 0, 0", "2, 9, 0"})
  void commitsByItsOwnSyncAndThreeAcksOfItsTermAndBranch(
      long term, long branchId, long expectedCommitIndex) {
    receiveRecord(LogPosition.START, 2, 1, 1);
    for (int host = 1; host <= 3; host++) {
      assertThat(log.getStatus().commitIndex()).isZero();
      log.onFrame(
          host, new ControlFrame(BOOT_ID, BOOT_ID, term, branchId, new PeerAck(1)).encode());
    }
    assertThat(log.getStatus().commitIndex()).isEqualTo(expectedCommitIndex);
    assertThat(log.getStatus().term()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void countsAndSendsNoOwnAckBeforeItsAdmissionAndSync(long admitIndex, boolean isSynced) {
    receiveMessage(1, 0, new Ping(1, 0, 0, 0, 0, true));
    if (!isSynced) {
      storage.setBackground(sync -> {});
    }
    receiveRecord(LogPosition.START, 1, 1, admitIndex);
    for (int host = 1; host <= 3; host++) {
      receiveMessage(host, 1, new PeerAck(1));
    }
    assertThat(log.getStatus().commitIndex()).isZero();
    assertThat(listSentMessages()).noneMatch(PeerAck.class::isInstance);
  }

  @Test
  void sendsAcksOnlyWhileAHostRequestsThem() {
    receiveMessage(1, 0, new Ping(1, 0, 0, 0, 0, true));
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 1);
    receiveMessage(1, 1, new Ping(2, 0, 0, 0, 0, false));
    receiveRecord(first, 1, 1, 1);

    assertThat(listSentMessages())
        .filteredOn(PeerAck.class::isInstance)
        .containsExactly(new PeerAck(1));
  }

  @Test
  void countsTwoBootsOfOneHostOnce() {
    receiveRecord(LogPosition.START, 1, 1, 1);
    for (int host = 1; host <= 2; host++) { // Its own sync is the third.
      receiveMessage(host, 1, createAck(1));
      log.onFrame(host, new ControlFrame(BOOT_ID + 2, BOOT_ID, 1, 0, createAck(1)).encode());
    }
    assertThat(log.getStatus().commitIndex()).isZero();
  }

  @Test
  void commitsRecordOfEarlierTermOnlyThroughRecordOfCurrentTerm() {
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 1);
    receiveRecord(first, 2, 2, 1);

    receiveQuorumAcks(2, 1);
    assertThat(log.getStatus().commitIndex()).isZero();

    receiveQuorumAcks(2, 2);
    assertThat(log.getStatus().commitIndex()).isEqualTo(2);
  }

  @Test
  void doesNotCommitUnverifiedSuffix() {
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 1);
    receiveRecord(first, 1, 1, 1);
    receiveMessage(
        COORDINATOR_HOST, 2, new Append(1, first.hash(), 0, 2, 1, false, false, List.of()));

    receiveQuorumAcks(2, 2);

    assertThat(log.getStatus().commitIndex()).isZero();
  }

  @Test
  void acknowledgesOnlyAfterAdmission() {
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 0);
    assertThat(collectAcksAfterSilence()).isEmpty();

    receiveRecord(first, 1, 1, 1);
    assertThat(collectAcksAfterSilence()).containsOnly(2L);
  }

  @Test
  void acknowledgesOnlySyncedRecords() {
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 1);
    storage.setBackground(sync -> {});
    receiveRecord(first, 1, 1, 1);

    assertThat(collectAcksAfterSilence()).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotAcknowledgeAfterPromisingLaterTerm(boolean isCold) {
    LogPosition first = receiveRecord(LogPosition.START, 1, 1, 1);
    nowNanos += Duration.ofMillis(40).toNanos();
    receiveMessage(1, 1, new ControlMessage.Vote(1, isCold, false, 2, first));

    assertThat(log.getStatus().term()).isEqualTo(2);
    assertThat(collectAcksAfterSilence()).isEmpty();
  }

  @Test
  void hostThatHaltsBeforeItsAdmissionIsSyncedIsNoVoter() {
    Queue<Runnable> writes = new ArrayDeque<>();
    storage.setBackground(writes::add);
    receiveRecord(LogPosition.START, 1, 1, 1);
    receiveQuorumAcks(1, 1);
    receiveMessage(
        COORDINATOR_HOST, 1, new Append(1, Digest.ZERO, 1, 1, 1, false, false, List.of()));

    while (!writes.isEmpty()) {
      writes.remove().run();
    }

    assertThat(log.getStatus().halted()).isTrue();
    assertThat(log.getStatus().voter()).isFalse();
  }

  private LogPosition receiveRecord(
      LogPosition previous, long term, long termStartIndex, long admitIndex) {
    LogRecord record =
        new LogRecord(term, 0, 0, 0, LogRecord.Kind.ORDINARY, List.of(), new byte[0]);
    receiveMessage(
        COORDINATOR_HOST,
        term,
        new Append(
            previous.index(),
            previous.hash(),
            0,
            termStartIndex,
            admitIndex,
            false,
            false,
            List.of(record)));
    log.poll();
    return previous.appendRecord(record);
  }

  private void receiveQuorumAcks(long term, long index) {
    for (int host = 1; host <= 4; host++) {
      receiveMessage(host, term, createAck(index));
    }
  }

  private void receiveMessage(int sender, long term, ControlMessage message) {
    log.onFrame(sender, new ControlFrame(BOOT_ID, BOOT_ID, term, 0, message).encode());
  }

  private List<Long> collectAcksAfterSilence() {
    nowNanos += Duration.ofMillis(30).toNanos();
    log.poll();
    return listSentMessages().stream()
        .map(message -> message instanceof Suspicion suspicion ? suspicion.syncedIndex() : 0L)
        .filter(index -> index > 0)
        .toList();
  }

  private List<ControlMessage> listSentMessages() {
    return sentFrames.stream()
        .map(frame -> Decoder.decode(frame, ControlFrame::readFrom).message())
        .toList();
  }

  private static Suspicion createAck(long index) {
    return new Suspicion(index, true, LogPosition.START);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
