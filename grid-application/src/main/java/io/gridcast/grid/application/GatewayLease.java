package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;

/** The lease of a substation's active gateway, at the agreed time of one message. */
final class GatewayLease {
  private final int substation;
  private final long timestampMicros;
  private final long epochMicros;
  private long leaseId;
  private long renewalMicros;
  private long expiryMicros;
  private boolean hasStandby;
  private long connectionId;
  private long heartbeatMicros;
  private long timerMicros;

  /** Counts the lost connections and data losses that have made good points not topical. */
  private long invalidationCount;

  /** A reading of the current connection with a lower count may precede a lost change. */
  private int minDataLossCount;

  /** Whether no connection has had a record since that alarm, so that a retry raises no other. */
  private boolean isLost;

  GatewayLease(StateReader state, int substation, Message message) {
    this.substation = substation;
    this.timestampMicros = message.timestampMicros();
    this.epochMicros = message.epochMicros();
    byte[] stored = state.get(Table.GATEWAY_LEASES.createKey(substation));
    if (stored != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
      leaseId = decoder.getCounter();
      renewalMicros = decoder.getCounter();
      long storedExpiryMicros = decoder.getCounter();
      expiryMicros = message.hasExpired(renewalMicros, storedExpiryMicros) ? 0 : storedExpiryMicros;
      hasStandby = decoder.getBoolean();
      connectionId = decoder.getCounter();
      heartbeatMicros = decoder.getCounter();
      timerMicros = decoder.getCounter();
      invalidationCount = decoder.getCounter();
      minDataLossCount = decoder.getInt();
      isLost = decoder.getBoolean();
    }
  }

  static GatewayLeaseState applyUpdate(
      int substation, Message message, GatewayLeaseUpdate update, Transaction transaction) {
    GatewayLease lease = new GatewayLease(transaction, substation, message);
    Alarms alarms = new Alarms(transaction, substation, message, true);
    lease.endExpiredLease(transaction, alarms);
    switch (update.action()) {
      case ACQUIRE -> lease.acquireLease(update.leaseId(), transaction);
      case RENEW -> {
        lease.checkHolder(update.leaseId());
        lease.extendLease();
      }
      case RELEASE -> {
        lease.checkHolder(update.leaseId());
        lease.releaseLease(DisconnectCause.GATEWAY_STOPPED, transaction, alarms);
      }
      case PROBE -> lease.probeLease(transaction);
      case INVALIDATE -> {}
    }
    lease.save(transaction);
    alarms.getAccount().save(); // Stored now, so that the timer's alarm adds no row for it.
    new StalePoints(transaction, substation, lease).publishPage(transaction);
    return lease.readState(transaction);
  }

  GatewayLeaseState readState(StateReader state) {
    ConnectionRow connection = ConnectionRow.readRow(state, substation, connectionId);
    return new GatewayLeaseState(
        leaseId,
        Math.max(0, expiryMicros - timestampMicros),
        timestampMicros,
        connectionId,
        connection == null ? 0 : connection.getMissingHeartbeatCount(),
        new StalePoints(state, substation, this).hasStalePoints());
  }

  long getConnectionId() {
    return connectionId;
  }

  long getInvalidationCount() {
    return invalidationCount;
  }

  /** Returns whether the open connection's log has every change since {@code reading}. */
  boolean coversReading(Reading reading) {
    return isHeldBy(leaseId)
        && reading.connectionId() == connectionId
        && reading.dataLossCount() >= minDataLossCount;
  }

  boolean isHeldBy(ConnectionRow connection) {
    return connection.getConnectionId() == connectionId && isHeldBy(connection.getLeaseId());
  }

  /** Returns how long the points of the current connection stay topical without a heartbeat. */
  long getTopicalMicros() {
    long endMicros = heartbeatMicros + GatewayLeaseState.TOPICAL_DURATION_MICROS;
    return isHeldBy(leaseId) && heartbeatMicros != 0 ? Math.max(0, endMicros - timestampMicros) : 0;
  }

  int getTopicalMillis() {
    return (int) (getTopicalMicros() / 1000);
  }

  /** Applies the next record of the current connection. */
  void applyRecord(
      ConnectionRow connection, ConnectionRecord record, Transaction transaction, Alarms alarms) {
    if (record instanceof ConnectionRecord.End end) {
      releaseLease(end.cause(), transaction, alarms);
      return;
    }
    if (isLost) {
      isLost = false;
      alarms.raiseConnectionAlarm(null);
    }
    if (record instanceof ConnectionRecord.Heartbeat heartbeat) {
      heartbeatMicros =
          Math.max(heartbeatMicros, Math.min(heartbeat.timeMicros(), timestampMicros));
    } else if (record instanceof ConnectionRecord.DataLoss loss && loss.mayHideChange()) {
      minDataLossCount = connection.getDataLossCount() + 1;
      invalidationCount++;
    }
  }

  /**
   * Admits the holder's claim, which extends the lease, or that of a gateway without a lease. The
   * latter only reports a result, which must not precede a holder's write.
   */
  void admitClaim(long claimantId, Transaction transaction) {
    checkNoOtherHolder(claimantId);
    if (claimantId != GatewayLeaseState.NO_LEASE_ID) {
      checkHolder(claimantId);
      extendLease();
      save(transaction);
    }
  }

  /** Admits the holder's start, or that of a program without a lease while there is no holder. */
  void admitStandingClaim(long claimantId, Transaction transaction) {
    admitClaim(claimantId == 0 ? GatewayLeaseState.NO_LEASE_ID : claimantId, transaction);
  }

  boolean isHeld() {
    return isHeldBy(leaseId);
  }

