package io.gridcast.replica;

import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.View;

/** What the parts of one replica's core share: its ports, its newest view and its next deadline. */
public final class ReplicaContext {
  private final ReplicaSettings settings;
  private final ReplicaPorts ports;

  private final Counters counters;
  private final LoadMeter loadMeter;
  private final AgreedTimeEstimator agreedTime = new AgreedTimeEstimator();
  private final StallDetector stalls = new StallDetector();
  private View view = View.INITIAL;
  private boolean isMember;
  private long admissionMicros;
  private ViewLease lease = ViewLease.NONE;
  private long requestedLeaseStartNanos = Long.MIN_VALUE;
  private long pollNanos;
  private long nextPollNanos = Long.MAX_VALUE;

  ReplicaContext(ReplicaSettings settings, ReplicaPorts ports) {
    this.settings = settings;
    this.ports = ports;

    this.counters = new Counters(ports.clock().getAsLong());
    this.loadMeter = new LoadMeter(ports.threadClock(), ports.clock().getAsLong());
  }

  public ReplicaSettings getSettings() {
    return settings;
  }

  public ReplicaPorts getPorts() {
    return ports;
  }

  public Counters getCounters() {
    return counters;
  }

  public LoadMeter getLoadMeter() {
    return loadMeter;
  }

  public StallDetector getStalls() {
    return stalls;
  }

  public int getSlot() {
    return settings.slot();
  }

  /** Returns the newest committed view, which may be ahead of the applied state. */
  public View getView() {
    return view;
  }

  /** Returns whether a wormhole has confirmed the view less than one lease ago. */
  public boolean isViewLeased(long nowNanos) {
    return lease.coversView(view, nowNanos);
  }

  /** Has the lease renewed at once. A wormhole answers only after the cell log has committed. */
  public void requestLease(long nowNanos) {
    requestedLeaseStartNanos = nowNanos;
    pollBy(nowNanos);
  }

  public long getRequestedLeaseStartNanos() {
    return requestedLeaseStartNanos;
  }

  public boolean isLeaseConfirmedSince(long timeNanos) {
    return lease.isConfirmedSince(timeNanos);
  }

  public void updateLease(ViewLease newLease) {
    lease = newLease;
    ports.shardStore().updateLease(newLease);
  }

  /** Returns whether this incarnation is admitted. It implies that the state is restored. */
  public boolean isMember() {
    return isMember;
  }

  /** Returns whether this incarnation runs beside the one that it will replace. */
  public boolean isSuccessor() {
    return view.successors().get(settings.slot()).hasKey(ports.key());
  }

  /** Returns whether {@code deadlineNanos} has come. If not, the core is polled again by then. */
  public boolean isDue(long deadlineNanos, long nowNanos) {
    if (deadlineNanos > nowNanos) {
      pollBy(deadlineNanos);
    }
    return deadlineNanos <= nowNanos;
  }

  /** Has the core polled again by {@code deadlineNanos}. Each poll starts without a deadline. */
  public void pollBy(long deadlineNanos) {
    nextPollNanos = Math.min(nextPollNanos, deadlineNanos);
  }

  AgreedTimeEstimator getAgreedTime() {
    return agreedTime;
  }

  /** Returns when the current poll began. */
  long getPollNanos() {
    return pollNanos;
  }

  void setPollNanos(long nowNanos) {
    pollNanos = nowNanos;
    stalls.detectPause(nowNanos);
  }

  /** Returns the agreed time of the view that made this incarnation a member. */
  public long getAdmissionMicros() {
    return admissionMicros;
  }

  void setAdmissionMicros(long micros) {
    admissionMicros = micros;
  }

  void setView(View view) {
    this.view = view;
    isMember = view.isMember(settings.slot()) && !isSuccessor();
  }

  /** Returns whether this poll has left work that it could have done. */
  boolean hasRunnableWork() {
    return nextPollNanos <= pollNanos;
  }

  long takeNextPollNanos() {
    long deadlineNanos = nextPollNanos;
    nextPollNanos = Long.MAX_VALUE;
    stalls.finishPoll(pollNanos, agreedTime.estimateMicros(pollNanos), deadlineNanos);
    return deadlineNanos;
  }
}
