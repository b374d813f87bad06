package io.gridcast.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The control groups that divide the CPU time among one host's replicas, below the caller's own.
 * Each replica has its own group, however many processes it starts. No group is idle: a starved
 * thread can hold a kernel lock that others need. See journal/background-cpu.md.
 */
final class CpuGroups implements AutoCloseable {

  /** The kernel refuses a cpu.weight above 10,000. */
  private static final double MAX_SHARE = 100;

  private final ControlGroups controlGroups;

  private CpuGroups(ControlGroups controlGroups) {
    this.controlGroups = controlGroups;
  }

  /** See {@link ControlGroups#create}. */
  static CpuGroups create(int hostId, List<ReplicaEndpoint> endpoints) throws IOException {
    return new CpuGroups(ControlGroups.create("cpu", hostId, endpoints));
  }

  /**
   * Returns the file through which a replica enters its group, with the wormhole's placeholders.
   */
  Path getEntryFile() {
    return controlGroups.getEntryFile(Containment.ENDPOINT_PLACEHOLDER);
  }

  Path getDirectory(String name) {
    return controlGroups.getDirectory(name);
  }

  /** Gives the replica on {@code endpoint} a fraction of one share. */
  void setShare(ReplicaEndpoint endpoint, double fraction) throws IOException {
    writeShare(endpoint.toString(), fraction);
  }

  @Override
  public void close() {
    controlGroups.close();
  }

  private void writeShare(String name, double fraction) throws IOException {
    double share = Math.min(fraction, MAX_SHARE);
    if (controlGroups.isVersion2()) {
      controlGroups.writeSetting(name, "cpu.weight", Math.max(1, Math.round(share * 100)));
    } else {
      controlGroups.writeSetting(name, "cpu.shares", Math.round(share * 1024));
    }
  }
}
