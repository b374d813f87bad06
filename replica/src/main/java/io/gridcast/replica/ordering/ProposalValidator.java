package io.gridcast.replica.ordering;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the content of peers' proposals. No client can make a correct member's invalid. */
final class ProposalValidator {
  private final RequestPool.Index pool;
  private final GroupTable groups;
  private final Authenticator authenticator;

  ProposalValidator(ShardResources shard) {
    pool = shard.requestIndex;
    groups = shard.groups;
    authenticator = shard.authenticator;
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
      Credential credential = signed.request().credential();
      if (!costs.tryAddRequest(signed)
          || (authenticator.acceptsIssuer(credential) && !authenticator.isValid(credential))) {
        return null;
      }
    }
    return batch.proposer() == slot && !batch.requests().isEmpty() ? batch : null;
  }

  /** If not, {@link #decodeProposal} has left a credential unchecked, so the batch is unusable. */
  boolean acceptsIssuers(Batch batch) {
    for (SignedRequest signed : batch.requests()) {
      if (!authenticator.acceptsIssuer(signed.request().credential())) {
        return false;
      }
    }
    return true;
  }

  /** The proposer may have applied a placement that adds the group, so this proves no fault. */
  boolean namesUnknownGroup(byte[] bytes) {
    try {
      return Decoder.decode(bytes, Batch::readProposal).requests().stream()
          .map(signed -> signed.request().credential())
          .filter(credential -> !authenticator.isValid(credential))
          .limit(1)
          .anyMatch(authenticator::isOfUnknownGroup);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** A correct member may have proposed it just before the revocation, so it proves no fault. */
  boolean hasRevokedKey(Batch batch) {
    return batch.requests().stream()
        .anyMatch(signed -> groups.getGroup(signed).hasRevokedKey(signed));
  }

  /**
   * Returns whether each request comes from its client. That includes those that cannot apply now:
   * an adoption or a placement can make them applicable, and voids no vote.
   */
  boolean isAuthentic(Batch batch) {
    for (SignedRequest signed : batch.requests()) {
      if (needsSignatureCheck(signed) && !authenticator.isAuthentic(signed)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the signatures that {@link #isAuthentic} checks for requests that cannot apply. */
  int countPaddingChecks(Batch batch) {
    int checkCount = 0;
    for (SignedRequest signed : batch.requests()) {
      checkCount += needsSignatureCheck(signed) && !canApply(signed) ? 1 : 0;
    }
    return checkCount;
  }

  /** The hosts keep a roster update with its signature, so a link's proof is not enough for it. */
  private boolean needsSignatureCheck(SignedRequest signed) {
    return !pool.isFromLink(signed.digest()) || RosterUpdate.isSessionless(signed.request());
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

  /**
   * Returns whether each request that can apply passes its group's {@link Backpressure}. A command
   * lets only the requests of its own client pass with it.
   */
  boolean isAdmitted(Batch batch) {
    Set<GroupClientId> commandSenders = null;
    for (SignedRequest signed : batch.requests()) {
      GroupOrdering group = groups.getGroup(signed);
      Backpressure backpressure = group.getBackpressure();
      if (backpressure.admitsRequest(signed) || !canApply(signed)) {
        continue;
      }
      commandSenders = commandSenders == null ? findCommandSenders(batch) : commandSenders;
      boolean precedesCommand =
          commandSenders.contains(GroupClientId.getSender(signed))
              || group.pool.hasCommand(signed.request().getClient());
      if (backpressure == Backpressure.FULL || !precedesCommand) {
        return false;
      }
    }
    return true;
  }

  private Set<GroupClientId> findCommandSenders(Batch batch) {
    return batch.requests().stream()
        .filter(signed -> RequestCosts.isCommand(signed) && canApply(signed))
        .map(GroupClientId::getSender)
        .collect(Collectors.toSet());
  }

  boolean canApply(SignedRequest signed) {
    return groups.getGroup(signed).canApply(signed);
  }
}
