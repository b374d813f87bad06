package io.gridcast.replica.ordering;

import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Verifier;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks credentials and request signatures. All correct replicas reach the same verdicts. */
public final class Authenticator {
  private static final int MAX_CACHED_CREDENTIALS = 8192;

  private final ReplicaSettings settings;
  private final Verifier verifier;
  private final Set<Credential> validCredentials = new HashSet<>();
  private final Set<Integer> groups = new HashSet<>();
  private @Nullable HistoryId historyId;
  private CellKeys keys;

  public Authenticator(ReplicaSettings settings, Verifier verifier) {
    this.settings = settings;
    this.verifier = verifier;
    keys = settings.placement().keys();
  }

  public void setKeys(CellKeys newKeys) {
    keys = keys.selectNewer(newKeys);
  }

  /** Members learn of a rotation at different times, so this verdict proves no peer faulty. */
  public boolean acceptsIssuer(Credential credential) {
    return keys.acceptsIssuer(credential);
  }

  boolean isIssuerRetired(Credential credential) {
    return credential.authorityNumber() < keys.minAuthorityNumber();
  }

  public void setHistoryId(HistoryId historyId) {
    this.historyId = historyId;
  }

  /** Accepts the credentials of {@code group}. Those of groups outside the shard are invalid. */
  void addGroup(int group) {
    groups.add(group);
  }

  public boolean isValid(Credential credential) {
    if (validCredentials.contains(credential)) {
      return true;
    }
    if (!groups.contains(credential.group()) || !isIssued(credential)) {
      return false;
    }
    if (validCredentials.size() == MAX_CACHED_CREDENTIALS) {
      validCredentials.clear();
    }
    validCredentials.add(credential);
    return true;
  }

  /** Returns whether the authority has issued {@code credential}, for whichever group. */
  public boolean isIssued(Credential credential) {
    return keys.hasIssued(credential, settings.authorityKey(), verifier);
  }

  /** Returns whether {@code credential} is genuine, but of a group that this replica lacks. */
  boolean isOfUnknownGroup(Credential credential) {
    return !groups.contains(credential.group()) && isIssued(credential);
  }

  boolean isAuthentic(SignedRequest request) {
    return isValid(request.request().credential()) && hasValidSignature(request);
  }

  private boolean hasValidSignature(SignedRequest request) {
    return request.hasValidSignature(
        RosterUpdate.isSessionless(request.request())
            ? RosterUpdate.ANY_HISTORY
            : Objects.requireNonNull(historyId),
        verifier);
  }
}
