package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The authority's statement of which shard holds each group of one cell, and where it listens.
 *
 * @param version a higher one supersedes a lower one
 * @param hosts for each slot, the host's unresolved address with its base port
 * @param assignments one for each group that was added or moved
 * @param substations those of this cell's groups, and the markers of {@link #withGroupCount}
 */
public record Placement(
    long version,
    List<InetSocketAddress> hosts,
    List<Shard> shards,
    List<GroupAssignment> assignments,
    List<SubstationAssignment> substations,
    CellKeys keys,
    byte[] signature)
    implements Encodable {
  public static final int MAX_GROUPS = 500;

  /** Precedes every issued version. */
  public static final long NO_VERSION = 0;

  /** That of a new cell. It needs a log entry only if the cell has several shards. */
  public static final long FIRST_VERSION = 1;

  /** In a hello: an administrator has chosen the shard, and needs no placement. */
  public static final long PINNED_VERSION = 1L << 61;

  public static final int MAX_ENCODED_BYTES = 60 * 1024;

  private static final int MAX_HOST_BYTES = 255;
  private static final int MAX_PORT = 65_535;
  private static final byte[] CONTEXT = "gridcast placement 1".getBytes(StandardCharsets.US_ASCII);

  /**
   * The groups that share 7 replica processes and one log.
   *
   * @param groups in ascending order
   * @param portOffsets from a host's base port. The first is the shard's own port. On the others it
   *     accepts the clients whose bundles name them.
   */
  public record Shard(int id, List<Integer> groups, List<Integer> portOffsets)
      implements Encodable {
    public Shard {
      groups = List.copyOf(groups);
      portOffsets = List.copyOf(portOffsets);
    }

    private static Shard readFrom(Decoder decoder, int maxPortOffset) {
      Shard shard =
          new Shard(
              Varint.readInt(decoder, "shard", Integer.MAX_VALUE),
              readNumbers(decoder, "group", Integer.MAX_VALUE),
              readNumbers(decoder, "portOffset", maxPortOffset));
      if (shard.portOffsets.isEmpty()) {
        throw new MalformedDataException("shard=" + shard.id + " has portCount=0");
      }
      return shard;
    }

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder, id);
      for (List<Integer> numbers : List.of(groups, portOffsets)) {
        Varint.write(encoder, numbers.size());
        numbers.forEach(number -> Varint.write(encoder, number));
      }
    }

    private static List<Integer> readNumbers(Decoder decoder, String name, int max) {
      return Varint.readList(decoder, MAX_GROUPS, input -> Varint.readInt(input, name, max));
    }
  }

  public Placement {
    hosts = List.copyOf(hosts);
    shards = List.copyOf(shards);
    assignments = List.copyOf(assignments);
    substations = List.copyOf(substations);
  }

  public Placement(
      long version,
      List<InetSocketAddress> hosts,
      List<Shard> shards,
      CellKeys keys,
      byte[] signature) {
    this(version, hosts, shards, List.of(), List.of(), keys, signature);
  }

  /** Issues the placement of a cell that has its initial keys. */
  public static Placement issue(
      Signer authority, long version, List<InetSocketAddress> hosts, List<Shard> shards) {
    return issue(authority, version, hosts, shards, CellKeys.INITIAL);
  }

  public static Placement issue(
      Signer authority,
      long version,
      List<InetSocketAddress> hosts,
      List<Shard> shards,
      CellKeys keys) {
    return new Placement(version, hosts, shards, keys, new byte[0]).signVersion(authority, version);
  }

  /** Returns this content as {@code newVersion}. The results of the with-methods need it. */
  public Placement signVersion(Signer authority, long newVersion) {
    byte[] signedBytes =
        new Placement(newVersion, hosts, shards, assignments, substations, keys, signature)
            .getSignedBytes();
    return new Placement(
        newVersion, hosts, shards, assignments, substations, keys, authority.sign(signedBytes));
  }

  public Placement withHosts(List<InetSocketAddress> newHosts) {
    return new Placement(version, newHosts, shards, assignments, substations, keys, signature);
  }

  public Placement withKeys(CellKeys newKeys) {
    return new Placement(version, hosts, shards, assignments, substations, newKeys, signature);
  }

  public Placement withSubstation(SubstationAssignment added) {
    return new Placement(
        version,
        hosts,
        shards,
        assignments,
        Stream.concat(substations.stream(), Stream.of(added)).toList(),
        keys,
        signature);
  }

  /**
   * Returns this placement with the deployment's number of groups, if that exceeds {@link
   * #getGroupCount}. The marker assigns a reserved substation to the last group, which is in
   * another cell. Release 0.4.0 passes that on, whereas it would refuse a new field.
   */
  public Placement withGroupCount(int groupCount) {
    int lastGroup = groupCount - 1;
    return groupCount <= getGroupCount()
        ? this
        : withSubstation(new SubstationAssignment(Integer.MAX_VALUE - lastGroup, lastGroup));
  }

  /** Returns a lower bound on the deployment's number of groups, which are numbered from 0. */
  public int getGroupCount() {
    return Stream.concat(
            shards.stream().flatMap(shard -> shard.groups.stream()),
            substations.stream().map(SubstationAssignment::group))
        .mapToInt(group -> group + 1)
        .reduce(0, Math::max);
  }

  /** Returns {@link #substations} without the markers of {@link #withGroupCount}. */
  public List<SubstationAssignment> listAssignedSubstations() {
    return substations.stream()
        .filter(
            each ->
                each.substation() != Integer.MAX_VALUE - each.group()
                    || findShardOfGroup(each.group()) != null)
        .toList();
  }

  /** Replaces the group's assignment, and lists the group in its routed shard. No port changes. */
  public Placement withAssignment(GroupAssignment assignment) {
    List<Shard> newShards = new ArrayList<>();
    for (Shard shard : shards) {
      SortedSet<Integer> groups = new TreeSet<>(shard.groups);
      groups.remove(assignment.group());
      if (shard.id == assignment.getRoutedShard()) {
        groups.add(assignment.group());
      }
      newShards.add(new Shard(shard.id, List.copyOf(groups), shard.portOffsets));
    }
    List<GroupAssignment> newAssignments = new ArrayList<>(assignments);
    newAssignments.removeIf(other -> other.group() == assignment.group());
    newAssignments.add(assignment);
    return new Placement(version, hosts, newShards, newAssignments, substations, keys, signature);
  }

  /**
   * Returns whether this undoes no assignment of {@code other}. A restored copy of the
   * administrator's directory can sign a higher version that does.
   */
  private boolean keepsAssignments(Placement other) {
    return Set.copyOf(substations).containsAll(other.substations)
        && other.assignments.stream()
            .allMatch(
                earlier -> {
                  GroupAssignment own = findAssignment(earlier.group());
                  return own != null && own.isAtLeast(earlier);
                });
  }

  public @Nullable GroupAssignment findAssignment(int group) {
    return assignments.stream().filter(each -> each.group() == group).findFirst().orElse(null);
  }

  public @Nullable Shard findShard(int id) {
    return shards.stream().filter(shard -> shard.id == id).findFirst().orElse(null);
  }

  public Shard getShard(int id) {
    return Objects.requireNonNull(findShard(id), () -> "the placement has no shard=" + id);
  }

  /** Returns the shard's groups, with those that are moving in or out, in ascending order. */
  public List<Integer> listStoredGroups(int shard) {
    SortedSet<Integer> groups = new TreeSet<>(getShard(shard).groups);
    for (GroupAssignment assignment : assignments) {
      if (assignment.phase() != GroupAssignment.Phase.COMPLETE
          && (assignment.sourceShard() == shard || assignment.targetShard() == shard)) {
        groups.add(assignment.group());
      }
    }
    return List.copyOf(groups);
  }

  /** Returns the first version of a cell whose only shard listens at {@code hosts}. */
  public static Placement issueForOneShard(
      Signer authority, List<InetSocketAddress> hosts, List<Integer> groups) {
    return issue(authority, 1, hosts, List.of(new Shard(groups.get(0), groups, List.of(0))));
  }

  /** Returns whether its signer is the newest of its keys, and that follows {@code initialKey}. */
  public boolean isIssuedBy(VerificationKey initialKey, Verifier verifier) {
    return keys.descendsFrom(initialKey, verifier)
        && verifier.verify(
            keys.getAuthorityKey(keys.getAuthorityNumber(), initialKey),
            getSignedBytes(),
            signature);
  }

  /** A higher version is not enough, since a replaced authority key can sign one. */
  public boolean supersedes(Placement other) {
    return version > other.version && keys.continuesFrom(other.keys) && keepsAssignments(other);
  }

  /** Returns the shard that holds {@code group}, or null if the group is in another cell. */
  public @Nullable Shard findShardOfGroup(int group) {
    return shards.stream().filter(shard -> shard.groups.contains(group)).findFirst().orElse(null);
  }

  /** Returns the shard whose endpoint 0 in {@code slot} listens at {@code address}, or null. */
  public @Nullable Shard findShardAt(int slot, InetSocketAddress address) {
    InetSocketAddress host = hosts.get(slot);
    return shards.stream()
        .filter(shard -> shard.portOffsets.contains(address.getPort() - host.getPort()))
        .filter(shard -> host.getHostString().equals(address.getHostString()))
        .findFirst()
        .orElse(null);
  }

  /** Returns, in slot order, the unresolved addresses of endpoint 0 at the shard's own port. */
  public List<InetSocketAddress> listAddresses(Shard shard) {
    int portOffset = shard.portOffsets.get(0);
    return hosts.stream()
        .map(
            host ->
                InetSocketAddress.createUnresolved(
                    host.getHostString(), host.getPort() + portOffset))
        .toList();
  }

  public static Placement readFrom(Decoder decoder) {
    long version = Varint.readCounter(decoder);
    List<InetSocketAddress> hosts = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      hosts.add(
          InetSocketAddress.createUnresolved(
              new String(decoder.getBytes(MAX_HOST_BYTES), StandardCharsets.ISO_8859_1),
              Varint.readInt(decoder, "basePort", MAX_PORT)));
    }
    int maxPortOffset =
        MAX_PORT - hosts.stream().mapToInt(InetSocketAddress::getPort).max().orElseThrow();
    return new Placement(
        version,
        hosts,
        Varint.readList(decoder, MAX_GROUPS, input -> Shard.readFrom(input, maxPortOffset)),
        Varint.readList(decoder, MAX_GROUPS, GroupAssignment::readFrom),
        Varint.readList(decoder, SubstationAssignment.MAX_COUNT, SubstationAssignment::readFrom),
        CellKeys.readFrom(decoder),
        decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    writeFields(encoder).putFixedBytes(signature);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Placement that && Arrays.equals(encode(), that.encode());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }

  private byte[] getSignedBytes() {
    return writeFields(new Encoder(384).putFixedBytes(CONTEXT)).toBytes();
  }

  private Encoder writeFields(Encoder encoder) {
    Varint.write(encoder, version);
    for (InetSocketAddress host : hosts) {
      encoder.putBytes(host.getHostString().getBytes(StandardCharsets.ISO_8859_1));
      Varint.write(encoder, host.getPort());
    }
    Varint.writeList(encoder, shards);
    Varint.writeList(encoder, assignments);
    Varint.writeList(encoder, substations);
    return encoder.put(keys);
  }
}
