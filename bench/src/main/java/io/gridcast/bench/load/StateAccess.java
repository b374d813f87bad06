package io.gridcast.bench.load;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Seeds;
import io.gridcast.bench.workload.Workload;
import io.gridcast.grid.message.GridQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Loads the groups' state before a run and reads it back afterwards, as fast as they allow. */
final class StateAccess {
  /** One generator reads back all of its groups' records up to this count, else a seeded sample. */
  private static final int MAX_READ_RECORDS = 49_152;

  /** Each of these reads waits for the disk. */
  private static final int MAX_READ_SEEDED_RECORDS = 8192;

  private static final int MAX_LOAD_ATTEMPTS = 3;

  /**
   * A group limits each substation to about 4 MiB/s, so at least this many write at a time in all
   * groups.
   */
  private static final int MIN_WRITER_COUNT = 7;

  private final Workload workload;
  private final List<GroupDriver> drivers;
  private final AdaptiveWindow window = new AdaptiveWindow();
  private final AtomicReference<@Nullable Call> firstFailure = new AtomicReference<>();

  StateAccess(Workload workload, List<GroupDriver> drivers) {
    this.workload = workload;
    this.drivers = drivers;
  }

  /** Writes every record, and reports the bytes written so far to {@code progress}. */
  void loadRecords(LongConsumer progress) throws InterruptedException {
    List<RecordLayout> layouts = listLayouts();
    int writerCount = (MIN_WRITER_COUNT + drivers.size() - 1) / Math.max(1, drivers.size());
    List<PreloadPlan> plans =
        layouts.stream().map(layout -> new PreloadPlan(layout, writerCount)).toList();
    long writtenBytes = 0;
    while (plans.stream().anyMatch(PreloadPlan::hasNext)) {
      for (int index = 0; index < drivers.size(); index++) {
        if (plans.get(index).hasNext()) {
          PlannedMessage message = plans.get(index).next();
          submitMessage(drivers.get(index), message);
          RecordLayout layout = layouts.get(index);
          writtenBytes +=
              (long) layout.getBatchSize(message.substation(), message.key())
                  * layout.getCountedBytes();
          progress.accept(writtenBytes);
        }
      }
      checkLoadSucceeded();
    }
    window.waitUntilEmpty();
    checkLoadSucceeded();
  }

  /** Reads every point, and the records. The checker judges the answers, and any failure. */
  void readBack() throws InterruptedException {
    for (GroupDriver driver : drivers) {
      for (int substation : workload.topology().listSubstations(driver.getGroup())) {
        // A page holds the next points that exist, so pages overlap and leave none out.
        for (int point = 0;
            point < workload.traffic().pointsPerSubstation();
            point += GridQuery.ListPoints.PAGE_SIZE) {
          submitMessage(
              driver,
              PlannedMessage.createOwn(Invocation.Kind.LIST_POINTS, substation, point - 1L, 0));
        }
      }
    }
    List<RecordLayout> layouts = listLayouts();
    if (workload.hasSeededState()) {
      readSeededRecords(layouts);
      return;
    }
    long recordCount = layouts.stream().mapToLong(RecordLayout::recordCount).sum();
    double sampledShare = (double) MAX_READ_RECORDS / Math.max(1, recordCount);
    int maxRecordCount = layouts.stream().mapToInt(RecordLayout::recordCount).max().orElse(0);
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.READ_BACK, 0, 0);
    for (int recordIndex = 0;
        recordIndex < maxRecordCount && firstFailure.get() == null;
        recordIndex++) {
      for (int index = 0; index < drivers.size(); index++) {
        if (recordIndex < layouts.get(index).recordCount() && random.nextDouble() < sampledShare) {
          submitMessage(
              drivers.get(index),
              PlannedMessage.createForRecord(
                  Invocation.Kind.READ_RECORD, layouts.get(index), recordIndex));
        }
      }
    }
    window.waitUntilEmpty();
  }

  /** A uniform sample of so many records would contain hardly one that the traffic has written. */
  private void readSeededRecords(List<RecordLayout> layouts) throws InterruptedException {
    List<Iterator<PlannedMessage>> samples = new ArrayList<>();
    for (int index = 0; index < drivers.size(); index++) {
      samples.add(sampleRecords(drivers.get(index).getGroup(), layouts.get(index)).iterator());
    }
    while (firstFailure.get() == null && samples.stream().anyMatch(Iterator::hasNext)) {
      for (int index = 0; index < drivers.size(); index++) {
        if (samples.get(index).hasNext()) {
          submitMessage(drivers.get(index), samples.get(index).next());
        }
      }
    }
    window.waitUntilEmpty();
  }

  /** Returns reads of overwritten records, and of evenly spaced ones if those are too few. */
  private List<PlannedMessage> sampleRecords(int group, RecordLayout layout) {
    int sampleSize = Math.min(layout.recordCount(), MAX_READ_SEEDED_RECORDS / drivers.size());
    List<PlannedMessage> reads = new ArrayList<>();
    TrafficSchedule schedule = new TrafficSchedule(workload, group);
    while (schedule.getNextMicros() < RunClock.toMicros(workload.durationSeconds())) {
      PlannedMessage message = schedule.takeMessage();
      if (message.kind() == Invocation.Kind.RECORD_OVERWRITE) {
        reads.add(
            PlannedMessage.createOwn(
                Invocation.Kind.READ_RECORD, message.substation(), message.key(), 0));
      }
    }
    Collections.shuffle(reads, new Random(workload.seed()));
    for (long index = 0; reads.size() < sampleSize; index++) {
      int recordIndex = (int) (index * layout.recordCount() / sampleSize);
      reads.add(PlannedMessage.createForRecord(Invocation.Kind.READ_RECORD, layout, recordIndex));
    }
    return reads.subList(0, sampleSize);
  }

  private List<RecordLayout> listLayouts() {
    return drivers.stream()
        .map(driver -> RecordLayout.create(workload, driver.getGroup()))
        .toList();
  }

  private void submitMessage(GroupDriver driver, PlannedMessage message)
      throws InterruptedException {
    window.acquirePermit();
    submitAttempt(driver, message, 1);
  }

  /** A record that provably was not written is sent again, under the same permit. */
  @SuppressWarnings("FutureReturnValueIgnored") // The window tracks completion.
  private void submitAttempt(GroupDriver driver, PlannedMessage message, int attempt) {
    driver
        .submitNow(message)
        .thenAccept(
            call -> {
              boolean isRetryable = call.status() == Call.Status.EXPIRED || call.isRefused();
              if (isRetryable && !message.kind().isQuery() && attempt < MAX_LOAD_ATTEMPTS) {
                submitAttempt(driver, message, attempt + 1);
                return;
              }
              if (!call.isApplied()) {
                firstFailure.compareAndSet(null, call);
              }
              window.releasePermit(call.invocation().sentMicros(), call.answeredMicros());
            });
  }

  private void checkLoadSucceeded() {
    Call failure = firstFailure.get();
    if (failure != null) {
      throw new BenchException(
          "loading the state of group " + failure.group() + " failed: " + failure.formatResult());
    }
  }
}
