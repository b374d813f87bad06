package io.gridcast.client.internal.stream;

import io.gridcast.base.BootClock;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import java.util.ArrayList;
import java.util.List;

/**
 * Acknowledges exactly the handled outbox events of one history, in the client's next request if
 * one follows soon. Loop thread only.
 */
final class OutboxAcknowledger {
  /** A busier consumer acknowledges at once, or its outbox could fill. */
  private static final int MAX_DEFERRED_EVENTS = 16;

  private final ClientCore core;
  private final OutboxBinding binding;
  private final SendOptions options;
  private final List<Event> unsentEvents = new ArrayList<>();
  private long firstUnsentAtNanos;
  private int inFlightCount;
  private boolean isDeferred;

  OutboxAcknowledger(ClientCore core, OutboxBinding binding) {
    this.core = core;
    this.binding = binding;
    this.options = SendOptions.DEFAULT.withHistoryNumber(core.getHistoryCount());
  }

  /** Acknowledges what the process that saved {@code cursor} may have handled last. */
  void acknowledgeEarlier(StreamCursor cursor) {
    if (cursor.firstSequence() < cursor.nextSequence()) {
      RangeAcknowledger.Range range = RangeAcknowledger.Range.createHandled(cursor);
      Operation read = range.createRead();
      core.getBudget().reserve(read);
      core.addAcknowledgement(
          range,
          createMessage(read, List.of(), BootClock.getNanos(), () -> acknowledgeEarlier(cursor)));
    }
  }

  void acknowledge(Event event) {
    if (unsentEvents.isEmpty()) {
      firstUnsentAtNanos = BootClock.getNanos();
    }
    unsentEvents.add(event);
    sendIfDue();
  }

  private void sendIfDue() {
    boolean isBusy = unsentEvents.size() > MAX_DEFERRED_EVENTS;
    if (!unsentEvents.isEmpty() && (inFlightCount == 0 || (isDeferred && isBusy))) {
      List<Event> events =
          unsentEvents.subList(0, Math.min(unsentEvents.size(), Acknowledgement.MAX_EVENTS));
      List<Event> copy = List.copyOf(events);
      events.clear();
      submitOperation(copy, !isBusy, firstUnsentAtNanos); // Its deferral counts from the call.
    }
  }

  private void submitOperation(List<Event> events, boolean isDeferrable, long submittedAtNanos) {
    PendingMessage message =
        createMessage(
            Operations.createAcknowledge(binding.createAcknowledgement(events)),
            events,
            submittedAtNanos,
            () -> submitOperation(events, false, BootClock.getNanos()));
    message.isDeferrable = isDeferrable;
    isDeferred = isDeferrable;
    core.addInternalMessage(message);
  }

  private PendingMessage createMessage(
      Operation operation, List<Event> events, long submittedAtNanos, Runnable retry) {
    ResultListener listener =
        new ResultListener() {
          @Override
          public void onResult(Result result) {
            binding.confirmEvents(events, result);
            inFlightCount--;
            sendIfDue();
          }

          @Override
          public void onFailure(GridcastException failure) {
            inFlightCount--;
            if (failure instanceof ExpiredException
                || failure instanceof OutcomeUnknownException
                || (failure instanceof RejectedException rejection && rejection.isTemporary())) {
              retry.run(); // An acknowledgement is idempotent.
            } else {
              sendIfDue();
            }
          }
        };
    PendingMessage message = new PendingMessage(operation, options, submittedAtNanos, listener);
    message.isUnordered = true; // Behind a backlog of updates it would let the outbox fill.
    inFlightCount++;
    return message;
  }
}
