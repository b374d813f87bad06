package io.gridcast.storage.blockfile;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes complete files of any catalogs of one directory durable, with one sync of the directory,
 * and adds them to their catalogs. From then on no descriptor can write them. For one thread.
 */
public final class Publication {
  private final PackDirectory packs;
  private final Disk disk;

  /** By final name. */
  private final Map<String, NewFile> newFiles = new LinkedHashMap<>();

  private record NewFile(FileCatalog catalog, BlockFile file) {}

  public Publication(PackDirectory packs) {
    this.packs = packs;
    disk = packs.getDisk();
  }

  /** Deletes {@code file} if it is a duplicate. */
  public void addFile(FileCatalog catalog, BlockFile file) {
    String name = catalog.getFinalName(file.getDigest());
    if (catalog.hasFile(file.getDigest())
        || newFiles.putIfAbsent(name, new NewFile(catalog, file)) != null) {
      catalog.deleteFile(file);
    }
  }

  /** Files that are still in memory share packs, if there are several. */
  public void publishFiles() {
    if (newFiles.isEmpty()) {
      return;
    }
    // Each file stays open until it is reopened, in case another program deletes it meanwhile.
    List<Runnable> closers = new ArrayList<>();
    try {
      publishOpenFiles(closers);
    } finally {
      closers.forEach(Runnable::run);
    }
  }

  private void publishOpenFiles(List<Runnable> closers) {
    Map<String, byte[]> unwrittenFiles = new LinkedHashMap<>();
    newFiles.forEach(
        (name, newFile) ->
            unwrittenFiles.compute(name, (key, old) -> newFile.file.getUnwrittenBytes()));
    Map<String, String> packNames =
        unwrittenFiles.size() > 1 ? packs.writePacks(unwrittenFiles, closers) : Map.of();
    Map<String, NewFile> otherFiles = new LinkedHashMap<>(newFiles);
    otherFiles.keySet().removeAll(packNames.keySet());
    otherFiles.values().forEach(newFile -> syncFile(newFile, closers));
    otherFiles.forEach(
        (name, newFile) -> {
          if (!newFile.file.getName().equals(name)) {
            disk.renameFile(newFile.file.getName(), name);
          }
        });
    disk.syncDirectory();
    newFiles.forEach(
        (name, newFile) ->
            newFile.catalog.addFile(reopenFile(newFile.file, name, packNames.get(name))));
  }

  private void syncFile(NewFile newFile, List<Runnable> closers) {
    BlockFile file = newFile.file;
    byte[] bytes = file.getUnwrittenBytes();
    if (bytes != null) {
      DiskFile target = newFile.catalog.createEmptyFile(file.getName());
      closers.add(target::close);
      target.write(0, bytes, 0, bytes.length);
      target.sync();
      return;
    }
    if (!file.isVerificationDeferred()) {
      file.syncFile();
    }
    file.getTrailer();
    if (file.getPackName() == null) {
      closers.add(file::close);
    }
  }

  private BlockFile reopenFile(BlockFile file, String name, @Nullable String newPackName) {
    if (file.getPackName() != null) {
      return file;
    }
    DiskFile reopened =
        newPackName == null ? disk.openImmutableFile(name) : packs.tryOpenMember(newPackName, name);
    if (reopened == null) {
      throw new DamagedStateException("file=" + name + " was deleted by another program");
    }
    return file.reopenAs(name, reopened);
  }
}
