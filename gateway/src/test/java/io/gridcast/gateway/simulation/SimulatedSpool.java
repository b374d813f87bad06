package io.gridcast.gateway.simulation;

import io.gridcast.gateway.SpoolPort;
import io.gridcast.gateway.SpooledLog;
import io.gridcast.grid.message.GridEvent;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A machine's spool, which outlives its gateway processes. */
final class SimulatedSpool implements SpoolPort {
  /** What is wrong with the disk. */
  enum Fault {
    NONE,
    /** Only space that was reserved earlier can be written. */
    FULL,
    /** Every operation fails. */
    IO_ERROR
  }

  private final Map<Long, SpooledLog> logs = new LinkedHashMap<>();
  private final Set<List<Long>> commands = new HashSet<>();
  private boolean hasReservedSpace;

  Fault fault = Fault.NONE;

  /** Discards each log that is written, to simulate a broken rule. */
  boolean discardsLogs;

  /** The lease ids of the logs whose last write failed. */
  final Set<Long> unwrittenLeaseIds = new HashSet<>();

  boolean isEmpty() {
    return logs.isEmpty();
  }

  @Override
  public void reserveSpace() throws IOException {
    checkDisk(!hasReservedSpace);
    hasReservedSpace = true;
  }

  @Override
  public List<SpooledLog> readLogs() throws IOException {
    checkDisk(false);
    return List.copyOf(logs.values());
  }

  @Override
  public void writeLog(SpooledLog log) throws IOException {
    unwrittenLeaseIds.add(log.leaseId());
    checkDisk(!hasReservedSpace);
    unwrittenLeaseIds.remove(log.leaseId());
    hasReservedSpace &= fault != Fault.FULL;
    if (!discardsLogs) {
      logs.put(log.leaseId(), log);
    }
  }

  @Override
  public void deleteLog(long leaseId) throws IOException {
    checkDisk(false);
    logs.remove(leaseId);
  }

  @Override
  public boolean containsCommand(GridEvent.CommandIssued issued) throws IOException {
    checkDisk(false);
    return commands.contains(getIdentity(issued));
  }

  @Override
  public void recordCommand(GridEvent.CommandIssued issued) throws IOException {
    checkDisk(true);
    commands.add(getIdentity(issued));
  }

  private void checkDisk(boolean needsSpace) throws IOException {
    if (fault == Fault.IO_ERROR) {
      throw new IOException("Input/output error");
    }
    if (fault == Fault.FULL && needsSpace) {
      throw new IOException("No space left on device");
    }
  }

  private static List<Long> getIdentity(GridEvent.CommandIssued issued) {
    return List.of(issued.commandNumber(), issued.expiryMicros(), issued.computeChecksum());
  }
}
