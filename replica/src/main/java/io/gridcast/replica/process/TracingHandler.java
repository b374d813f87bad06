package io.gridcast.replica.process;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.WormholePort;
import io.gridcast.replica.execution.Applications;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.IOException;

/** Shows a {@link CommitTracer} the votes, commits and polls of a core. */
record TracingHandler(ReplicaHandler core, CommitTracer tracer) implements ReplicaHandler {

  private record TracingPort(WormholePort port, CommitTracer tracer) implements WormholePort {
    @Override
    public void send(WormholeCall call) {
      if (call instanceof WormholeCall.Vote vote) {
        tracer.recordVote(vote.digest(), BootClock.getNanos());
      }
      port.send(call);
    }

    @Override
    public int getQueuedCallCount() {
      return port.getQueuedCallCount();
    }
  }

  /** Returns the assembly's handler, which is wrapped only if tracing is on. */
  static ReplicaHandler createHandler(
      ReplicaAssembly assembly,
      ReplicaSettings settings,
      ReplicaPorts ports,
      Applications applications)
      throws IOException {
    Long thresholdMicros = Long.getLong(CommitTracer.THRESHOLD_PROPERTY);
    if (thresholdMicros == null) {
      return assembly.createHandler(settings, ports, applications);
    }
    CommitTracer tracer =
        new CommitTracer(
            settings.shard(),
            thresholdMicros * 1000,
            Boolean.getBoolean(CommitTracer.SAMPLE_PROPERTY),
            CoreWaitMeter.openForThisThread(() -> 0)::getWaitNanos,
            lines -> ports.backgroundExecutor().execute(() -> System.err.print(lines)));
    ReplicaPorts tracedPorts = ports.withWormhole(new TracingPort(ports.wormhole(), tracer));
    return new TracingHandler(assembly.createHandler(settings, tracedPorts, applications), tracer);
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    core.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    core.onFrame(link, frame, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    core.onClose(link, nowNanos);
  }

  @Override
  public void onNotice(WormholeNotice notice, long nowNanos) {
    if (notice instanceof LogEntry.BatchCommitted commit) {
      tracer.recordCommit(commit, nowNanos);
    }
    core.onNotice(notice, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    tracer.beginRound(nowNanos);
    long deadlineNanos = core.poll(nowNanos);
    tracer.finishRound(core.getAppliedIndex(), BootClock.getNanos());
    return deadlineNanos;
  }

  @Override
  public long getAppliedIndex() {
    return core.getAppliedIndex();
  }
}
