package io.gridcast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.verified.Round;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The grid application's direct part in a replica's executor, with records that the test writes.
 */
class DeferredCallTest implements ApplyListener {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(1);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final int VALIDATED_POINT = 20;
  private static final ExtensionManifest MANIFEST =
      ExtensionManifest.parse(
          "name = test\nclass = Unused\nsubstations = 1\nwatch = 10\nvalidate = 20"
              .getBytes(UTF_8));

  private enum Fault {
    TIMEOUT,
    ABORT,
    ERROR
  }

  private final Executor executor = new Executor(new MemoryStateStore(), null, 0);
  private final Map<ClientId, Long> sequences = new HashMap<>();
  private final List<ReplicaFrame.Reply> replies = new ArrayList<>();
  private long nowMicros = 1_000_000_000;
  private long expiryMicros = Transaction.NO_EXPIRY;

  @ParameterizedTest
  @EnumSource
  void faultyValidationStopsTheCommandForEveryClaimant(Fault fault) {
    CommandClaim claim = issueCommand(VALIDATED_POINT);

    commitUpdate(SUBSTATION, claim.encode());
    commitFault(fault);

    assertThat(getLastOutcome().succeeded()).isTrue();
    CommandClaim.Receipt receipt = claim.decodeResult(getLastOutcome().value());
    assertThat(receipt.status()).isEqualTo(CommandClaim.Status.COMPLETED);
    assertThat(receipt.refusal()).startsWith("refused by extension test: its validation failed");
    assertClaimIsRefused(claim);
  }

  @Test
  void validationThatOutlastsItsClaimStopsTheCommand() {
    CommandClaim claim = issueCommand(VALIDATED_POINT);
    expiryMicros = nowMicros + 1_000_000;
    commitUpdate(SUBSTATION, claim.encode());
    expiryMicros = Transaction.NO_EXPIRY;

    commitFault(Fault.TIMEOUT);

    assertThat(replies.get(replies.size() - 1).status()).isEqualTo(ReplicaFrame.Status.EXPIRED);
    assertClaimIsRefused(claim);
  }

  @ParameterizedTest
  @EnumSource
  void refusalIsStoredAlthoughTheReserveIsFull(Fault fault) {
    CommandClaim claim = issueCommand(VALIDATED_POINT);
    fillReserve();

    commitUpdate(SUBSTATION, claim.encode());
    commitFault(fault);

    assertClaimIsRefused(claim);
  }

  @ParameterizedTest
  @EnumSource
  void faultyValidationOfAKeyedCommandRefusesItsRepetition(Fault fault) {
    executor.setExtendedApplication(new ExtendedGridStateMachine(MANIFEST, null));
    byte[] keyed = new KeyedCommand("a", createCommand(VALIDATED_POINT)).encode();
    commitUpdate(CONSOLE, keyed);
    commitFault(fault);
    assertThat(getLastOutcome().succeeded()).isFalse();
    String reason = getLastReason();

    nowMicros += 60_000_000;
    commitUpdate(CONSOLE, keyed);

    assertThat(executor.getRounds().findOpenRound()).as("another validation").isNull();
    assertThat(getLastOutcome().succeeded()).isFalse();
    assertThat(getLastReason()).isEqualTo(reason).contains("its validation failed");
  }

  @Test
  void heartbeatThatWaitsInTheQueueKeepsItsDeadline() {
    CommandClaim claim = issueCommand(VALIDATED_POINT);
    GatewayLeaseUpdate acquisition = new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 7);
    commitUpdate(SUBSTATION, acquisition.encode());
    long connectionId = acquisition.decodeResult(getLastOutcome().value()).connectionId();
    commitUpdate(
        SUBSTATION, new CommandClaim(claim.commandNumber(), 7, claim.expiryMicros()).encode());
    long heartbeatMicros = nowMicros;
    List<ConnectionRecord> records = List.of(new ConnectionRecord.Heartbeat(heartbeatMicros));
    commitUpdate(SUBSTATION, new ConnectionAppend(7, connectionId, 0, 0, records).encode());

    commitFault(Fault.TIMEOUT);

