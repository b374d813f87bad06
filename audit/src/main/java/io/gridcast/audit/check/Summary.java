package io.gridcast.audit.check;

import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.history.Subscriber;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Describes what a history contains: outcomes, latency by phase, and outages. */
public final class Summary {
  private static final long MIN_OUTAGE_MICROS = 500_000;

  private Summary() {}

  public static String formatSummary(History history) {
    Map<Long, Call> callsById = new HashMap<>();
    history.calls().forEach(call -> callsById.put(call.id(), call));
    StringBuilder text =
        new StringBuilder(
            "%-44s %8s %7s %7s %6s %8s %8s\n"
                .formatted(
                    "PHASE (* = deadline promised)",
                    "SECONDS",
                    "CALLS",
                    "FAILED",
                    "LATE",
                    "P99 MS",
                    "MAX MS"));
    history.phases().forEach(phase -> text.append(formatPhase(phase, history, callsById)));
    Map<String, Integer> counts = new TreeMap<>();
    history
        .completions()
        .forEach(
            completion ->
                counts.merge(
                    (completion.outcome() + " " + completion.error()).trim(), 1, Integer::sum));
    text.append("calls: ").append(counts).append('\n');
    counts.clear();
    for (Subscriber subscriber : history.subscribers()) {
      subscriber
          .deliveries()
          .forEach(
              delivery ->
                  counts.merge(
                      (subscriber.replay() ? "replayed " : "") + delivery.type(), 1, Integer::sum));
    }
    return text.append("deliveries: ")
        .append(counts)
        .append('\n')
        .append(formatOutages(history, callsById))
        .toString();
  }

  private static String formatPhase(Phase phase, History history, Map<Long, Call> callsById) {
    List<Long> latenciesMicros = new ArrayList<>();
    int failedCount = 0;

    for (Completion completion : history.completions()) {
      long invokeMicros = Objects.requireNonNull(callsById.get(completion.id())).invokeMicros();
      if (phase.containsTime(invokeMicros)) {
        latenciesMicros.add(completion.returnMicros() - invokeMicros);
        failedCount += completion.isApplied() ? 0 : 1;
      }
    }
    Collections.sort(latenciesMicros);
    int callCount = latenciesMicros.size();
    return String.format(
        Locale.ROOT,
        "%-44s %8.1f %7d %7d %6d %8.1f %8.1f\n",
        (phase.deadlinePromised() ? "* " : "  ") + phase.name(),
        (phase.endMicros() - phase.startMicros()) / 1e6,
        callCount,
        failedCount,
        latenciesMicros.stream().filter(latency -> latency > Checker.DEADLINE_MICROS).count(),
        callCount == 0 ? 0 : latenciesMicros.get(callCount * 99 / 100) / 1e3,
        callCount == 0 ? 0 : latenciesMicros.get(callCount - 1) / 1e3);
  }

  private static String formatOutages(History history, Map<Long, Call> callsById) {
    StringBuilder text = new StringBuilder();
    Map<Integer, Long> lastResultMicros = new HashMap<>();
    for (Completion result :
        history.completions().stream().filter(Completion::isApplied).toList()) {
      int group = Objects.requireNonNull(callsById.get(result.id())).group();
      Long previousMicros = lastResultMicros.put(group, result.returnMicros());
      if (previousMicros != null && result.returnMicros() - previousMicros > MIN_OUTAGE_MICROS) {
        text.append(
            String.format(
                Locale.ROOT,
                "group %d gave no result for %.1f s, until %s\n",
                group,
                (result.returnMicros() - previousMicros) / 1e6,
                Instant.ofEpochMilli(result.returnMicros() / 1000)));
      }
    }
    return text.toString();
  }
}
