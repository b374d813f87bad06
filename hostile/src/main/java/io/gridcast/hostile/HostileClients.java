package io.gridcast.hostile;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import java.util.ArrayList;
import java.util.List;

/** Runs {@link HostileClient}s of one group on a thread of their own. */
public final class HostileClients implements ClientAttack {
  private final EventLoop loop = EventLoop.start("hostile-clients");
  private final List<HostileClient> clients = new ArrayList<>();
  private final List<TlsNetwork> networks = new ArrayList<>();

  private HostileClients() {}

  /** Starts one client for each of {@code bundles}, which must be substations' in {@code group}. */
  public static HostileClients start(List<ClientBundle> bundles, int group, long seed) {
    HostileClients result = new HostileClients();
    for (ClientBundle bundle : bundles) {
      GroupAccess access = bundle.getGroup(group);
      Identity identity = Identity.parsePrivateKey(bundle.privateKey());
      CoreHandle handle = result.loop.createHandle();
      TlsNetwork network =
          new TlsNetwork(
              handle, new TlsContext(identity), access.descriptor().listEndpointAddresses());
      HostileClient client = new HostileClient(access.credential(), identity, network, seed);
      result.networks.add(network);
      result.clients.add(client);
      handle.start(client::poll);
    }
    return result;
  }

  /** Returns how many frames the clients have sent. */
  @Override
  public long getActionCount() {
    return clients.stream().mapToLong(HostileClient::getActionCount).sum();
  }

  @Override
  public void close() {
    networks.forEach(TlsNetwork::close);
    loop.close();
  }
}
