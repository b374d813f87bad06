package io.gridcast.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import org.junit.jupiter.api.Test;

class FileCatalogTest {
  @Test
  void deletionThatOverlapsTheCloseKeepsANeededPack() {
    MemoryDisk disk = new MemoryDisk();
    FileCatalog catalog = writePack(disk);

    catalog.close();
    catalog.deleteUnknownFiles(true, true);

    assertThat(disk.listFiles()).hasSize(1).allMatch(name -> name.startsWith("state-pack-"));
  }

  @Test
  void keepsAnUnreadablePackUntilNoGroupKeepsItsFiles() {
    MemoryDisk disk = new MemoryDisk();
    writePack(disk).close();
    String packName = disk.listFiles().get(0);
    PackDirectory packs = new PackDirectory(disk, LsmOptions.DEFAULT);
    FileCatalog stagingCatalog = new FileCatalog(packs, 0);
    stagingCatalog.keepPackedFiles();
    disk.failReads(packName, 0);

    new FileCatalog(packs, 1).deleteUnknownFiles(true, true);
    assertThat(disk.listFiles()).containsExactly(packName);

    stagingCatalog.deleteUnknownFiles(true, true);
    assertThat(disk.listFiles()).isEmpty();
  }

  private static FileCatalog writePack(MemoryDisk disk) {
    FileCatalog catalog = new FileCatalog(disk, 0, LsmOptions.DEFAULT);
    Publication publication = new Publication(catalog.getPacks());
    for (int trailerBytes = 1; trailerBytes <= 2; trailerBytes++) {
      publication.addFile(
          catalog, new BlockFileWriter(catalog, () -> false).finishFile(new byte[trailerBytes]));
    }
    publication.publishFiles();
    return catalog;
  }
}