    StreamKey stream = StreamKey.GROUP;
    long lastSequence = executor.getStreams().getExtent(stream).nextSequence() - 1;
    List<Event> events = executor.getStreams().readEvents(stream, lastSequence);
    Event event = events.get(events.size() - 1);
    ConnectionStatus status = (ConnectionStatus) GridUpdate.decode(event.payload());
    assertThat(event.timestampMicros()).isGreaterThan(heartbeatMicros);
    assertThat(event.timestampMicros() + status.topicalMillis() * 1000L)
        .isEqualTo(heartbeatMicros + GatewayLeaseState.TOPICAL_DURATION_MICROS);
  }

  @Test
  void resultEndsWithTheClaimWhoseValidationFailed() {
    CommandClaim first = issueCommand(VALIDATED_POINT);
    CommandClaim second = issueCommand(VALIDATED_POINT);
    commitUpdate(SUBSTATION, first.encode());
    commitUpdate(SUBSTATION, second.encode());
    commitUpdate(SUBSTATION, second.encode());
    commitFault(Fault.ERROR);

    // The worker has made the second claim on a state without the refusal.
    commitResult(encodeRejection(false), new Outcome(true, new byte[0]).encode());

    assertThat(getLastReason()).contains("status=COMPLETED; refused by extension");
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "ABORT"})
  void faultyValidationsAreThrottledAndRefuseNothingElse(Fault fault) {
    CommandClaim unvalidated = issueCommand(VALIDATED_POINT + 1);
    List<CommandClaim> claims = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      claims.add(issueCommand(VALIDATED_POINT));
    }
    for (CommandClaim claim : claims.subList(0, 2)) {
      commitUpdate(SUBSTATION, claim.encode());
      commitFault(fault);
    }

    commitUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(11), 1).encode());
    assertThat(getLastOutcome().succeeded()).isTrue();
    commitUpdate(SUBSTATION, unvalidated.encode());
    assertThat(getLastOutcome().succeeded()).isTrue();
    commitUpdate(SUBSTATION, claims.get(2).encode());
    assertThat(executor.getRounds().findOpenRound()).isNull();
    assertThat(getLastReason()).contains("send it again later");

    nowMicros += 8_000_000;
    commitUpdate(SUBSTATION, claims.get(2).encode());
    assertThat(executor.getRounds().findOpenRound()).isNotNull();
  }

  @Test
  void abortedEventsCostOneWorkerIn8Seconds() {
    executor.setExtendedApplication(new ExtendedGridStateMachine(MANIFEST, null));
    int faultCount = 0;
    for (int step = 0; step < 400; step++) {
      nowMicros += 100_000;
      commitUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(10), step).encode());
      assertThat(getLastOutcome().succeeded()).isTrue();
      commitTimerRecord();
      if (executor.getRounds().findOpenRound() != null) {
        commitFault(Fault.ABORT);
        faultCount++;
      }
    }
    assertThat(faultCount).isBetween(5, 7);
  }

  @Test
  void backlogOfExpensiveEventsStopsExceedingTheCallsBudget() {
    Map<Long, Integer> eventCountsByTime = new HashMap<>();
    executor.setDirectApplication(
        new ExtendedGridStateMachine(
            MANIFEST,
            new GridExtension() {
              @Override
              public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
                if (eventCountsByTime.merge(grid.getTimeMicros(), 1, Integer::sum) > 100) {
                  throw new IllegalStateException("the call's budget is 100 events");
                }
              }
            }));
    for (int value = 0; value < 1000; value++) {
      nowMicros += 1000;
      commitUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(10), value).encode());
    }

    advanceSeconds(60);

    assertThat(eventCountsByTime.values()).filteredOn(count -> count > 100).hasSize(1);
    assertThat(eventCountsByTime.values().stream().mapToInt(count -> count).sum()).isEqualTo(1101);
  }

  @Test
  void timerThatComesDueWithoutTheExtensionFiresAfterItsReturn() {
    List<String> firedNames = new ArrayList<>();
    StateMachine extended =
        new ExtendedGridStateMachine(
            MANIFEST,
            new GridExtension() {
              @Override
              public byte[] applyUpdate(Message message, GridContext grid) {
                grid.setTimer(1, "due", grid.getTimeMicros() + 1_000_000);
                return new byte[0];
              }

              @Override
              public void onTimer(int substation, String name, GridContext grid) {
                firedNames.add(name);
              }
            });
    executor.setDirectApplication(extended);
    commitUpdate(CONSOLE, new byte[0]);

    executor.setDirectApplication(new GridStateMachine());
    advanceSeconds(60);
    assertThat(firedNames).isEmpty();
    executor.setDirectApplication(extended);
    advanceSeconds(2);

    assertThat(firedNames).containsExactly("due");
    assertThat(executor.getTimerDueMicros()).isEqualTo(Long.MAX_VALUE);
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    replies.add((ReplicaFrame.Reply) Decoder.decode(reply, ReplicaFrame::readFrom));
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}

  /**
   * Issues a command without the extension, which then becomes active. Returns a gateway's claim.
   */
  private CommandClaim issueCommand(int point) {
    executor.setDirectApplication(new GridStateMachine());
    Command command = createCommand(point);
    commitUpdate(CONSOLE, command.encode());
    Command.Receipt receipt = command.decodeResult(getLastOutcome().value());
    executor.setExtendedApplication(new ExtendedGridStateMachine(MANIFEST, null));
    return new CommandClaim(
        receipt.commandNumber(), GatewayLeaseState.NO_LEASE_ID, receipt.expiryMicros());
  }

  private static Command createCommand(int point) {
    return new Command(
            1, PointId.ofNumber(point), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
        .withLifetime(600_000);
  }

  /** Lengthens the substation's rows with essential calls, until not one more byte fits. */
  private void fillReserve() {
    executor.setLimits(new GroupLimits(1, GroupLimits.MIN_STREAM_MIB, 1));
    executor.setDirectApplication(
        new StateMachine() {
          @Override
          public byte[] applyUpdate(Message message, Transaction transaction) {
            Decoder decoder = new Decoder(message.payload());
            byte[] key = new Encoder(5).putByte(255).putInt(decoder.getInt()).toBytes();
            transaction.markEssential();
            transaction.put(key, new byte[decoder.getInt()]);
            return new byte[0];
          }

          @Override
          public byte[] answerQuery(Message message, StateReader state) {
            return new byte[0];
          }
        });
    tryWriteRow(0, 0);
    int rowIndex = 1;
    while (tryWriteRow(rowIndex, 50_000)) {
      rowIndex++;
    }
    int valueBytes = 0;
    for (int stepBytes = 1 << 16; stepBytes > 0; stepBytes /= 2) {
      while (tryWriteRow(0, valueBytes + stepBytes)) {
        valueBytes += stepBytes;
      }
    }
    assertThat(getLastReason()).startsWith("state quota exceeded");
    executor.setExtendedApplication(new ExtendedGridStateMachine(MANIFEST, null));
  }

  private boolean tryWriteRow(int rowIndex, int valueBytes) {
    nowMicros += 100_000;
    commitUpdate(SUBSTATION, new Encoder(8).putInt(rowIndex).putInt(valueBytes).toBytes());
    return getLastOutcome().succeeded();
  }

  private void assertClaimIsRefused(CommandClaim claim) {
    commitUpdate(SUBSTATION, claim.encode());
    assertThat(executor.getRounds().findOpenRound()).as("another validation").isNull();
    assertThat(getLastReason()).contains("status=COMPLETED; refused by extension");
  }

  private void commitFault(Fault fault) {
    if (fault == Fault.TIMEOUT) {
      nowMicros += 2_000_000;
      commitRecord(RecordHeader.Kind.TIMEOUT, new byte[0]);
    } else {
      commitResult(encodeRejection(fault == Fault.ABORT));
    }
  }

  private static byte[] encodeRejection(boolean isFaulty) {
    Encoder encoder = new Encoder(16).put(new Outcome(false, "fault".getBytes(UTF_8)));
    return (isFaulty ? encoder.putBoolean(true) : encoder).toBytes();
  }

  private void commitResult(byte[]... effects) {
    Round round = executor.getRounds().findOpenRound();
    commitRecord(RecordHeader.Kind.RESULT, round.encodeResult(List.of(effects)));
  }

  private void commitRecord(RecordHeader.Kind kind, byte[] body) {
    long roundIndex = executor.getRounds().findOpenRound().index();
    executor.applyRecord(createEntry(), MemberRecord.create(0, kind, roundIndex, body), this);
  }

  private void advanceSeconds(int secondCount) {
    for (int count = 0; count < secondCount; count++) {
      nowMicros += 1_000_000;
      commitTimerRecord();
    }
  }

  private void commitTimerRecord() {
    executor.applyTimerRecord(createEntry(), executor.getTimerSubject(), this);
  }

  private void commitUpdate(ClientId sender, byte[] payload) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, sender, 0, VerificationKey.NONE, signature),
            1,
            sequences.merge(sender, 1L, Long::sum),
            expiryMicros,
            0,
            false,
            List.of(new Operation(Operation.Kind.UPDATE, payload)));
    byte[] body = request.encode();
    SignedRequest signed = new SignedRequest(request, body, Digest.compute(body), signature);
    executor.applyEntry(createEntry(), List.of(signed), this);
  }

  private Outcome getLastOutcome() {
    return replies.get(replies.size() - 1).outcomes().get(0);
  }

  private String getLastReason() {
    return new String(getLastOutcome().value(), UTF_8);
  }

  private LogEntry.BatchCommitted createEntry() {
    return new LogEntry.BatchCommitted(executor.getAppliedIndex() + 1, nowMicros, Digest.ZERO);
  }
}
