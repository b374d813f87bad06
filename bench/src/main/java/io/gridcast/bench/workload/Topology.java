package io.gridcast.bench.workload;

import io.gridcast.api.ClientId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups of a workload, and which clients work with each.
 *
 * @param followerCount further consoles in each cell, which only follow the alarms of its groups
 */
public record Topology(
    int groupCount,
    int substationCount,
    int consoleCount,
    int groupsPerConsole,
    int followerCount) {
  public List<Integer> listGroups() {
    return IntStream.range(0, groupCount).boxed().toList();
  }

  public List<Integer> listSubstations(int group) {
    return IntStream.iterate(group, index -> index < substationCount, index -> index + groupCount)
        .boxed()
        .toList();
  }

  public List<Integer> listConsoles(int group) {
    return IntStream.range(0, consoleCount)
        .filter(
            console ->
                Math.floorMod(group - (long) console * groupsPerConsole, groupCount)
                    < groupsPerConsole)
        .boxed()
        .toList();
  }

  /** Followers have the console indexes after those of the ordinary consoles, in every cell. */
  public List<ClientId> listFollowers() {
    return IntStream.range(consoleCount, consoleCount + followerCount)
        .mapToObj(ClientId::ofConsole)
        .toList();
  }

  /** Returns the indexes of the group's consoles and of the followers. */
  public List<Integer> listAlarmReceivers(int group) {
    return Stream.concat(
            listConsoles(group).stream(), listFollowers().stream().map(ClientId::index))
        .toList();
  }

  public List<ClientId> listClients(int group) {
    return Stream.concat(
            listSubstations(group).stream().map(ClientId::ofSubstation),
            listConsoles(group).stream().map(ClientId::ofConsole))
        .toList();
  }

  /** Returns the index of the {@code ordinal}th substation of {@code group} after its own. */
  public int getAdditionalSubstation(int group, int ordinal) {
    int rowCount = (substationCount + groupCount - 1) / groupCount;
    return (rowCount + ordinal) * groupCount + group;
  }
}
