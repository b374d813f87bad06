package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;

/** The lease of a substation's active gateway, at the agreed time of one message. */
final class GatewayLease {
  private final int substation;
  private final long timestampMicros;
  private long leaseId;
  private long renewalMicros;
  private long expiryMicros;
  private boolean hasStandby;
  private long reportCount;
  private long acknowledgedReportCount;
  private boolean mayHaveOpenConnection;

  GatewayLease(StateReader state, int substation, Message message) {
    this.substation = substation;
    this.timestampMicros = message.timestampMicros();
    byte[] stored = state.get(Table.GATEWAY_LEASES.createKey(substation));
    if (stored != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
      leaseId = decoder.getCounter();
      renewalMicros = decoder.getCounter();
      long storedExpiryMicros = decoder.getCounter();
      expiryMicros = message.hasExpired(renewalMicros, storedExpiryMicros) ? 0 : storedExpiryMicros;
      hasStandby = decoder.getBoolean();
      reportCount = decoder.getCounter();
      acknowledgedReportCount = decoder.getCounter();
      mayHaveOpenConnection = decoder.getRemaining() == 0 || decoder.getBoolean();
    }
  }

  GatewayLeaseState getState() {
    return new GatewayLeaseState(
        leaseId,
        Math.max(0, expiryMicros - timestampMicros),
        reportCount,
        acknowledgedReportCount,
        mayHaveOpenConnection);
  }

  boolean isHeldBy(long candidateId) {
    return leaseId == candidateId && expiryMicros > timestampMicros;
  }

  boolean isTopical(long candidateId) {
    return isHeldBy(candidateId)
        && timestampMicros - renewalMicros < GatewayLeaseState.TOPICAL_DURATION_MICROS;
  }

  /** Returns whether {@code candidateId} can no longer be renewed. */
  boolean hasEnded(long candidateId) {
    return leaseId != candidateId;
  }

  GatewayLeaseState applyUpdate(GatewayLeaseUpdate update, Transaction transaction) {
    switch (update.action()) {
      case ACQUIRE -> {
        checkNoOtherHolder(update.leaseId());
        if (leaseId != update.leaseId()) {
          endExpiredLease();
        }
        hasStandby &= leaseId == update.leaseId();
        leaseId = update.leaseId();
        extendLease(leaseId);
      }
      case RENEW -> extendLease(update.leaseId());
      case RELEASE -> {
        checkCurrent(update.leaseId());
        leaseId = 0;
        expiryMicros = 0;
        mayHaveOpenConnection = update.mayHaveOpenConnection();
        if (hasStandby) {
          notifyGateways(transaction);
        }
      }
      case PROBE -> {
        hasStandby = true;
        endExpiredLease();
        long deadlineMicros = timestampMicros + GatewayLeaseState.PROBE_TIMEOUT_MICROS;
        if (expiryMicros > deadlineMicros) {
          // A full outbox drops the notice, but a holder with waiting commands renews each second.
          notifyGateways(transaction);
          expiryMicros = deadlineMicros;
        }
      }
    }
    acknowledgedReportCount =
        Math.max(acknowledgedReportCount, Math.min(reportCount, update.acknowledgedReportCount()));
    save(transaction);
    return getState();
  }

  /** Admits a point update of the holder, and retains the fingerprint of its report. */
  void admitPointUpdate(GatewayOrigin origin, Transaction transaction) {
    extendLease(origin.leaseId());
    if (origin.isDisconnected()) {
      // The lease still excludes other gateways, but none of its points is topical.
      renewalMicros = Math.max(0, timestampMicros - GatewayLeaseState.TOPICAL_DURATION_MICROS);
    }
    if (origin.reportNumber() != 0) {
      // After a gap, the outstation's replay would put the missing alarm behind its successors.
      if (origin.reportNumber() != ++reportCount) {
        throw new RejectedMessageException(
            GatewayLeaseState.SEQUENCE_REJECTION_PREFIX
                + origin.reportNumber()
                + ", expected "
                + reportCount);
      }
      Table.GATEWAY_REPORTS.putRetained(
          transaction,
          substation,
          reportCount,
          GridFormat.putVersion(new Encoder(9)).putLong(origin.fingerprint()).toBytes(),
          GridQuery.ListGatewayReports.RETAINED_COUNT);
    }
    save(transaction);
  }

  /**
   * Admits the holder's claim, which extends the lease, or that of a gateway without a lease. The
   * latter only reports a result, which must not precede a holder's write.
   */
  void admitClaim(long claimantId, Transaction transaction) {
    checkNoOtherHolder(claimantId);
    if (claimantId != GatewayLeaseState.NO_LEASE_ID) {
      extendLease(claimantId);
      save(transaction);
    } else if (leaseId != 0) {
      throw createRejection("leaseId=" + leaseId + " has expired, but can still be renewed");
    }
  }

  private void endExpiredLease() {
    if (leaseId != 0 && !isHeldBy(leaseId)) {
      leaseId = 0;
      mayHaveOpenConnection = true;
    }
  }

  private void checkNoOtherHolder(long candidateId) {
    if (leaseId != candidateId && isHeldBy(leaseId)) {
      throw createRejection("another gateway of substation-" + substation + " is active");
    }
  }

  private void extendLease(long candidateId) {
    checkCurrent(candidateId);
    renewalMicros = timestampMicros;
    expiryMicros = timestampMicros + GatewayLeaseState.DURATION_MICROS;
  }

  private void checkCurrent(long candidateId) {
    if (hasEnded(candidateId)) {
      throw createRejection("leaseId=" + candidateId + " has been released or replaced");
    }
  }

  private void notifyGateways(Transaction transaction) {
    transaction.sendEvent(
        ClientId.ofSubstation(substation),
        GridEvent.TOPIC,
        new GridEvent.GatewayNotice().encode(),
        timestampMicros + GatewayLeaseState.PROBE_TIMEOUT_MICROS);
  }

  private void save(Transaction transaction) {
    Encoder encoder =
        GridFormat.putVersion(new Encoder(50)).putLong(leaseId).putLong(renewalMicros);
    encoder
        .putLong(expiryMicros)
        .putBoolean(hasStandby)
        .putLong(reportCount)
        .putLong(acknowledgedReportCount)
        .putBoolean(mayHaveOpenConnection);
    transaction.put(Table.GATEWAY_LEASES.createKey(substation), encoder.toBytes());
  }

  private static RejectedMessageException createRejection(String reason) {
    return new RejectedMessageException(GatewayLeaseState.REJECTION_PREFIX + reason);
  }
}
