package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.TimeTag;
import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Processes an outstation's commands in order, and queues their responses. */
final class CommandProcessor {
  private static final int MAX_PENDING_COUNT = 1024;
  private static final int MAX_RETAINED_CONFIRMATION_COUNT = 1024;
  private static final byte[] INVALID_TIME_TAG = {0, 0, (byte) 0x80, 0, 0, 0, 0};

  private record PendingCommand(
      long dueMillis,
      OutstationLink link,
      Asdu mirror,
      ControlRequest request,
      Response response) {}

  private final OutstationVariant variant;
  private final Equipment equipment;
  private final SendQueues queues;
  private final RandomGenerator random;
  private final Deque<PendingCommand> pendingCommands = new ArrayDeque<>();
  private final Map<ControlRequest, Asdu> lastConfirmations = new LinkedHashMap<>();

  CommandProcessor(
      OutstationVariant variant, Equipment equipment, SendQueues queues, RandomGenerator random) {
    this.variant = variant;
    this.equipment = equipment;
    this.queues = queues;
    this.random = random;
  }

  void handleCommand(OutstationLink link, Asdu asdu, ControlRequest request, long nowMillis)
      throws ProtocolException {
    if (pendingCommands.size() == MAX_PENDING_COUNT) {
      throw new ProtocolException("pendingCommandCount exceeds " + MAX_PENDING_COUNT);
    }
    Asdu copy = lastConfirmations.get(request);
    if (copy != null && random.nextBoolean()) {
      sendResponse(link, copy);
    }
    Decision decision = equipment.decideCommand(request, nowMillis);
    if (decision.response() != Response.NONE) {
      long startMillis =
          pendingCommands.isEmpty() ? nowMillis : pendingCommands.getLast().dueMillis();
      pendingCommands.add(
          new PendingCommand(
              startMillis + decision.delayMillis(),
              link,
              mirrorCommand(asdu),
              request,
              decision.response()));
    }
  }

  void advanceTime(long nowMillis) {
    while (!pendingCommands.isEmpty() && pendingCommands.getFirst().dueMillis() <= nowMillis) {
      completeCommand(pendingCommands.remove(), nowMillis);
    }
  }

  private void completeCommand(PendingCommand command, long nowMillis) {
    int confirmationCause = command.mirror().getCause() + 1;
    int causeOctet =
        switch (command.response()) {
          case POSITIVE -> confirmationCause;
          case UNKNOWN_ADDRESS -> Causes.UNKNOWN_OBJECT_ADDRESS;
          default -> confirmationCause | Causes.NEGATIVE_BIT;
        };
    Asdu confirmation = command.mirror().withCause(causeOctet);
    sendResponse(command.link(), confirmation);
    if (variant.confirmations() == Confirmations.REPEATED) {
      lastConfirmations.put(command.request(), confirmation);
      if (lastConfirmations.size() > MAX_RETAINED_CONFIRMATION_COUNT) {
        lastConfirmations.remove(lastConfirmations.keySet().iterator().next());
      }
    }
    if (command.response() == Response.POSITIVE
        && command.request().action() == ControlRequest.Action.EXECUTE) {
      equipment.executeCommand(command.request(), nowMillis);
      if (!variant.hasDeviation(Deviation.NO_TERMINATIONS)) {
        sendResponse(command.link(), command.mirror().withCause(Asdu.CAUSE_ACTIVATION_TERMINATION));
      }
    }
  }

  private Asdu mirrorCommand(Asdu command) {
    if (!ControlRequest.hasTimeTag(command)
        || !variant.hasDeviation(Deviation.UNMIRRORED_TIME_TAG)) {
      return command;
    }
    byte[] object = Arrays.copyOf(command.objects(), command.objects().length);
    System.arraycopy(INVALID_TIME_TAG, 0, object, object.length - TimeTag.BYTES, TimeTag.BYTES);
    return new Asdu(
        command.typeId(),
        command.structure(),
        command.causeOctet(),
        command.originator(),
        command.commonAddress(),
        object);
  }

  private void sendResponse(OutstationLink link, Asdu response) {
    if (variant.confirmations() == Confirmations.EVENT_QUEUE) {
      queues.addEvent(response, true);
    } else {
      queues.addResponse(link, response);
    }
  }
}
