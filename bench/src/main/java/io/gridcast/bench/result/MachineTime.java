package io.gridcast.bench.result;

import java.util.List;
import java.util.Map;

/**
 * How one machine spent the measured time, in mean cores of those that the benchmark may use.
 *
 * @param systemCores in the kernel, which includes sending and receiving
 * @param stolenCores withheld by a hypervisor
 * @param diskBusyShare the share of the time in which the busiest disk had a request in flight
 * @param threads by name, without a trailing number
 */
public record MachineTime(
    double userCores,
    double systemCores,
    double ioWaitCores,
    double stolenCores,
    double idleCores,
    double sentBytesPerS,
    double diskBusyShare,
    Map<String, ThreadTime> threads) {
  /**
   * The threads of one name.
   *
   * @param runnableCores waiting for a core
   * @param saturatedSeconds the seconds in which one of them hardly slept
   */
  public record ThreadTime(
      double runningCores, double runnableCores, List<Long> saturatedSeconds) {}

  public double sumCores() {
    return userCores + systemCores + ioWaitCores + stolenCores + idleCores;
  }
}
