package io.gridcast.bench.load;

import io.gridcast.bench.workload.Traffic.Burst;
import java.util.List;
import java.util.SplittableRandom;

/** The arrival times of one group: a Poisson process whose rate the bursts multiply. */
final class ArrivalProcess {
  private final double baseRatePerSecond;
  private final List<Burst> bursts;
  private final SplittableRandom random;
  private double timeSeconds;

  ArrivalProcess(
      double baseRatePerSecond, List<Burst> bursts, double startSeconds, SplittableRandom random) {
    this.baseRatePerSecond = baseRatePerSecond;
    this.bursts = bursts;
    this.random = random;
    this.timeSeconds = startSeconds;
  }

  /** Returns the next arrival, by integrating the rate up to a unit exponential variate. */
  double drawArrivalSeconds() {
    double remainingArea = -Math.log(1 - random.nextDouble());
    while (true) {
      double ratePerSecond = baseRatePerSecond;
      double nextChangeSeconds = Double.POSITIVE_INFINITY;
      for (Burst burst : bursts) {
        if (timeSeconds < burst.startSeconds()) {
          nextChangeSeconds = Math.min(nextChangeSeconds, burst.startSeconds());
        } else if (timeSeconds < burst.endSeconds()) {
          nextChangeSeconds = Math.min(nextChangeSeconds, burst.endSeconds());
          ratePerSecond *= burst.multiplier();
        }
      }
      double arrivalSeconds = timeSeconds + remainingArea / ratePerSecond;
      if (arrivalSeconds <= nextChangeSeconds) {
        timeSeconds = arrivalSeconds;
        return arrivalSeconds;
      }
      remainingArea -= (nextChangeSeconds - timeSeconds) * ratePerSecond;
      timeSeconds = nextChangeSeconds;
    }
  }
}
