package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.MalformedAsduException;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Appends the monitoring ASDUs of one connection to its log, and interrogates the outstation. */
final class TelemetryReceiver {
  /** Beyond this count, only each power of two is logged. */
  private static final int MAX_LOGGED_MALFORMED = 16;

  /** Limits the backoff after a lost report, since all points are not topical meanwhile. */
  private static final long MAX_LOST_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final GatewayContext context;
  private final GatewaySettings settings;
  private final ConnectionLog records;
  private final Heartbeats heartbeats;
  private final AssumptionMonitor assumptions;
  private final Interrogations interrogations;
  private final StationRequests requests;
  private final BitSet ignoredTypeIds = new BitSet();
  private long malformedCount;

  TelemetryReceiver(GatewayContext context, ConnectionLog records, Heartbeats heartbeats) {
    this.context = context;
    this.records = records;
    this.heartbeats = heartbeats;
    settings = context.settings();
    assumptions = new AssumptionMonitor(context, heartbeats);
    requests = new StationRequests(context, heartbeats);
    interrogations = new Interrogations(context);
  }

  /** Handles an ASDU of a configured common address that is no response to a command. */
  void handleAsdu(Asdu asdu) throws MalformedAsduException {
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (type != null) {
      appendValues(type, asdu);
    } else if (asdu.typeId() == Asdu.TYPE_END_OF_INITIALIZATION) {
      interrogations.scheduleInterrogations(context.getNanos());
      requests.scheduleRequests();
      records.appendRecord(new ConnectionRecord.DataLoss(true));
    } else if (asdu.typeId() == Asdu.TYPE_INTERROGATION) {
      if (interrogations.handleResponse(asdu)) {
        records.appendRecord(new ConnectionRecord.InterrogationEnd());
        context.log().writeLine("interrogation complete");
      }
    } else if (!requests.handleResponse(asdu)) {
      ignoreAsdu(asdu);
    }
  }

  void ignoreAsdu(Asdu asdu) {
    if (!ignoredTypeIds.get(asdu.typeId())) {
      ignoredTypeIds.set(asdu.typeId());
      context
          .log()
          .writeLine(
              "ignoring ASDUs such as typeId="
                  + asdu.typeId()
                  + ", commonAddress="
                  + asdu.commonAddress()
                  + ", test="
                  + asdu.isTest());
    }
  }

  /**
   * Its frame is acknowledged, since the outstation would otherwise replay it for ever. {@code
   * asdu} is null if it has no whole header.
   */
  void skipMalformedAsdu(@Nullable Asdu asdu, MalformedAsduException cause) {
    boolean mayHideChange = asdu == null || asdu.isChangeReport();
    interrogations.recordDataLoss();
    if (mayHideChange) {
      interrogations.scheduleInterrogations(context.getNanos() + MAX_LOST_REPORT_DELAY_NANOS);
    }
    records.appendRecord(new ConnectionRecord.DataLoss(mayHideChange));
    if (++malformedCount <= MAX_LOGGED_MALFORMED || Long.bitCount(malformedCount) == 1) {
      context
          .log()
          .writeLine("skipping malformed ASDU " + malformedCount + ": " + cause.getMessage());
    }
  }

  void handleHeartbeat() {
    if (heartbeats.isInterrogationDue()) {
      interrogations.scheduleInterrogations(context.getNanos());
    }
    if (assumptions.checkContradictions()) {
      interrogations.recordDataLoss();
    }
  }

  /** Sends the requests that are due. */
  void sendRequests(LinkLayer link) throws IOException {
    requests.sendDueRequests(link);
    if (interrogations.sendDueInterrogation(link)) {
      assumptions.recordInterrogationRequest();
    }
  }

  private void appendValues(MonitorType type, Asdu asdu) throws MalformedAsduException {
    Evidence evidence = asdu.isChangeReport() ? Evidence.REPORT : Evidence.SCAN;
    if (asdu.isInterrogated()) {
      evidence = Evidence.INTERROGATION;
      interrogations.recordInterrogatedValues(asdu.commonAddress());
    }
    List<PointUpdate> objects = new ArrayList<>();
    CommonAddresses addresses = settings.encoder().commonAddresses();
    for (PointUpdate object :
        type.decodeObjects(asdu, settings.encoder().zone(), context.clock().getWallTime())) {
      Integer number = addresses.findPointNumber(asdu.commonAddress(), object.point().number());
      if (number == null) {
        context
            .log()
            .writeNotice(
                "ignoring objectAddress="
                    + object.point()
                    + " of commonAddress="
                    + asdu.commonAddress()
                    + ": it is beyond the range of its offset in --common-address "
                    + addresses);
        continue;
      }
      PointUpdate update = object.withPoint(PointId.ofNumber(number));
      objects.add(update.withAlarm(settings.alarmAddresses().get(number)));
      assumptions.checkValue(evidence, update);
    }
    if (!objects.isEmpty()) {
      records.appendRecord(new ConnectionRecord.Values(evidence, type.hasTimeTag(asdu), objects));
    }
  }
}
