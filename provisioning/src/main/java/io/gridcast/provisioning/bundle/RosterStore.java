package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.replica.process.RosterFile;
import io.gridcast.wormhole.api.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The signed roster updates of one group in the administrator's directory or a host's bundle. Each
 * is an immutable file, so several processes can add to the store without a lock.
 */
public final class RosterStore {
  private static final String FILE_SUFFIX = ".roster";

  private final Path parentDirectory;
  private final Path directory;
  private final GroupDescriptor descriptor;
  private final Verifier verifier = new Ed25519Verifier();

  RosterStore(Path parentDirectory, GroupDescriptor descriptor) {
    this.parentDirectory = parentDirectory;
    this.directory = parentDirectory.resolve("roster").resolve("group-" + descriptor.group());
    this.descriptor = descriptor;
  }

  public static RosterStore open(HostBundle bundle, int group) {
    return new RosterStore(bundle.directory(), bundle.getGroupDescriptor(group));
  }

  /**
   * Returns the authentic updates. A damaged file is skipped, since every host has its own copy.
   */
  public List<RosterUpdate> readUpdates() throws IOException {
    return readFiles().stream().filter(this::isAuthentic).toList();
  }

  public List<Path> listFiles() throws IOException {
    return FileTrees.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(FILE_SUFFIX))
        .toList();
  }

  /**
   * Keeps those of {@code updates} that add an entry, or sign one under a newer authority key, up
   * to the first forged one.
   */
  public void addUpdates(List<RosterUpdate> updates) throws IOException {
    List<RosterUpdate> stored = readFiles();
    Map<Integer, Map<ClientId, RosterEntry>> entriesByAuthority = new HashMap<>();
    for (RosterUpdate update : updates) {
      if (!descriptor
          .rotatedKeys()
          .acceptsIssuer(update.getSignedRequest().request().credential())) {
        continue;
      }
      Map<ClientId, RosterEntry> entries =
          entriesByAuthority.computeIfAbsent(
              getAuthorityNumber(update),
              number ->
                  mergeEntries(
                      stored.stream()
                          .filter(other -> getAuthorityNumber(other) >= number)
                          .toList()));
      if (update.getEntries().stream()
          .anyMatch(entry -> entry.supersedes(entries.get(entry.client())))) {
        if (!isAuthentic(update)) {
          return;
        }
        writeUpdate(update);
        update.getEntries().forEach(entry -> entry.mergeInto(entries));
      }
    }
  }

  void copyUpdatesTo(RosterStore target) throws IOException {
    for (Path file : listFiles()) {
      if (!Files.exists(target.directory.resolve(file.getFileName()))) {
        for (RosterUpdate update : readFile(file)) {
          target.writeUpdate(update);
        }
      }
    }
  }

  /** Returns each client's greatest entry, sorted by client so that the authority's is the last. */
  public Map<ClientId, RosterEntry> readEntries() throws IOException {
    return mergeEntries(readFiles());
  }

  private static int getAuthorityNumber(RosterUpdate update) {
    return update.getSignedRequest().request().credential().authorityNumber();
  }

  private static Map<ClientId, RosterEntry> mergeEntries(List<RosterUpdate> updates) {
    Map<ClientId, RosterEntry> entries =
        new TreeMap<>(Comparator.comparingInt(ClientId::index).thenComparing(ClientId::role));
    for (RosterUpdate update : updates) {
      update.getEntries().forEach(entry -> entry.mergeInto(entries));
    }
    return entries;
  }

  private List<RosterUpdate> readFiles() throws IOException {
    List<RosterUpdate> updates = new ArrayList<>();
    for (Path file : listFiles()) {
      updates.addAll(readFile(file));
    }
    return updates;
  }

  /** Returns the update in {@code file} if it has the digest that the name states. */
  private List<RosterUpdate> readFile(Path file) throws IOException {
    try {
      return RosterFile.decodeUpdates(Files.readAllBytes(file)).stream()
          .filter(update -> getFile(update).equals(file))
          .toList();
    } catch (MalformedDataException e) {
      return List.of();
    }
  }

  private Path getFile(RosterUpdate update) {
    return directory.resolve(update.getSignedRequest().digest() + FILE_SUFFIX);
  }

  void writeUpdate(RosterUpdate update) throws IOException {
    if (!Files.isDirectory(directory)) {
      InheritedOwnership.createDirectories(directory);
      FileTrees.syncPath(directory.resolve(".."));
      FileTrees.syncPath(parentDirectory);
    }
    InheritedOwnership.writeFile(getFile(update), RosterFile.encodeUpdates(List.of(update)));
  }

  private boolean isAuthentic(RosterUpdate update) {
    return update.isAuthentic(descriptor, verifier);
  }
}
