package io.gridcast.bench.report;

import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.MachineTime;
import java.util.ArrayList;
import java.util.List;

/** Finds the times in which a load generator, and not the product, delayed the messages. */
final class GeneratorAnalysis {
  private static final double MAX_LATENESS_SHARE = 0.05;
  private static final double MIN_IDLE_SHARE = 0.15;
  private static final int MAX_LISTED_SECONDS = 10;

  private GeneratorAnalysis() {}

  static List<String> listWarnings(GeneratorSummary generator, double deadlineMillis) {
    List<String> causes = new ArrayList<>();
    double latenessMillis = generator.scheduleLateness().computePercentiles().p99();
    if (latenessMillis > MAX_LATENESS_SHARE * deadlineMillis) {
      causes.add("it submitted 1% of its messages over " + latenessMillis + " ms late");
    }
    MachineTime machine = generator.machine();
    if (machine.idleCores() + machine.ioWaitCores() < MIN_IDLE_SHARE * machine.sumCores()) {
      causes.add(
          "its machine was only "
              + Math.round(100 * (machine.idleCores() + machine.ioWaitCores()) / machine.sumCores())
              + "% idle");
    }
    machine
        .threads()
        .forEach(
            (name, time) -> {
              List<Long> seconds = time.saturatedSeconds();
              if ((name.startsWith("gridcast-") || name.equals("bench-sender"))
                  && !seconds.isEmpty()) {
                causes.add(
                    "a thread "
                        + name
                        + " was saturated for "
                        + seconds.size()
                        + " s, from "
                        + seconds.stream().limit(MAX_LISTED_SECONDS).toList());
              }
            });
    return causes.isEmpty()
        ? List.of()
        : List.of(
            "generator "
                + generator.generator()
                + " was a bottleneck: "
                + String.join("; ", causes));
  }
}
