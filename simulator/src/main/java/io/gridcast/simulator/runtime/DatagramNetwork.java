package io.gridcast.simulator.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The control channel: datagrams that may be lost, delayed, reordered and duplicated. */
public final class DatagramNetwork {
  /** Datagrams that a process holds unread. The rest are dropped, as by a full socket buffer. */
  private static final int RECEIVE_BUFFER_DATAGRAMS = 512;

  private static final long MAX_DUPLICATE_DELAY_NANOS = 5 * Nanos.SECOND;

  private final Scheduler scheduler;
  private final NetworkConditions conditions;
  private final SeededRandom random;
  private final List<Machine> machines;
  private final @Nullable Binding[] bindings;

  /** By source and destination. */
  private final Burst[][] lastBursts;

  private double lossProbability;
  private double duplicationProbability;
  private long sentBytes;

  /** Handles the datagrams of one machine. */
  public interface Receiver {
    void onDatagram(int sourceIndex, byte[] datagram);
  }

  private record Binding(SimulatedProcess process, Receiver receiver) {}

  private record Burst(long sentAtNanos, long arrivalNanos) {}

  public DatagramNetwork(
      Scheduler scheduler,
      NetworkConditions conditions,
      List<Machine> machines,
      SeededRandom random) {
    this.scheduler = scheduler;
    this.conditions = conditions;
    this.machines = machines;
    this.random = random;
    bindings = new Binding[machines.size()];
    lastBursts = new Burst[machines.size()][machines.size()];
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public void setLossProbability(double lossProbability) {
    this.lossProbability = lossProbability;
  }

  /** A duplicate may arrive seconds late, and thus at a later boot of its destination. */
  public void setDuplicationProbability(double duplicationProbability) {
    this.duplicationProbability = duplicationProbability;
  }

  /** Makes {@code process} the receiver for its machine. */
  public void bindReceiver(SimulatedProcess process, Receiver receiver) {
    bindings[process.getMachine().getIndex()] = new Binding(process, receiver);
  }

  public void sendDatagram(SimulatedProcess sender, int destinationIndex, byte[] datagram) {
    Machine source = sender.getMachine();
    Machine destination = machines.get(destinationIndex);
    sentBytes += datagram.length;
    sender.chargeCpu(CpuCost.DATAGRAM, datagram.length);
    if (!conditions.isReachable(source, destination) || random.nextBoolean(lossProbability)) {
      return;
    }
    long arrivalNanos = drawArrivalNanos(source, destination, sender.getSimulatedNanos());
    Runnable delivery = () -> deliverDatagram(source.getIndex(), destinationIndex, datagram);
    scheduler.scheduleAt(arrivalNanos, delivery);
    if (random.nextBoolean(duplicationProbability)) {
      scheduler.scheduleAt(
          arrivalNanos + random.nextLogUniform(Nanos.MICROSECOND, MAX_DUPLICATE_DELAY_NANOS),
          delivery);
    }
  }

  /**
   * On an undisturbed path, the datagrams of one round arrive together and in order, so the
   * receiver reads them all before it answers.
   */
  private long drawArrivalNanos(Machine source, Machine destination, long sentAtNanos) {
    long arrivalNanos = sentAtNanos + conditions.drawDelayNanos(source, destination);
    Burst last = lastBursts[source.getIndex()][destination.getIndex()];
    if (last != null
        && last.sentAtNanos == sentAtNanos
        && !conditions.hasExtraDelay(source, destination)) {
      return last.arrivalNanos;
    }
    lastBursts[source.getIndex()][destination.getIndex()] = new Burst(sentAtNanos, arrivalNanos);
    return arrivalNanos;
  }

  private void deliverDatagram(int sourceIndex, int destinationIndex, byte[] datagram) {
    Binding binding = bindings[destinationIndex];
    if (binding != null && binding.process.getQueuedEventCount() < RECEIVE_BUFFER_DATAGRAMS) {
      binding.process.submitEvent(
          () -> {
            binding.process.chargeCpu(CpuCost.DATAGRAM, datagram.length);
            binding.receiver.onDatagram(sourceIndex, datagram);
          });
    }
  }
}
