package io.gridcast.replica.execution.session;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Requests that have committed before their predecessors. They are dropped where a checkpoint is
 * taken, so they are equal on all replicas without being stored. One that is dropped, or does not
 * fit, is ordered again.
 */
public final class HeldRequests {
  private static final int MAX_BYTES = 2 << 20;

  /** Keeps a few hostile clients from using all of {@code MAX_BYTES}. */
  private static final int MAX_CLIENT_BYTES = 64 * 1024;

  private final Map<ClientId, List<SignedRequest>> requestsByClient = new HashMap<>();
  private int byteCount;

  /** Holds {@code signed} if it fits and is not held already. */
  public void offerRequest(SignedRequest signed) {
    ClientId client = signed.request().getClient();
    int clientBytes = signed.getEncodedSize();
    for (SignedRequest held : requestsByClient.getOrDefault(client, List.of())) {
      if (held.digest().equals(signed.digest())) {
        return;
      }
      clientBytes += held.getEncodedSize();
    }
    if (clientBytes <= MAX_CLIENT_BYTES && byteCount + signed.getEncodedSize() <= MAX_BYTES) {
      requestsByClient.computeIfAbsent(client, unused -> new ArrayList<>()).add(signed);
      byteCount += signed.getEncodedSize();
    }
  }

  /** Removes and returns the first held request that follows {@code applied} in its session. */
  public @Nullable SignedRequest takeSuccessor(Request applied) {
    List<SignedRequest> held = byteCount == 0 ? null : requestsByClient.get(applied.getClient());
    for (int index = 0; held != null && index < held.size(); index++) {
      Request request = held.get(index).request();
      if (request.sequence() == applied.sequence() + 1
          && request.session() == applied.session()
          && request.credential().generation() == applied.credential().generation()) {
        byteCount -= held.get(index).getEncodedSize();
        return held.remove(index);
      }
    }
    return null;
  }

  public void clear() {
    requestsByClient.clear();
    byteCount = 0;
  }
}
