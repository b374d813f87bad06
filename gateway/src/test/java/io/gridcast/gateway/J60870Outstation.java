package io.gridcast.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.Server;
import org.openmuc.j60870.ServerEventListener;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

/** An outstation on loopback, built on the independent j60870 library and driven by the test. */
public final class J60870Outstation implements AutoCloseable {
  public static final int COMMON_ADDRESS = 513;

  private final BlockingQueue<ASdu> interrogations = new LinkedBlockingQueue<>();
  private final BlockingQueue<ASdu> commands = new LinkedBlockingQueue<>();
  private final List<Connection> connections = new CopyOnWriteArrayList<>();
  private final GatedSocketFactory sockets = new GatedSocketFactory();
  private final Server server;
  private final int port;

  public J60870Outstation() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket probe = new ServerSocket(0, 1, loopback)) {
      port = probe.getLocalPort();
    }
    server = Server.builder().setBindAddr(loopback).setPort(port).setSocketFactory(sockets).build();
    server.start(new Listener());
  }

  public int getPort() {
    return port;
  }

  /** Returns the newest connection. */
  public Connection getConnection() {
    return connections.get(connections.size() - 1);
  }

  public ASdu takeInterrogation() throws InterruptedException {
    return Objects.requireNonNull(interrogations.poll(30, TimeUnit.SECONDS), "no interrogation");
  }

  public ASdu takeCommand() throws InterruptedException {
    return Objects.requireNonNull(commands.poll(30, TimeUnit.SECONDS), "no command");
  }

  public int getConnectionCount() {
    return connections.size();
  }

  public void sendResponse(ASdu request, CauseOfTransmission cause, boolean negative)
      throws IOException {
    getConnection()
        .send(
            new ASdu(
                request.getTypeIdentification(),
                false,
                cause,
                false,
                negative,
                0,
                request.getCommonAddress(),
                request.getInformationObjects()));
  }

  public void sendPoint(
      ASduType type, CauseOfTransmission cause, int address, InformationElement... elements)
      throws IOException {
    sendPoint(COMMON_ADDRESS, type, cause, address, elements);
  }

  public void sendPoint(
      int commonAddress,
      ASduType type,
      CauseOfTransmission cause,
      int address,
      InformationElement... elements)
      throws IOException {
    getConnection()
        .send(
            new ASdu(
                type,
                false,
                cause,
                false,
                false,
                0,
                commonAddress,
                new InformationObject(address, elements)));
  }

  @Override
  public void close() {
    server.stop();
    connections.forEach(Connection::close);
  }

  private final class Listener implements ServerEventListener, ConnectionEventListener {
    @Override
    public void connectionIndication(Connection connection) {
      connections.add(connection);
      connection.setConnectionListener(this);
      sockets.openGate();
    }

    @Override
    public void newASdu(ASdu asdu) {
      (asdu.getTypeIdentification() == ASduType.C_IC_NA_1 ? interrogations : commands).add(asdu);
    }

    @Override
    public void serverStoppedListeningIndication(IOException cause) {}

    @Override
    public void connectionAttemptFailed(IOException cause) {}

    @Override
    public void connectionClosed(IOException cause) {}

    @Override
    public void dataTransferStateChanged(boolean stopped) {}
  }
}