  boolean wasExtendedBy(long candidateId, long maxAgeMicros) {
    return isHeldBy(candidateId) && timestampMicros - renewalMicros <= maxAgeMicros;
  }

  void extendLease() {
    renewalMicros = timestampMicros;
    expiryMicros = timestampMicros + GatewayLeaseState.DURATION_MICROS;
  }

  void releaseLease(DisconnectCause cause, Transaction transaction, Alarms alarms) {
    endLease(cause, transaction, alarms);
    if (hasStandby) {
      notifyGateways(transaction);
    }
  }

  /** A standby knows the expiry, and needs no notice. */
  void endExpiredLease(Transaction transaction, Alarms alarms) {
    if (leaseId != 0 && !isHeldBy(leaseId)) {
      DisconnectCause cause =
          renewalMicros < epochMicros ? DisconnectCause.GROUP_LOST : DisconnectCause.LEASE_EXPIRED;
      endLease(cause, transaction, alarms);
    }
  }

  /** The alarm and each page have a call of their own, so that a rejected page loses no alarm. */
  void handleTimer(Transaction transaction, Alarms alarms) {
    timerMicros = 0;
    endExpiredLease(transaction, alarms);
    if (timerMicros == 0) {
      StalePoints stalePoints = new StalePoints(transaction, substation, this);
      stalePoints.publishPage(transaction);
      if (stalePoints.hasStalePoints()) {
        setTimer(timestampMicros, transaction);
      }
    }
  }

  void save(Transaction transaction) {
    if (leaseId != 0 && needsTimerAtExpiry()) {
      setTimer(expiryMicros, transaction);
    }
    Encoder encoder = GridFormat.putVersion(new Encoder(63)).putLong(leaseId);
    encoder.putLong(renewalMicros).putLong(expiryMicros).putBoolean(hasStandby);
    encoder.putLong(connectionId).putLong(heartbeatMicros).putLong(timerMicros);
    encoder.putLong(invalidationCount).putInt(minDataLossCount).putBoolean(isLost);
    transaction.put(Table.GATEWAY_LEASES.createKey(substation), encoder.toBytes());
  }

  private boolean isHeldBy(long candidateId) {
    return leaseId == candidateId && expiryMicros > timestampMicros;
  }

  private void acquireLease(long candidateId, Transaction transaction) {
    checkNoOtherHolder(candidateId);
    ConnectionRow previous = ConnectionRow.readRow(transaction, substation, connectionId);
    if (previous != null && previous.getLeaseId() == candidateId) { // A retry.
      checkHolder(candidateId);
      extendLease();
      return;
    }
    boolean isClean = previous == null ? connectionId == 0 : previous.hasEndedCleanly();
    connectionId++;
    Table.CONNECTIONS.putRetained(
        transaction,
        substation,
        connectionId,
        ConnectionRow.createRow(connectionId, candidateId, isClean).encode(),
        Quotas.RETAINED_CONNECTIONS_PER_SUBSTATION);
    AlarmList.reserveGatewayEntries(substation, transaction);
    leaseId = candidateId;
    hasStandby = false;
    heartbeatMicros = 0;
    minDataLossCount = 0;
    extendLease();
    LeaseTimers.reserveSpace(substation, transaction);
  }

  private void probeLease(Transaction transaction) {
    hasStandby = true;
    long deadlineMicros = timestampMicros + GatewayLeaseState.PROBE_TIMEOUT_MICROS;
    if (expiryMicros > deadlineMicros) {
      // A full outbox drops the notice, but a connected holder appends a heartbeat each second.
      notifyGateways(transaction);
      expiryMicros = deadlineMicros;
    }
  }

  private void endLease(DisconnectCause cause, Transaction transaction, Alarms alarms) {
    leaseId = 0;
    expiryMicros = 0;
    LeaseTimers.releaseSpace(substation, transaction);
    setTimer(timestampMicros, transaction);
    if (!isLost) {
      isLost = true;
      invalidationCount++; // Connections that end while isLost had no value.
      alarms.raiseConnectionAlarm(cause);
    }
  }

  /**
   * Renewals move the timer twice in a lease's duration, so a live gateway's never fires. One that
   * is long overdue has been removed, since its call was rejected.
   */
  private boolean needsTimerAtExpiry() {
    return timerMicros == 0
        || timerMicros < timestampMicros - GatewayLeaseState.DURATION_MICROS
        || timerMicros > expiryMicros
        || (timerMicros > timestampMicros
            && expiryMicros - timerMicros > GatewayLeaseState.DURATION_MICROS / 2);
  }

  private void setTimer(long dueMicros, Transaction transaction) {
    timerMicros = dueMicros;
    transaction.setTimer(LeaseTimers.createKey(substation), dueMicros);
  }

  private void checkNoOtherHolder(long candidateId) {
    if (leaseId != candidateId && isHeldBy(leaseId)) {
      throw createRejection("another gateway of substation-" + substation + " is active");
    }
  }

  private void checkHolder(long candidateId) {
    if (!isHeldBy(candidateId)) {
      throw createRejection(
          "leaseId=" + candidateId + " has expired, or has been released or replaced");
    }
  }

  private void notifyGateways(Transaction transaction) {
    transaction.sendEvent(
        ClientId.ofSubstation(substation),
        GridEvent.TOPIC,
        new GridEvent.GatewayNotice().encode(),
        timestampMicros + GatewayLeaseState.PROBE_TIMEOUT_MICROS);
  }

  private static RejectedMessageException createRejection(String reason) {
    return new RejectedMessageException(GatewayLeaseState.REJECTION_PREFIX + reason);
  }
}
