package io.gridcast.bench.load;

import io.gridcast.bench.workload.Traffic;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws indexes in proportion to fixed weights. */
final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int index = 1; index < cumulativeWeights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  /** Returns a sampler of 0 to {@code count - 1} under Zipf's law; index 0 is the most frequent. */
  static WeightedSampler createZipf(int count, double exponent) {
    double[] weights = new double[count];
    Arrays.setAll(weights, index -> Math.pow(index + 1.0, -exponent));
    return new WeightedSampler(weights);
  }

  static WeightedSampler createForPayloads(Traffic traffic) {
    return new WeightedSampler(
        traffic.payloads().stream().mapToDouble(Traffic.Payload::weight).toArray());
  }

  int drawIndex(SplittableRandom random) {
    double target = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int position = Arrays.binarySearch(cumulativeWeights, target);
    return position >= 0 ? position + 1 : -position - 1;
  }
}
