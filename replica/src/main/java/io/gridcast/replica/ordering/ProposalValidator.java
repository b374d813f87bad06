package io.gridcast.replica.ordering;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Sessions;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the content of peers' proposals. No client can make a correct member's invalid. */
final class ProposalValidator {
  private final RequestPool pool;
  private final Sessions sessions;
  private final Authenticator authenticator;
  private final HostRevocations hostRevocations;

  ProposalValidator(
      RequestPool pool,
      Sessions sessions,
      Authenticator authenticator,
      HostRevocations hostRevocations) {
    this.hostRevocations = hostRevocations;
    this.pool = pool;
    this.sessions = sessions;
    this.authenticator = authenticator;
  }

  /** Returns null unless {@code bytes} is a well-formed proposal that names {@code slot}. */
  @Nullable Batch decodeProposal(int slot, byte[] bytes) {
    Batch batch;
    try {
      batch = Decoder.decode(bytes, Batch::readProposal);
    } catch (MalformedDataException e) {
      return null;
    }
    RequestCosts costs = new RequestCosts();
    for (SignedRequest signed : batch.requests()) {
      if (!costs.tryAddRequest(signed) || !authenticator.isValid(signed.request().credential())) {
        return null;
      }
    }
    return batch.proposer() == slot && !batch.requests().isEmpty() ? batch : null;
  }

  /** A correct member may have proposed it just before the revocation, so it proves no fault. */
  boolean hasRevokedKey(Batch batch) {
    return batch.requests().stream()
        .anyMatch(
            signed ->
                sessions.isRevoked(signed.request().credential())
                    || hostRevocations.rejectsRequest(signed));
  }

  /** Returns whether each request that can still apply comes from its client. */
  boolean isAuthentic(Batch batch) {
    for (SignedRequest signed : batch.requests()) {
      boolean isFromLink =
          pool.findRequest(signed.digest()) != null
              && !RosterUpdate.isSessionless(signed.request());
      if (!isFromLink && canApply(signed) && !authenticator.isAuthentic(signed)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bytes of the requests that cannot apply, or 0 if they are few. */
  int countPaddingBytes(Batch batch) {
    int byteCount = 0;
    for (SignedRequest signed : batch.requests()) {
      byteCount += canApply(signed) ? 0 : signed.body().length;
    }
    return byteCount > OrderingLimits.MAX_UNCHECKED_BYTES ? byteCount : 0;
  }

  /**
   * Checks the signature over one random byte of the requests that cannot apply, which would
   * otherwise be free padding. A correct proposer has checked all of them.
   */
  boolean hasForgedPadding(Batch batch, LongSupplier random) {
    int byteCount = countPaddingBytes(batch);
    if (byteCount == 0) {
      return false;
    }
    List<SignedRequest> padding =
        batch.requests().stream().filter(signed -> !canApply(signed)).toList();
    int offset = Math.floorMod(random.getAsLong(), byteCount);
    int index = 0;
    while (offset >= padding.get(index).body().length) {
      offset -= padding.get(index++).body().length;
    }
    return !authenticator.isAuthentic(padding.get(index));
  }

  /** Returns whether {@code batch} holds no request that can still apply. */
  boolean isObsolete(Batch batch) {
    for (SignedRequest signed : batch.requests()) {
      if (canApply(signed)) {
        return false;
      }
    }
    return true;
  }

  boolean canApply(SignedRequest signed) {
    return sessions.getSequenceStatus(signed.request()).canApply();
  }
}
