package io.gridcast.audit.recorder;

import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.OverloadedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RequestTimeoutException;
import io.gridcast.client.Result;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.RecordWrite;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Submits messages and records them with their results. One thread at a time may submit. */
final class CallRecorder {
  private static final int MAX_PADDING_BYTES = 256;
  private static final int MAX_RECORD_BYTES = 16 * 1024;
  private static final int LARGE_RECORD_BYTES = 64 * 1024;

  /** Half of the telemetry and of the multicasts go to one member, which proposes them. */
  private static final int MAX_BULK_BYTES = 8192;

  private record Answer(long version, long value) {}

  private record Request(byte[] payload, long value, Function<byte[], Answer> decoder) {}

  private final Random random;
  private final List<Call> calls = new ArrayList<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private volatile boolean writesLargeRecords;
  private long lastId;

  CallRecorder(long seed) {
    random = new Random(seed);
  }

  void continueHistory(History prefix) {
    calls.addAll(prefix.calls());
    completions.addAll(prefix.completions());
    lastId = calls.get(calls.size() - 1).id();
  }

  void setLargeRecords(boolean enabled) {
    writesLargeRecords = enabled;
  }

  CompletableFuture<Completion> submitCall(
      GroupClient client, Call.Kind kind, int substation, int key, Duration expiry) {
    long id = ++lastId;
    Request request = createRequest(id, kind, substation, key, expiry);
    SendOptions options =
        SendOptions.DEFAULT.withExpiry(expiry).withUrgent(kind == Call.Kind.COMMAND);
    long digest = Digests.computeDigest(request.payload);
    long invokeMicros = Clock.readMicros();
    CompletableFuture<Result> future =
        switch (kind) {
          case POINT_READ, RECORD_READ -> client.query(request.payload, options);
          case MULTICAST -> client.multicast(request.payload, options);
          default -> client.update(request.payload, options);
        };
    // The expiry counts from an instant within the call, so the call's end bounds it.
    long expiryMicros = Clock.readMicros() + expiry.toMillis() * 1000;
    calls.add(
        new Call(
            id,
            client.getGroup(),
            client.getClientId().toString(),
            kind,
            substation,
            key,
            request.value,
            digest,
            request.payload.length,
            invokeMicros,
            expiryMicros));
    return future.handle(
        (result, failure) -> {
          Completion completion =
              failure == null ? createSuccess(id, request, result) : createFailure(id, failure);
          completions.add(completion);
          return completion;
        });
  }

  boolean isIdle() {
    return completions.size() == calls.size();
  }

  History createHistory(List<Subscriber> subscribers, List<Phase> phases) {
    return new History(
        History.VERSION, List.copyOf(calls), List.copyOf(completions), subscribers, phases);
  }

  private Request createRequest(long id, Call.Kind kind, int substation, int key, Duration expiry) {
    PointId point = PointId.ofNumber(key);
    return switch (kind) {
      case TELEMETRY, ALARM -> {
        PointUpdate update =
            new PointUpdate(point, (double) id)
                .withAlarm(kind == Call.Kind.ALARM)
                .withAttachment(
                    createData(id, kind == Call.Kind.ALARM ? MAX_PADDING_BYTES : MAX_BULK_BYTES));
        yield new Request(
            update.encode(),
            id,
            bytes -> {
              PointUpdate.Receipt receipt = update.decodeResult(bytes);
              return new Answer(receipt.version(), (long) receipt.previousValue());
            });
      }
      case RECORD_WRITE -> {
        byte[] data = createData(id, MAX_RECORD_BYTES);
        RecordWrite write =
            new RecordWrite(
                key, writesLargeRecords ? Arrays.copyOf(data, LARGE_RECORD_BYTES) : data);
        yield new Request(
            write.encode(),
            Digests.computeDigest(write.data()),
            bytes -> new Answer(write.decodeResult(bytes).version(), 0));
      }
      case COMMAND -> {
        Command command =
            new Command(
                    substation,
                    point,
                    Command.Action.DIRECT_OPERATE,
                    Command.Type.SET_POINT,
                    (double) id)
                .withLifetime((int) expiry.toMillis());
        yield new Request(
            command.encode(),
            id,
            bytes -> new Answer(command.decodeResult(bytes).commandNumber(), 0));
      }
      case MULTICAST -> new Request(createData(id, MAX_BULK_BYTES), id, bytes -> new Answer(0, 0));
      case POINT_READ -> {
        GridQuery.ReadPoint query = new GridQuery.ReadPoint(substation, point);
        yield new Request(
            query.encode(),
            0,
            bytes ->
                query
                    .decodeResult(bytes)
                    .map(state -> new Answer(state.version(), (long) state.value()))
                    .orElse(new Answer(0, 0)));
      }
      case RECORD_READ -> {
        GridQuery.ReadRecord query = new GridQuery.ReadRecord(substation, key);
        yield new Request(
            query.encode(),
            0,
            bytes ->
                query
                    .decodeResult(bytes)
                    .map(
                        stored ->
                            new Answer(
                                stored.info().version(), Digests.computeDigest(stored.data())))
                    .orElse(new Answer(0, 0)));
      }
    };
  }

  private byte[] createData(long id, int maxBytes) {
    byte[] data = new byte[Long.BYTES + random.nextInt(maxBytes)];
    random.nextBytes(data);
    return ByteBuffer.wrap(data).putLong(id).array();
  }

  private static Completion createSuccess(long id, Request request, Result result) {
    long returnMicros = Clock.readMicros();
    Answer answer;
    String error = "";
    try {
      answer = request.decoder.apply(result.value());
    } catch (RuntimeException e) {
      answer = new Answer(-1, 0); // No correct answer has this version.
      error = e.getClass().getSimpleName();
    }
    return new Completion(
        id,
        Completion.Outcome.APPLIED,
        returnMicros,
        result.logIndex(),
        result.timestampMicros(),
        answer.version,
        answer.value,
        error);
  }

  /** Classifies {@code failure} by the table of exceptions in docs/reference/client.md. */
  private static Completion createFailure(long id, Throwable failure) {
    if (failure instanceof RejectedException rejection) {
      MessagePosition position = rejection.getPosition();
      return new Completion(
          id,
          Completion.Outcome.NOT_APPLIED,
          Clock.readMicros(),
          position.logIndex(),
          position.timestampMicros(),
          0,
          0,
          "RejectedException");
    }
    boolean notApplied =
        failure instanceof ExpiredException
            || failure instanceof RevokedException
            || failure instanceof HistoryChangedException
            || failure instanceof OverloadedException
            || failure instanceof ClientClosedException
            || (failure instanceof RequestTimeoutException timeout && !timeout.wasSent());
    return new Completion(
        id,
        notApplied ? Completion.Outcome.NOT_APPLIED : Completion.Outcome.UNKNOWN,
        Clock.readMicros(),
        0,
        0,
        0,
        0,
        failure.getClass().getSimpleName());
  }
}
