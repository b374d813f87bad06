package io.gridcast.cli.grid;

import io.gridcast.host.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.Server;
import org.openmuc.j60870.ServerEventListener;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.InformationObject;

/** A j60870 outstation on loopback that reports 49.98 at address 100 and confirms every command. */
final class ConfirmingOutstation implements ServerEventListener, AutoCloseable {
  final int port = Ports.findFreeRange(1);
  final List<ASdu> commands = new CopyOnWriteArrayList<>();
  private final Server server =
      Server.builder().setBindAddr(InetAddress.getLoopbackAddress()).setPort(port).build();

  ConfirmingOutstation() throws IOException {
    server.start(this);
  }

  @Override
  public void connectionIndication(Connection connection) {
    connection.setConnectionListener(
        new ConnectionEventListener() {
          @Override
          public void newASdu(ASdu request) {
            try {
              answerRequest(connection, request);
            } catch (IOException e) {
              connection.close();
            }
          }

          @Override
          public void connectionClosed(IOException cause) {}

          @Override
          public void dataTransferStateChanged(boolean stopped) {}
        });
  }

  @Override
  public void serverStoppedListeningIndication(IOException cause) {}

  @Override
  public void connectionAttemptFailed(IOException cause) {}

  @Override
  public void close() {
    server.stop();
  }

  private void answerRequest(Connection connection, ASdu request) throws IOException {
    boolean interrogation = request.getTypeIdentification() == ASduType.C_IC_NA_1;
    if (!interrogation) {
      commands.add(request);
    }
    connection.sendConfirmation(request);
    if (interrogation) {
      InformationObject point =
          new InformationObject(
              100, new IeShortFloat(49.98f), new IeQuality(false, false, false, false, false));
      connection.send(
          new ASdu(
              ASduType.M_ME_NC_1,
              false,
              CauseOfTransmission.INTERROGATED_BY_STATION,
              false,
              false,
              0,
              1,
              point));
      connection.sendActivationTermination(request);
    }
  }
}
