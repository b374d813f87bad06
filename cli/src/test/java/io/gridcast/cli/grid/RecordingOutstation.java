package io.gridcast.cli.grid;

import io.gridcast.gateway.outstation.ControlRequest;
import io.gridcast.gateway.outstation.Equipment;
import io.gridcast.gateway.outstation.Outstation;
import io.gridcast.gateway.outstation.OutstationListener;
import io.gridcast.gateway.outstation.OutstationServer;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.PointValue;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/** An outstation with a breaker, a trip signal and a rising measurement. It records its history. */
final class RecordingOutstation implements Equipment, AutoCloseable {
  static final int MEASUREMENT = 100;
  static final int BREAKER = 501;
  static final int TRIP = 510;
  static final int BREAKER_COMMAND = 2001;
  private static final long SAMPLE_INTERVAL_MILLIS = 200;

  /** A value, and the wall clock's time from which the point had it. */
  record State(double value, long sinceMillis) {}

  /** The positions that commands have executed. */
  final List<Double> executions = new CopyOnWriteArrayList<>();

  private final Map<Integer, List<State>> history = new HashMap<>();
  private final Queue<PointValue> changes = new ConcurrentLinkedQueue<>();
  private final Outstation outstation =
      new Outstation(
          1, OutstationVariant.DEFAULT, this, new OutstationListener() {}, new Random(1));
  private final OutstationServer server =
      OutstationServer.open(outstation, List.of(InetAddress.getLoopbackAddress()), 0);
  private final FutureTask<Void> task = new FutureTask<>(this::serveConnections);
  private long sampleAtMillis;
  private int sampleCount;

  RecordingOutstation() throws IOException {
    setBreaker(2);
    setTrip(0);
    new Thread(task, "outstation").start();
  }

  int getPort() {
    return server.getAddresses().get(0).getPort();
  }

  void setBreaker(double value) {
    changes.add(new PointValue(PointValue.Type.DOUBLE, BREAKER, value));
  }

  void setTrip(double value) {
    changes.add(new PointValue(PointValue.Type.SINGLE, TRIP, value));
  }

  synchronized List<State> listStates(int address) {
    return List.copyOf(history.getOrDefault(address, List.of()));
  }

  @Override
  public Decision decideCommand(ControlRequest request, long nowMillis) {
    return new Decision(
        request.address() == BREAKER_COMMAND ? Response.POSITIVE : Response.NEGATIVE, 0);
  }

  @Override
  public void executeCommand(ControlRequest request, long nowMillis) {
    executions.add(request.value());
    setBreaker(request.value());
  }

  @Override
  public void close() {
    task.cancel(true);
  }

  private Void serveConnections() throws IOException {
    try (server) {
      server.serveConnections(this::applyChanges);
    }
    return null;
  }

  private synchronized void applyChanges(long nowMillis) {
    if (nowMillis >= sampleAtMillis) {
      sampleAtMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
      changes.add(new PointValue(PointValue.Type.FLOAT, MEASUREMENT, ++sampleCount));
    }
    long wallMillis = System.currentTimeMillis();
    outstation.setClockOffset(wallMillis - nowMillis);
    for (PointValue change; (change = changes.poll()) != null; ) {
      history
          .computeIfAbsent(change.address(), unused -> new ArrayList<>())
          .add(new State(change.value(), wallMillis));
      outstation.reportPoint(change, nowMillis);
    }
  }
}
