package io.gridcast.provisioning.bundle;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cell's signed {@link Placement}, in a host bundle or the administrator's cell directory. */
public final class PlacementFile {
  static final String FILE_NAME = "placement";
  private static final int VERSION = 1;
  private static final int MAX_FILE_BYTES = 1 << 20;

  private PlacementFile() {}

  /** Returns nothing for a directory of an earlier release, and refuses an invalid file. */
  public static Optional<Placement> findPlacement(Path directory, VerificationKey authorityKey)
      throws IOException {
    return readFile(directory.resolve(FILE_NAME), authorityKey);
  }

  static Optional<Placement> readFile(Path file, VerificationKey authorityKey) throws IOException {
    String cause = "it is not signed by authority_key=" + authorityKey;
    try (InputStream input = Files.newInputStream(file)) {
      Placement placement =
          Decoder.decode(
              input.readNBytes(MAX_FILE_BYTES),
              decoder -> {
                decoder.expectVersion("placement file", VERSION);
                return Placement.readFrom(decoder);
              });
      if (placement.isIssuedBy(authorityKey, new Ed25519Verifier())) {
        return Optional.of(placement);
      }
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (MalformedDataException e) {
      cause = String.valueOf(e.getMessage());
    }
    throw new ConfigurationException(
        "file=%s is invalid: %s; copy it from another host bundle of the cell"
            .formatted(file, cause));
  }

  public static void writePlacement(Path directory, Placement placement) throws IOException {
    writeFile(directory.resolve(FILE_NAME), placement);
  }

  public static void writeFile(Path file, Placement placement) throws IOException {
    byte[] content = new Encoder(1024).putByte(VERSION).put(placement).toBytes();
    // A host must be able to start on a full disk.
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
      InheritedOwnership.writeFile(file, content);
    }
  }

  /** Returns {@code inventory} with a placement for each cell that has its current addresses. */
  static Inventory signPlacements(Inventory inventory, Identity authority, long readTimeMillis) {
    Map<Integer, Placement> placements = new HashMap<>();
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      Placement previous = inventory.placements().get(cell);
      List<InetSocketAddress> hosts = inventory.getCellAddresses(cell);
      if (previous == null) {
        placements.put(cell, issueFirstVersion(inventory, cell, placements.values(), authority));
      } else if (previous.hosts().equals(hosts)) {
        placements.put(cell, previous);
      } else {
        placements.put(
            cell,
            previous
                .withHosts(hosts)
                .signVersion(authority, getNextVersion(previous, readTimeMillis)));
      }
    }
    return inventory.withPlacements(placements);
  }

  /** The time also exceeds the versions that a restored directory no longer knows. */
  static long getNextVersion(Placement previous, long timeMillis) {
    return Math.max(previous.version() + 1, timeMillis);
  }

  /** A cell that joins an existing deployment gets no group. */
  private static Placement issueFirstVersion(
      Inventory inventory, int cell, Collection<Placement> earlierCells, Identity authority) {
    List<InetSocketAddress> hosts = inventory.getCellAddresses(cell);
    Placement first = inventory.placements().get(0);
    long placedGroupCount =
        inventory.placements().keySet().stream()
            .mapToLong(other -> inventory.getCellGroups(other).size())
            .sum();
    CellKeys keys = first == null ? CellKeys.INITIAL : first.keys().forNewCell();
    int firstId =
        earlierCells.stream()
            .flatMap(other -> other.shards().stream())
            .mapToInt(shard -> shard.id() + 1)
            .reduce(0, Math::max);
    List<Placement.Shard> shards =
        placedGroupCount < inventory.groupCount()
            ? inventory.getCellShards(cell)
            : ShardLayout.createEmptyShards(firstId, inventory.shardsPerCell());
    return Placement.issue(authority, Placement.FIRST_VERSION, hosts, shards, keys);
  }
}
