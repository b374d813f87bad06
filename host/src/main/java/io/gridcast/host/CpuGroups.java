package io.gridcast.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The control groups that divide the CPU time among one host's replicas, below the caller's own.
 * Each replica has a foreground group with one share, however many processes it starts. Joiners
 * share a background group with half a share, until the sandbox moves them. No group is idle: a
 * starved thread can hold a kernel lock that others need. See journal/background-cpu.md.
 */
final class CpuGroups implements AutoCloseable {
  private static final String BACKGROUND = "background";
  private static final double BACKGROUND_SHARE = 0.5;

  /** The 3 s in the background group may take at most a fifth of a rebuild's deadline. */
  private static final int MIN_BACKGROUND_DEADLINE_SECONDS = 15;

  /** The kernel refuses a cpu.weight above 10,000. */
  private static final double MAX_SHARE = 100;

  private final ControlGroups controlGroups;

  private CpuGroups(ControlGroups controlGroups) {
    this.controlGroups = controlGroups;
  }

  /** See {@link ControlGroups#create}. */
  static CpuGroups create(int hostId, List<ReplicaEndpoint> endpoints) throws IOException {
    List<Object> names = new ArrayList<>(endpoints);
    names.add(BACKGROUND);
    CpuGroups cpuGroups = new CpuGroups(ControlGroups.create("cpu", hostId, names));
    try {
      cpuGroups.writeShare(BACKGROUND, BACKGROUND_SHARE);
      return cpuGroups;
    } catch (IOException e) {
      cpuGroups.close();
      throw e;
    }
  }

  /** Returns the file that moves a process, with the wormhole's placeholders. */
  Path getForegroundFile() {
    return getDirectory(Containment.ENDPOINT_PLACEHOLDER).resolve("cgroup.procs");
  }

  /** Returns the file through which a starting replica enters its first group. */
  Path getJoinerFile(double rebuildDeadlineSeconds) {
    return controlGroups.getEntryFile(
        rebuildDeadlineSeconds < MIN_BACKGROUND_DEADLINE_SECONDS
            ? Containment.ENDPOINT_PLACEHOLDER
            : BACKGROUND);
  }

  Path getDirectory(String name) {
    return controlGroups.getDirectory(name);
  }

  /** Gives the replica on {@code endpoint} a fraction of one share. */
  void setShare(ReplicaEndpoint endpoint, double fraction) throws IOException {
    writeShare(endpoint.toString(), fraction);
  }

  /** Gives the background group {@code additionalShare} on top of its usual one. */
  void raiseBackgroundShare(double additionalShare) throws IOException {
    writeShare(BACKGROUND, BACKGROUND_SHARE + additionalShare);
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
