package io.gridcast.storage.lsm;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.PackDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's checkpoint: the root of each group, and the replicated data that belongs to no group.
 * The digest of the file that stores it is the checkpoint's root.
 */
public record ShardManifest(SortedMap<Integer, Digest> groupRoots, byte[] metadata)
    implements Encodable {
  public static final int MAX_METADATA_BYTES = 64 * 1024;

  /** It has no file, and its root is {@link Digest#ZERO}. */
  public static final ShardManifest EMPTY = new ShardManifest(new TreeMap<>(), new byte[0]);

  private static final int MAX_GROUP_COUNT = 1 << 16;
  private static final int VERSION = 1;

  public ShardManifest {
    checkMetadata(metadata);
    groupRoots = Collections.unmodifiableSortedMap(new TreeMap<>(groupRoots));
  }

  /** Throws {@link IllegalArgumentException} if {@code metadata} is too long. */
  public static void checkMetadata(byte[] metadata) {
    if (metadata.length > MAX_METADATA_BYTES) {
      throw new IllegalArgumentException(
          "metadataBytes=" + metadata.length + " exceeds max=" + MAX_METADATA_BYTES);
    }
  }

  public static ShardManifest readFrom(Decoder decoder) {
    decoder.expectVersion("shard manifest", VERSION);
    SortedMap<Integer, Digest> groupRoots = new TreeMap<>();
    for (int count = decoder.getBoundedInt("groupCount", MAX_GROUP_COUNT); count > 0; count--) {
      int group = decoder.getBoundedInt("group", Integer.MAX_VALUE);
      if (!groupRoots.isEmpty() && group <= groupRoots.lastKey()) {
        throw new MalformedDataException("group=" + group + " is not in ascending order");
      }
      groupRoots.put(group, Digest.readFrom(decoder));
    }
    return new ShardManifest(groupRoots, decoder.getBytes(MAX_METADATA_BYTES));
  }

  /** Returns the manifest of {@code root}, or null if {@code catalog} lacks its file. */
  public static @Nullable ShardManifest findManifest(FileCatalog catalog, Digest root) {
    return root.equals(Digest.ZERO) ? EMPTY : catalog.findDocument(root, ShardManifest::readFrom);
  }

  /** A group that is not listed is empty. */
  public Digest getGroupRoot(int group) {
    return groupRoots.getOrDefault(group, Digest.ZERO);
  }

  /** Writes this manifest, adds its unpublished file to {@code newFiles}, and returns the root. */
  public Digest writeFile(FileCatalog catalog, List<BlockFile> newFiles) {
    return metadata.length == 0 && groupRoots.values().stream().allMatch(Digest.ZERO::equals)
        ? Digest.ZERO
        : catalog.writeDocument(this, newFiles);
  }

  /** Makes this manifest durable in a directory that no replica uses, and returns the root. */
  public Digest publishFile(Disk disk, LsmOptions options) {
    try (FileCatalog catalog = FileCatalog.createShardCatalog(new PackDirectory(disk, options))) {
      List<BlockFile> newFiles = new ArrayList<>();
      Digest root = writeFile(catalog, newFiles);
      catalog.publishFiles(newFiles);
      return root;
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putInt(groupRoots.size());
    groupRoots.forEach((group, root) -> encoder.putInt(group).put(root));
    encoder.putBytes(metadata);
  }
}
