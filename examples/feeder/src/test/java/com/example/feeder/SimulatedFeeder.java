package com.example.feeder;

import static com.example.feeder.FeederExtension.BREAKER;
import static com.example.feeder.FeederExtension.DISCONNECTOR;
import static com.example.feeder.FeederExtension.FAULT_SIGNAL;
import static com.example.feeder.FeederExtension.UPSTREAM_BREAKER;

import io.gridcast.gateway.outstation.ControlRequest;
import io.gridcast.gateway.outstation.Equipment;
import io.gridcast.gateway.outstation.Outstation;
import io.gridcast.gateway.outstation.OutstationListener;
import io.gridcast.gateway.outstation.OutstationServer;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.PointId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** An IEC 104 outstation on loopback, whose breaker confirms commands and does not move. */
final class SimulatedFeeder implements Equipment, AutoCloseable {
  static final int OFF = 1;
  static final int ON = 2;

  private final Outstation outstation =
      new Outstation(
          1, OutstationVariant.DEFAULT, this, new OutstationListener() {}, new Random(1));
  private final Queue<Map.Entry<Integer, Integer>> changes = new ConcurrentLinkedQueue<>();
  private final List<String> executedCommands = new CopyOnWriteArrayList<>();
  private final OutstationServer server;
  private final Thread thread = new Thread(this::serveConnections, "outstation");

  SimulatedFeeder() throws IOException {
    for (FeederExtension.Switch target : List.of(UPSTREAM_BREAKER, DISCONNECTOR, BREAKER)) {
      outstation.setPoint(new PointValue(PointValue.Type.DOUBLE, target.position().number(), ON));
    }
    outstation.setPoint(new PointValue(PointValue.Type.SINGLE, FAULT_SIGNAL.number(), 0));
    server = OutstationServer.open(outstation, List.of(InetAddress.getByName("127.0.0.1")), 0);
    thread.start();
  }

  int getPort() {
    return server.getAddresses().get(0).getPort();
  }

  void reportValue(PointId point, int value) {
    changes.add(Map.entry(point.number(), value));
  }

  List<String> listExecutedCommands() {
    return executedCommands;
  }

  @Override
  public Decision decideCommand(ControlRequest request, long nowMillis) {
    return new Decision(Response.POSITIVE, 0);
  }

  @Override
  public void executeCommand(ControlRequest request, long nowMillis) {
    executedCommands.add(request.address() + (request.value() == ON ? " on" : " off"));
    for (FeederExtension.Switch target : List.of(UPSTREAM_BREAKER, DISCONNECTOR)) {
      if (request.address() == target.control().number()) {
        reportValue(target.position(), (int) request.value());
      }
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    thread.interrupt();
    thread.join();
    server.close();
  }

  private void serveConnections() {
    try {
      server.serveConnections(
          nowMillis -> {
            for (Map.Entry<Integer, Integer> change; (change = changes.poll()) != null; ) {
              outstation.reportPoint(
                  outstation.getPoint(change.getKey()).withValue(change.getValue()), nowMillis);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
