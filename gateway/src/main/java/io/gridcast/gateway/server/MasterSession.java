package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.ControlObject;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.MalformedAsduException;
import io.gridcast.gateway.iec104.TimeTag;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers a master's requests, from its STARTDT to its STOPDT or the connection's end. */
final class MasterSession {
  final String name;
  final SendQueue queue;
  final Interrogations interrogations;
  private final ServerContext context;
  private final LinkLayer link;
  private final Map<Integer, Station> stations;
  private final CommandRelay relay;
  private final Map<CommandRelay.Target, PointControl> controls = new HashMap<>();
  private boolean isClosed;

  /** {@code stations} has the served ones by their common address, also those added later. */
  MasterSession(
      String name,
      ServerContext context,
      LinkLayer link,
      Map<Integer, Station> stations,
      CommandRelay relay) {
    this.name = name;
    this.context = context;
    this.link = link;
    this.stations = stations;
    this.relay = relay;
    queue = new SendQueue(context);
    interrogations = new Interrogations(context, queue, stations.values());
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    controls.values().forEach(PointControl::releaseSelection);
  }

  boolean isAcknowledged(long frameNumber) {
    return link.isAcknowledged(frameNumber);
  }

  void handleRequest(Asdu request) throws MalformedAsduException {
    switch (request.typeId()) {
      case Asdu.TYPE_INTERROGATION -> handleInterrogation(request, Asdu.createInterrogation(0));
      case Asdu.TYPE_COUNTER_INTERROGATION ->
          handleInterrogation(request, Asdu.createCounterInterrogation(0));
      case Asdu.TYPE_READ -> handleRead(request);
      case Asdu.TYPE_CLOCK_SYNCHRONIZATION -> {
        request.readSingleAddress(TimeTag.BYTES);
        if (checkHeader(request, Asdu.CAUSE_ACTIVATION, true)) {
          refuseRequest(request, "the server sets no clock");
        }
      }
      case Asdu.TYPE_TEST_COMMAND -> {
        request.readSingleAddress(Short.BYTES + TimeTag.BYTES);
        if (checkHeader(request, Asdu.CAUSE_ACTIVATION, false)) {
          queue.addResponse(request.withCause(Asdu.CAUSE_ACTIVATION_CONFIRMATION));
        }
      }
      default -> {
        ControlObject object =
            ControlObject.decode(request, context.settings.zone(), context.wallTime);
        if (object == null) {
          refuseRequest(request, Asdu.CAUSE_UNKNOWN_TYPE, "the type is not supported");
        } else {
          handleCommand(request, object);
        }
      }
    }
  }

  void refuseRequest(Asdu request, String reason) {
    refuseRequest(request, request.getConfirmationCause(), reason);
  }

  void logRefusal(Asdu request, String reason) {
    context.log.writeNotice(
        "%s: refused typeId=%d for commonAddress=%d: %s"
            .formatted(name, request.typeId(), request.commonAddress(), reason));
  }

  private void refuseRequest(Asdu request, int cause, String reason) {
    logRefusal(request, reason);
    queue.addResponse(request.createRefusal(cause));
  }

  /** Refuses {@code request} and returns false, unless it has this cause and a served address. */
  private boolean checkHeader(Asdu request, int expectedCause, boolean allowsGlobalAddress) {
    boolean isGlobal = allowsGlobalAddress && request.commonAddress() == Asdu.GLOBAL_ADDRESS;
    if (request.isTest()) {
      refuseRequest(request, "it has the test bit");
    } else if (request.causeOctet() != expectedCause) {
      refuseRequest(request, Asdu.CAUSE_UNKNOWN_CAUSE, "causeOctet=" + request.causeOctet());
    } else if (isGlobal ? stations.isEmpty() : !stations.containsKey(request.commonAddress())) {
      refuseRequest(request, Asdu.CAUSE_UNKNOWN_COMMON_ADDRESS, "no point list is known for it");
    } else {
      return true;
    }
    return false;
  }

  private void handleInterrogation(Asdu request, Asdu supported) throws MalformedAsduException {
    request.readSingleAddress(1);
    if (!checkHeader(request, Asdu.CAUSE_ACTIVATION, true)) {
      return;
    }
    if (!request.hasSameObjects(supported)) {
      refuseRequest(request, "no point is in an interrogation group, and no counter is frozen");
      return;
    }
    Station addressed = stations.get(request.commonAddress());
    Collection<Station> selected = addressed == null ? stations.values() : List.of(addressed);
    selected.forEach(station -> interrogations.addRequest(station, request));
  }

  private void handleRead(Asdu request) throws MalformedAsduException {
    int address = request.readSingleAddress(0);
    Station station = stations.get(request.commonAddress());
    if (!checkHeader(request, Asdu.CAUSE_REQUEST, false) || station == null) {
      return;
    }
    ServedPoint point = station.findPolledPoint(address);
    if (point == null) {
      refuseRequest(
          request, Asdu.CAUSE_UNKNOWN_OBJECT_ADDRESS, "address=" + address + " has no value");
    } else {
      queue.addOrdered(
          station.encoder.encodePolled(point.getReport(), Asdu.CAUSE_REQUEST, request.originator()),
          null);
    }
  }

  private void handleCommand(Asdu request, ControlObject object) {
    boolean isCancel = request.getCause() == Asdu.CAUSE_DEACTIVATION;
    boolean mayBeCopy =
        context.settings.allowsCommands() && PointControl.isExecute(request, object);
    Station station = stations.get(request.commonAddress());
    if (station == null && mayBeCopy && relay.mayHaveLostList(object.timeTagMicros())) {
      Station removed = relay.findRemovedStation(request.commonAddress());
      if (removed == null) {
        logRefusal(
            request, "no point list is known for it; it may be a copy, so it gets no answer");
      } else {
        getControl(removed, object).handleRequest(request, object);
      }
      return;
    }
    if (!checkHeader(request, isCancel ? Asdu.CAUSE_DEACTIVATION : Asdu.CAUSE_ACTIVATION, false)
        || station == null) {
      return;
    }
    String defect = object.findDefect();
    if (!context.settings.allowsCommands()) {
      refuseRequest(request, "the server runs without --enable-commands");
    } else if (!mayBeCopy && !station.hasCommand(object.address(), object.type())) {
      refuseRequest(
          request, Asdu.CAUSE_UNKNOWN_OBJECT_ADDRESS, PointControl.describeUnlisted(object));
    } else if (defect != null) {
      refuseRequest(request, defect);
    } else {
      getControl(station, object).handleRequest(request, object);
    }
  }

  /** Stores none for an unlisted point, since a master can name 16 million of them. */
  private PointControl getControl(Station station, ControlObject object) {
    CommandRelay.Target target = new CommandRelay.Target(station, object.address());
    PointControl control = controls.get(target);
    if (control == null) {
      control = new PointControl(context, relay, this, target);
      if (station.hasCommand(object.address(), object.type())) {
        controls.put(target, control);
      }
    }
    return control;
  }
}
