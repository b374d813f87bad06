package io.gridcast.wormhole.link;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;

/** The sockets of a {@link HostLink}. No method may call back into it. */
public interface LinkTransport {
  /** Opens the incarnation's socket, and sends {@link AgentRequest.Start} with its token. */
  void sendStart(ReplicaLaunch launch);

  /** Sends after all earlier requests. */
  void sendRequest(AgentRequest request);

  /** Closes the socket of the replica on {@code endpoint}, if there is one. */
  void closeReplicaSocket(ReplicaEndpoint endpoint);

  /** Closes the agent's socket, and discards the requests that are not sent yet. */
  void closeConnection(String reason);
}
