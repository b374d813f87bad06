package io.gridcast.storage.blockfile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One group's files that are durable and open. Groups share a directory, and the names keep them
 * apart. Any thread may look files up. One thread at a time publishes and deletes.
 */
public final class FileCatalog implements AutoCloseable {
  static final String TEMPORARY_SUFFIX = ".new";

  /** A block comes from the page cache in about 1 µs, and from no device in less than this. */
  private static final long MIN_DEVICE_READ_NANOS = 20_000;

  /** A shorter read costs less than passing it to another thread and repeating the call. */
  private static final long MIN_SLOW_READ_NANOS = 250_000;

  private static final int FAST_READ_STREAK = 1024;

  private final PackDirectory packs;
  private final Disk disk;
  private final LsmOptions options;
  private final String namePrefix;
  private final Map<Digest, BlockFile> files = new ConcurrentHashMap<>();
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private final AtomicLong deviceReadCount = new AtomicLong();

  /** The fast reads that must follow before one may run inline. The first read is the probe. */
  private final AtomicLong requiredFastReadCount = new AtomicLong(1);

  private final AtomicLong storedBytes = new AtomicLong();

  /** For a directory that no replica uses. */
  public FileCatalog(Disk disk, int group, LsmOptions options) {
    this(new PackDirectory(disk, options), group);
  }

  /** Catalogs that delete files must share the {@code packs} of their directory. */
  public FileCatalog(PackDirectory packs, int group) {
    this(packs, Integer.toString(group));
  }

  private FileCatalog(PackDirectory packs, String owner) {
    this.packs = packs;
    disk = packs.getDisk();
    options = packs.getOptions();
    namePrefix = "state-" + owner + "-";
  }

  /** Returns the catalog of the files that belong to no group: the shard's manifests. */
  public static FileCatalog createShardCatalog(PackDirectory packs) {
    return new FileCatalog(packs, "shard");
  }

  /** Publishes each file by itself, so that none becomes part of a pack. */
  public void publishFiles(List<BlockFile> newFiles) {
    for (BlockFile file : newFiles) {
      Publication publication = new Publication(packs);
      publication.addFile(this, file);
      publication.publishFiles();
    }
  }

  public LsmOptions getOptions() {
    return options;
  }

  public boolean hasFile(Digest digest) {
    return files.containsKey(digest);
  }

  public boolean hasAllFiles(Collection<Digest> digests) {
    return files.keySet().containsAll(digests);
  }

  public @Nullable BlockFile findFile(Digest digest) {
    return files.get(digest);
  }

  /** Decodes a file of {@link #writeDocument}, or returns null if this catalog lacks it. */
  public <T> @Nullable T findDocument(Digest digest, Function<Decoder, T> reader) {
    BlockFile file = files.get(digest);
    return file == null ? null : Decoder.decode(file.getTrailer(), reader);
  }

  /** Writes a file that has only a trailer, adds it to {@code newFiles}, and returns its digest. */
  public Digest writeDocument(Encodable document, List<BlockFile> newFiles) {
    BlockFile file = new BlockFileWriter(this, () -> false).finishFile(document.encode());
    newFiles.add(file);
    return file.getDigest();
  }

  /** Returns a file that a retained manifest lists. */
  public BlockFile getFile(Digest digest) {
    BlockFile file = files.get(digest);
    if (file == null) {
      throw new DamagedStateException("file=" + getFinalName(digest) + " is not stored");
    }
    return file;
  }

  /** Returns the digests of all files, in ascending order. */
  public List<Digest> listDigests() {
    return files.keySet().stream().sorted().toList();
  }

  /** Returns the files that neither this process nor its host has hashed, in ascending order. */
  public List<BlockFile> listUnverifiedFiles() {
    return files.values().stream()
        .filter(BlockFile::isUnverified)
        .sorted(Comparator.comparing(BlockFile::getDigest))
        .toList();
  }

  public long getStoredBytes() {
    return storedBytes.get();
  }

  /** Returns the heap that block digests, indexes, filters and manifests take. */
  public long getResidentBytes() {
    return files.values().stream().mapToLong(BlockFile::getResidentBytes).sum();
  }

  public long getDeviceReadCount() {
    return deviceReadCount.get();
  }

  /** Removes a file from the catalog, without I/O. The caller passes it to {@link #deleteFile}. */
  public BlockFile removeFile(Digest digest) {
    BlockFile file = Objects.requireNonNull(files.remove(digest));
    storedBytes.addAndGet(-file.getFileBytes());
    return file;
  }

  /** Closes and deletes a file that is not in the catalog. */
  public void deleteFile(BlockFile file) {
    file.close();
    String packName = file.getPackName();
    if (packName != null) {
      packs.deleteIfUnused(packName);
    } else if (file.getUnwrittenBytes() == null) {
      disk.deleteFile(file.getName());
    }
  }

  /** Keeps every pack with a file of this group, until its unknown complete files are deleted. */
  public void keepPackedFiles() {
    packs.keepMembers(namePrefix);
  }

  /**
   * Deletes the group's other files, and the packs that no catalog uses. All catalogs must be
   * restored. With {@code deletesIncomplete}, nothing may be writing a file of this one.
   */
  public void deleteUnknownFiles(boolean deletesComplete, boolean deletesIncomplete) {
    Set<String> knownNames =
        files.values().stream()
            .filter(file -> file.getPackName() == null)
            .map(BlockFile::getName)
            .collect(Collectors.toSet());
    for (String name : disk.listFiles()) {
      boolean isSelected = name.contains(".") ? deletesIncomplete : deletesComplete;
      if (isSelected && name.startsWith(namePrefix) && !knownNames.contains(name)) {
        disk.deleteFile(name);
      }
    }
    if (deletesComplete) {
      packs.releaseMembers(namePrefix);
    }
    packs.listPacks().forEach(packs::deleteIfUnused);
  }

  @Override
  public void close() {
    packs.disableDeletion();
    files.values().forEach(BlockFile::close);
  }

  PackDirectory getPacks() {
    return packs;
  }

  Disk getDisk() {
    return disk;
  }

  /** Returns whether no recent read was slow, as when the page cache holds the files. */
  boolean hasFastReads() {
    return requiredFastReadCount.get() <= 0;
  }

  void recordRead(int byteCount, long nanos) {
    if (nanos >= MIN_DEVICE_READ_NANOS + byteCount / 4) {
      deviceReadCount.incrementAndGet();
    }
    if (nanos >= MIN_SLOW_READ_NANOS + byteCount) {
      requiredFastReadCount.set(FAST_READ_STREAK);
    } else {
      requiredFastReadCount.decrementAndGet();
    }
  }

  String getFinalName(Digest digest) {
    return namePrefix + digest;
  }

  String getPartialName(Digest digest) {
    return getFinalName(digest) + ".part";
  }

  String createTemporaryName() {
    return namePrefix + temporaryFileCount.getAndIncrement() + TEMPORARY_SUFFIX;
  }

  DiskFile createEmptyFile(String name) {
    disk.deleteFile(name);
    return disk.openFile(name);
  }

  void addFile(BlockFile file) {
    files.put(file.getDigest(), file);
    storedBytes.addAndGet(file.getFileBytes());
  }
}
