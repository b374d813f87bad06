package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Seeds;
import io.gridcast.bench.workload.Traffic;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadPointList;
import java.util.List;
import java.util.SplittableRandom;

/** The seeded sequence of one group's messages, from the start of the warm-up. */
final class TrafficSchedule implements MessageSchedule {
  private static final double RECORD_READ_SHARE = 0.2;

  private final Traffic traffic;
  private final List<Integer> consoles;
  private final RecordLayout records;
  private final WeightedSampler pointSampler;
  private final WeightedSampler payloadSampler;
  private final ArrivalProcess arrivals;
  private final SplittableRandom random;
  private long nextMicros;

  TrafficSchedule(Workload workload, int group) {
    traffic = workload.traffic();
    consoles = workload.topology().listConsoles(group);
    records = RecordLayout.create(workload, group);
    pointSampler = WeightedSampler.createZipf(traffic.pointsPerSubstation(), traffic.pointSkew());
    payloadSampler = WeightedSampler.createForPayloads(traffic);
    arrivals =
        new ArrivalProcess(
            workload.getGroupRate(group),
            traffic.bursts().stream().filter(burst -> burst.groups().contains(group)).toList(),
            -workload.warmupSeconds(),
            Seeds.createRandom(workload.seed(), Seeds.Purpose.ARRIVALS, group, 0));
    random = Seeds.createRandom(workload.seed(), Seeds.Purpose.MESSAGES, group, 0);
    nextMicros = RunClock.toMicros(arrivals.drawArrivalSeconds());
  }

  @Override
  public long getNextMicros() {
    return nextMicros;
  }

  @Override
  public PlannedMessage takeMessage() {
    nextMicros = RunClock.toMicros(arrivals.drawArrivalSeconds());
    int substation = drawElement(records.substations());
    int point = pointSampler.drawIndex(random);
    int byteCount = traffic.payloads().get(payloadSampler.drawIndex(random)).byteCount();
    if (random.nextDouble() < traffic.commandFraction()) {
      ClientId console = ClientId.ofConsole(drawElement(consoles));
      int address = point + (traffic.hasPointLists() ? WorkloadPointList.FIRST_COMMAND_ADDRESS : 0);
      return new PlannedMessage(Invocation.Kind.COMMAND, console, substation, address, byteCount);
    }
    if (random.nextDouble() < traffic.alarmFraction()) {
      return PlannedMessage.createOwn(Invocation.Kind.ALARM, substation, point, byteCount);
    }
    if (traffic.overwritesState() && records.recordCount() > 0) {
      return PlannedMessage.createForRecord(
          Invocation.Kind.RECORD_OVERWRITE, records, random.nextInt(records.recordCount()));
    }
    if (traffic.recordFraction() > 0
        && records.recordCount() > 0
        && random.nextDouble() < traffic.recordFraction()) {
      Invocation.Kind kind =
          random.nextDouble() < RECORD_READ_SHARE
              ? Invocation.Kind.RECORD_QUERY
              : Invocation.Kind.RECORD_OVERWRITE;
      return PlannedMessage.createForRecord(kind, records, random.nextInt(records.recordCount()));
    }
    return PlannedMessage.createOwn(Invocation.Kind.TELEMETRY, substation, point, byteCount);
  }

  private int drawElement(List<Integer> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
