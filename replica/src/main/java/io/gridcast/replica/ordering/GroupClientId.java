package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.SignedRequest;

/** A client's identity in a shard. The same {@link ClientId} in another group is another client. */
record GroupClientId(int group, ClientId client) {
  static GroupClientId getSender(SignedRequest signed) {
    return new GroupClientId(signed.request().credential().group(), signed.request().getClient());
  }
}
