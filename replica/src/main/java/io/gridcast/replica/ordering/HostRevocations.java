package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The revocations in the host's roster. After a format or a forced cold start, the replicated state
 * lacks them until they have committed again.
 */
final class HostRevocations {
  private final Map<ClientId, RosterEntry> entries = new HashMap<>();

  /** The host kept these while their signers were valid. */
  private final Set<Digest> updateDigests = new HashSet<>();

  void addUpdates(List<RosterUpdate> hostRoster) {
    for (RosterUpdate update : hostRoster) {
      updateDigests.add(update.getSignedRequest().digest());
      update.getEntries().forEach(entry -> entry.mergeInto(entries));
    }
  }

  boolean isRevoked(Credential credential) {
    RosterEntry entry = entries.get(credential.client());
    return entry != null && credential.generation() < entry.generation();
  }

  boolean rejectsRequest(SignedRequest signed) {
    return isRevoked(signed.request().credential()) && !updateDigests.contains(signed.digest());
  }
}
