package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The packs of one directory. A pack holds the small files that were published together, of any
 * groups, so that they took one sync. It is deleted with the last of them. No root depends on it,
 * so replicas may pack differently. Thread-safe; one thread at a time writes and deletes.
 */
public final class PackDirectory {
  /** One remaining member keeps this much allocated. A checkpoint of 12 usual groups has 2.6 MB. */
  private static final int MAX_PIECES_PER_PACK = 8;

  private static final String NAME_PREFIX = "state-pack-";

  private final Disk disk;
  private final LsmOptions options;
  private final Map<String, OpenPack> openPacks = new HashMap<>();

  /** For each member that an earlier process has written, the packs that list it. */
  private final Map<String, List<String>> recoveredPackNames = new HashMap<>();

  private final List<String> unreadablePackNames = new ArrayList<>();
  private boolean isRecovered;

  /** A member whose name starts with one of these keeps its pack, although it is not open. */
  private final Set<String> keptPrefixes = ConcurrentHashMap.newKeySet();

  private boolean isDeletionDisabled;
  private volatile Runnable damageListener = () -> {};

  private static final class OpenPack {
    final DiskFile file;
    final PackIndex index;
    int openMemberCount;

    OpenPack(DiskFile file, PackIndex index) {
      this.file = file;
      this.index = index;
    }
  }

  public PackDirectory(Disk disk, LsmOptions options) {
    this.disk = disk;
    this.options = options;
  }

  /** {@code listener} runs on any thread that finds an open file damaged or unreadable. */
  public void setDamageListener(Runnable listener) {
    damageListener = listener;
  }

  void reportDamage() {
    damageListener.run();
  }

  Disk getDisk() {
    return disk;
  }

  LsmOptions getOptions() {
    return options;
  }

  List<String> listPacks() {
    return disk.listFiles().stream().filter(name -> name.startsWith(NAME_PREFIX)).toList();
  }

  /**
   * Returns the packs that listed {@code memberName} at the first call, or at a later retry. It
   * runs {@code onReadError} if an unreadable one may list it too.
   */
  synchronized List<String> listRecoveredPacks(String memberName, Runnable onReadError) {
    if (!isRecovered) {
      listPacks().forEach(this::indexRecoveredPack);
      isRecovered = true;
    }
    if (!unreadablePackNames.isEmpty()) {
      onReadError.run();
    }
    return List.copyOf(recoveredPackNames.getOrDefault(memberName, List.of()));
  }

  /** Reads again the indexes that {@link #listRecoveredPacks} could not read. */
  synchronized void retryUnreadablePacks() {
    List<String> packNames = List.copyOf(unreadablePackNames);
    unreadablePackNames.clear();
    packNames.forEach(this::indexRecoveredPack);
  }

  /** Returns null unless the pack lists {@code memberName}, and throws if it is unreadable. */
  synchronized @Nullable PackMember tryOpenMember(String packName, String memberName) {
    OpenPack pack = openPacks.computeIfAbsent(packName, this::tryOpenPack);
    if (pack == null) {
      return null;
    }
    pack.openMemberCount++;
    for (PackIndex.Entry entry : pack.index.entries()) {
      if (entry.name().equals(memberName)) {
        return new PackMember(
            packName, pack.file, pack.index, entry, () -> closeMember(packName, pack));
      }
    }
    closeMember(packName, pack);
    return null;
  }

  /**
   * Writes and syncs {@code members}, and returns the name of each one's pack. The caller syncs the
   * directory, and runs the {@code closers} that this adds.
   */
  Map<String, String> writePacks(Map<String, byte[]> members, List<Runnable> closers) {
    Map<String, String> packNames = new HashMap<>();
    Iterator<Map.Entry<String, byte[]>> remaining = members.entrySet().iterator();
    while (remaining.hasNext()) {
      Map<String, byte[]> packed = new LinkedHashMap<>();
      long freeBytes = (long) MAX_PIECES_PER_PACK * options.pieceBytes();
      while (remaining.hasNext()
          && freeBytes >= options.pieceBytes()
          && packed.size() < PackIndex.MAX_ENTRY_COUNT) {
        Map.Entry<String, byte[]> member = remaining.next();
        packed.put(member.getKey(), member.getValue());
        freeBytes -= member.getValue().length;
      }
      String packName = writePack(packed, closers);
      packed.keySet().forEach(memberName -> packNames.put(memberName, packName));
    }
    return packNames;
  }

  void keepMembers(String namePrefix) {
    keptPrefixes.add(namePrefix);
  }

  void releaseMembers(String namePrefix) {
    keptPrefixes.remove(namePrefix);
  }

  /** Deletes the pack unless one of its members is open or kept. */
  synchronized void deleteIfUnused(String packName) {
    if (!isDeletionDisabled && !openPacks.containsKey(packName) && !hasKeptMember(packName)) {
      disk.deleteFile(packName);
    }
  }

  /** Precedes the closing of a catalog, after which a pack with no open member may be needed. */
  synchronized void disableDeletion() {
    isDeletionDisabled = true;
  }

  private void indexRecoveredPack(String packName) {
    try {
      for (PackIndex.Entry entry : readEntries(packName)) {
        recoveredPackNames.computeIfAbsent(entry.name(), unused -> new ArrayList<>()).add(packName);
      }
    } catch (UncheckedIOException e) {
      unreadablePackNames.add(packName);
    }
  }

  private boolean hasKeptMember(String packName) {
    try {
      return !keptPrefixes.isEmpty()
          && readEntries(packName).stream()
              .anyMatch(entry -> keptPrefixes.stream().anyMatch(entry.name()::startsWith));
    } catch (UncheckedIOException e) {
      return true; // The error may be transient, and the pack may be the last copy of a member.
    }
  }

  private List<PackIndex.Entry> readEntries(String packName) {
    OpenPack pack = tryOpenPack(packName);
    if (pack == null) {
      return List.of();
    }
    pack.file.close();
    return pack.index.entries();
  }

  private String writePack(Map<String, byte[]> members, List<Runnable> closers) {
    PackIndex index = PackIndex.createIndex(members, options);
    String packName = NAME_PREFIX + Digest.compute(index.bytes());
    String temporaryName = packName + FileCatalog.TEMPORARY_SUFFIX;
    disk.deleteFile(temporaryName);
    DiskFile file = disk.openFile(temporaryName);
    closers.add(file::close);
    file.write(0, index.bytes(), 0, index.bytes().length);
    for (PackIndex.Entry entry : index.entries()) {
      byte[] content = Objects.requireNonNull(members.get(entry.name()));
      file.write(entry.position(), content, 0, content.length);
    }
    file.sync();
    disk.renameFile(temporaryName, packName);
    return packName;
  }

  /** Returns null if the pack is absent or malformed, and throws if it is unreadable. */
  private @Nullable OpenPack tryOpenPack(String packName) {
    DiskFile file =
        packName.endsWith(FileCatalog.TEMPORARY_SUFFIX) ? null : disk.openImmutableFile(packName);
    if (file == null) {
      return null;
    }
    PackIndex index = null;
    try {
      index = PackIndex.tryRead(file, options);
      return index == null ? null : new OpenPack(file, index);
    } finally {
      if (index == null) {
        file.close();
      }
    }
  }

  private synchronized void closeMember(String packName, OpenPack pack) {
    if (--pack.openMemberCount == 0) {
      openPacks.remove(packName);
      pack.file.close();
    }
  }
}
