package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Credential;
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
   * Those of revoked signers come first, since a group refuses them after that revocation.
   */
  public List<RosterUpdate> readUpdates() throws IOException {
    List<RosterUpdate> updates = readFiles().stream().filter(this::isAuthentic).toList();
    Map<ClientId, RosterEntry> entries = mergeEntries(updates);
    return updates.stream()
        .sorted(
            Comparator.comparingLong(
                update ->
                    isSignerRevoked(update, entries)
                        ? getCredential(update).generation()
                        : Long.MAX_VALUE))
        .toList();
  }

  public List<Path> listFiles() throws IOException {
    return FileTrees.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(FILE_SUFFIX))
        .toList();
  }

  /**
   * Keeps those of {@code updates} that add an entry, or sign one again under a newer authority key
   * or in place of a revoked signer, up to the first forged one.
   */
  public void addUpdates(List<RosterUpdate> updates) throws IOException {
    List<RosterUpdate> stored = readIssuedUpdates();
    Map<ClientId, RosterEntry> allEntries = mergeEntries(stored);
    Map<Integer, Map<ClientId, RosterEntry>> entriesByAuthority = new HashMap<>();
    for (RosterUpdate update : updates) {
      if (!descriptor.rotatedKeys().acceptsIssuer(getCredential(update))
          || isSignerRevoked(update, allEntries)) {
        continue;
      }
      Map<ClientId, RosterEntry> entries =
          entriesByAuthority.computeIfAbsent(
              getCredential(update).authorityNumber(),
              number ->
                  mergeEntries(
                      stored.stream()
                          .filter(other -> getCredential(other).authorityNumber() >= number)
                          .filter(other -> !isSignerRevoked(other, allEntries))
                          .toList()));
      if (update.getEntries().stream()
          .anyMatch(entry -> entry.supersedes(entries.get(entry.client())))) {
        if (!isAuthentic(update)) {
          return;
        }
        writeUpdate(update);
        stored.add(update);
        update.getEntries().forEach(entry -> entry.mergeInto(allEntries));
        entriesByAuthority.clear();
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

  private static Credential getCredential(RosterUpdate update) {
    return update.getSignedRequest().request().credential();
  }

  private static boolean isSignerRevoked(RosterUpdate update, Map<ClientId, RosterEntry> entries) {
    Credential credential = getCredential(update);
    RosterEntry entry = entries.get(credential.client());
    return entry != null && credential.generation() < entry.generation();
  }

  private static Map<ClientId, RosterEntry> mergeEntries(List<RosterUpdate> updates) {
    Map<ClientId, RosterEntry> entries =
        new TreeMap<>(Comparator.comparingInt(ClientId::index).thenComparing(ClientId::role));
    for (RosterUpdate update : updates) {
      update.getEntries().forEach(entry -> entry.mergeInto(entries));
    }
    return entries;
  }

  /**
   * Omits the files of an earlier deployment, over whose bundle this one may have been copied. It
   * verifies only the few credentials, since a hostile replica can cause a call at every poll.
   */
  private List<RosterUpdate> readIssuedUpdates() throws IOException {
    Map<Credential, Boolean> isIssuedByCredential = new HashMap<>();
    List<RosterUpdate> updates = readFiles();
    updates.removeIf(
        update -> !isIssuedByCredential.computeIfAbsent(getCredential(update), this::isIssued));
    return updates;
  }

  private boolean isIssued(Credential credential) {
    return descriptor.rotatedKeys().hasIssued(credential, descriptor.authorityKey(), verifier);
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
