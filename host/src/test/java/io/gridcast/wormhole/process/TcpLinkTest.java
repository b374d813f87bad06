package io.gridcast.wormhole.process;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.host.Ports;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.tools.AgentCodec;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test is the agent and the replica of host 0, whose wormhole listens on TCP. */
class TcpLinkTest {
  private final List<Socket> sockets = new ArrayList<>();
  private ProcessCell cell;
  private int agentPort;

  @AfterEach
  void stopCell() throws IOException {
    cell.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void givesTheKeyOnlyToTheFirstConnectionWithTheToken(@TempDir Path root) throws Exception {
    startCell(root);
    Socket agent = openSocket(agentPort);
    agent
        .getOutputStream()
        .write(
            AgentCodec.encodeFrame(
                new AgentFrame.Hello(AgentFrame.VERSION, cell.configs.get(0).cellId())));
    agent.getOutputStream().write(AgentCodec.encodeFrame(new AgentFrame.Report(0, 0, 1L << 40, 0)));
    AgentRequest request;
    do {
      request =
          AgentCodec.readRequest(
              new Decoder(agent.getInputStream().readNBytes(AgentFrame.FRAME_BYTES)));
    } while (!(request instanceof AgentRequest.Start));
    long token = ((AgentRequest.Start) request).token();

    assertThat(readByte(openSocket(agentPort))).as("a second agent").isNegative();
    assertThat(readByte(sendToken(token + 1))).isNegative();
    Socket oldestSilent = openSocket(agentPort + 1);
    for (int count = 0; count < 256; count++) {
      openSocket(agentPort + 1).getOutputStream().write(0);
    }
    assertThat(readByte(oldestSilent)).isNegative();
    Socket replica = sendToken(token);
    assertThat(readByte(replica)).isNotNegative();
    assertThat(readByte(sendToken(token))).isNegative();

    agent.getOutputStream().write(AgentCodec.encodeFrame(new AgentFrame.Report(999, 0, 0, 0)));
    while (readByte(replica) >= 0) {
      replica.getInputStream().skipNBytes(replica.getInputStream().available());
    }
    assertThat(cell.getClient(0).getStatus().cell().log().voter()).isTrue();
  }

  private void startCell(Path root) throws Exception {
    cell = new ProcessCell(root, List.of(0), List.of("/bin/sh", "-c", "exec sleep 600"));
    agentPort = Ports.findFreeRange(2);
    WormholeConfig local = cell.configs.get(0);
    CoreSettings core = local.core();
    ConfigWriter.writeConfig(
        new WormholeConfig(
            // This agent sends one report, so no timeout may end its link.
            new CoreSettings(
                0,
                core.shards(),
                core.rebuildInterval(),
                core.rebuildDeadline(),
                core.electionTimeout(),
                Duration.ofHours(1),
                core.coldStartTimeout(),
                core.maxClockSkew(),
                core.maxTransfersPerHost(),
                core.controlBytesPerSecond(),
                core.segmentBytes()),
            local.cellId(),
            local.controlAddresses(),
            local.keyFile(),
            local.dataDirectory(),
            local.watermarkDirectory(),
            new SocketPaths(
                local.sockets().runDirectory(),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), agentPort)),
            local.logDirectory(),
            local.image(),
            local.maxTransferBytesPerSecond()),
        cell.getConfigFile(0));
    for (int host = 0; host < cell.configs.size(); host++) {
      cell.startHost(host, ProcessCell.getJavaCommand(WormholeMain.class));
    }
    waitUntil(() -> cell.getClient(0).getStatus().cell().log().voter());
  }

  private Socket sendToken(long token) throws IOException {
    Socket socket = openSocket(agentPort + 1);
    new DataOutputStream(socket.getOutputStream()).writeLong(token);
    return socket;
  }

  private Socket openSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setSoTimeout(120_000);
    return socket;
  }

  /** Returns -1 after a reset too. */
  private static int readByte(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read();
    } catch (SocketException reset) {
      return -1;
    }
  }
}
