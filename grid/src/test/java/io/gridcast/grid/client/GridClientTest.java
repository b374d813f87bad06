package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.wormhole.api.Thresholds;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GridClientTest {
  private static final int COMMAND_COUNT = 5000;

  @Test
  void completesEveryCommandWhenFirstTimeReadFailsLast() throws Exception {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    try (ServerSocket unresponsiveServer =
            new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        ClientRuntime runtime = ClientRuntime.start(1, callbacks::add)) {
      GridClient grid =
          new GridClient(
              runtime.connect(createBundle(unresponsiveServer), 0),
              SendOptions.DEFAULT.withTimeout(Duration.ofMillis(100)));
      Command command =
          new Command(3, PointId.ofNumber(1), Command.Action.SELECT, Command.Type.SINGLE, 1);
      List<CompletableFuture<Command.Receipt>> receipts = new ArrayList<>();
      receipts.add(grid.sendCommand(command));
      Runnable firstTimeRead = callbacks.take();
      for (int index = 1; index < COMMAND_COUNT; index++) {
        receipts.add(grid.sendCommand(command));
      }
      for (int index = 1; index < COMMAND_COUNT; index++) {
        callbacks.take().run();
      }
      firstTimeRead.run();
      receipts.add(grid.sendCommand(command));
      callbacks.take().run();

      assertThat(receipts.stream().filter(CompletableFuture::isCompletedExceptionally).count())
          .isEqualTo(COMMAND_COUNT + 1);
    }
  }

  private static ClientBundle createBundle(ServerSocket server) {
    Identity authority = Identity.generate();
    Identity client = Identity.generate();
    GroupDescriptor descriptor =
        new GroupDescriptor(
            0,
            Collections.nCopies(
                Thresholds.SLOT_COUNT, (InetSocketAddress) server.getLocalSocketAddress()),
            Collections.nCopies(Thresholds.SLOT_COUNT, authority.getKey()),
            authority.getKey());
    Credential credential =
        Credential.issue(authority, 0, ClientId.ofConsole(0), 1, client.getKey());
    return new ClientBundle(
        client.formatPrivateKey(), 1, 3_000_000, List.of(new GroupAccess(credential, descriptor)));
  }
}
