package io.gridcast.audit.scenario;

import io.gridcast.api.ClientId;
import io.gridcast.audit.recorder.Recorder;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** A console of group 0 that keeps using its bundle after the revocation. */
final class RevokedClient implements AutoCloseable {
  private static final ClientId CONSOLE = ClientId.ofConsole(Recorder.CONSOLE_COUNT);
  private static final byte[] QUERY = new GridQuery.ReadRecord(0, 0).encode();

  private final ClientRuntime runtime = ClientRuntime.start(1);
  private final ClientBundle bundle;
  private final GroupClient firstSession;

  /** Opens a session, reads through it, and revokes its bundle. */
  RevokedClient(Deployment deployment) throws IOException {
    bundle = deployment.getClientBundle(CONSOLE);
    firstSession = runtime.connect(bundle, 0);
    firstSession.query(QUERY).join();
    Provisioner.open(deployment).revokeClient(CONSOLE);
  }

  /** Reads and multicasts in the first session and a new one. Returns each other outcome. */
  List<String> listUnrefusedCalls() {
    try (GroupClient newSession = runtime.connect(bundle, 0)) {
      return Stream.of(firstSession, newSession)
          .flatMap(session -> Stream.of(session.query(QUERY), session.multicast(new byte[1])))
          .map(
              call -> call.<Object>handle((result, error) -> error == null ? result : error).join())
          .filter(outcome -> !(outcome instanceof RevokedException))
          .map(outcome -> "expected RevokedException for a revoked client, but outcome=" + outcome)
          .toList();
    }
  }

  @Override
  public void close() {
    runtime.close();
  }
}
