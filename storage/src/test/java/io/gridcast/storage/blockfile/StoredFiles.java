package io.gridcast.storage.blockfile;

import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Lists the block files of a directory with tiny files, also those in packs. */
public final class StoredFiles {
  private StoredFiles() {}

  /** Returns the size of each block file in the file {@code name}, by name. */
  public static Map<String, Long> listMembers(Disk disk, String name) {
    DiskFile file = disk.openImmutableFile(name);
    return name.startsWith("state-pack-")
        ? PackIndex.tryRead(file, LsmOptions.TINY).entries().stream()
            .collect(Collectors.toMap(PackIndex.Entry::name, entry -> (long) entry.length()))
        : Map.of(name, file.getSize());
  }

  public static Map<String, Long> listFileSizes(Disk disk) {
    Map<String, Long> sizes = new TreeMap<>();
    disk.listFiles().forEach(name -> sizes.putAll(listMembers(disk, name)));
    return sizes;
  }
}
