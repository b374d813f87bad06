package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.BlockFileWriter;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.storage.blockfile.PackDirectory;
import io.gridcast.storage.blockfile.Publication;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.lsm.StepComputation;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.storage.table.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The files, manifests, records and frames of the LSM store. */
public final class LsmTargets {
  private static final LsmOptions OPTIONS = LsmOptions.TINY;
  private static final byte[] MAX_KEY = {-1};

  private LsmTargets() {}

  public static List<FuzzTarget> listTargets() {
    MemoryDisk disk = new MemoryDisk();
    FileCatalog catalog = new FileCatalog(disk, 0, OPTIONS);
    TableInfo table = writeSampleTable(catalog);
    Manifest manifest = createMerge(table);
    byte[] fileBytes = new byte[table.fileBytes()];
    String name = disk.listFiles().get(0);
    disk.openFile(name).read(0, fileBytes, 0, fileBytes.length);
    Encoder content = new Encoder(64).putBytes(catalog.getFile(table.digest()).getTrailer());
    content.putFixedBytes(Arrays.copyOf(fileBytes, 3 * OPTIONS.blockBytes()));
    return List.of(
        createCodec("manifest", manifest, Manifest::readFrom),
        createCodec(
            "shard-manifest",
            new ShardManifest(new TreeMap<>(Map.of(1, Digest.ZERO, 6, table.digest())), MAX_KEY),
            ShardManifest::readFrom),
        FuzzTarget.create(
                "pack",
                List.of(writeSamplePack(manifest)),
                input -> importFromPack(manifest, input))
            .withAllocationMib(1),
        createCodec(
            "compaction-record", computeStep(manifest, catalog), CompactionRecord::readFrom),
        FuzzTarget.createCodec("piece-request", PieceRequest.class, PieceRequest::readFrom),
        FuzzTarget.create(
                "piece-response",
                List.of(new Encoder(8).putByte(PieceRequest.VERSION).putLong(1).toBytes()),
                input -> PieceResponse.readRequestId(input, input.length))
            .withException(MalformedDataException.class),
        FuzzTarget.create(
                "block-file",
                List.of(fileBytes),
                input ->
                    assertThat(isImported(name, table.digest(), input))
                        .isEqualTo(Arrays.equals(input, fileBytes)))
            .withAllocationMib(1),
        FuzzTarget.create("table", List.of(content.toBytes()), LsmTargets::readAndMergeTable)
            .withException(MalformedDataException.class)
            .withException(DamagedStateException.class)
            .withAllocationMib(64));
  }

  private static FuzzTarget createCodec(
      String name, Encodable sample, Function<Decoder, Encodable> reader) {
    return FuzzTarget.create(
            name,
            List.of(sample.encode()),
            input -> FuzzTarget.checkCanonical(input, Decoder.decode(input, reader).encode()))
        .withException(MalformedDataException.class);
  }

  private static boolean isImported(String name, Digest digest, byte[] fileBytes) {
    MemoryDisk disk = new MemoryDisk();
    disk.openFile(name).write(0, fileBytes, 0, fileBytes.length);
    FileImport fileImport = new FileImport(new FileCatalog(disk, 0, OPTIONS), digest);
    fileImport.recoverStoredPieces();
    return fileImport.isComplete();
  }

  private static byte[] writeSamplePack(Manifest manifest) {
    MemoryDisk disk = new MemoryDisk();
    PackDirectory packs = new PackDirectory(disk, OPTIONS);
    FileCatalog catalog = new FileCatalog(packs, 0);
    List<BlockFile> files = new ArrayList<>();
    List.of(Manifest.EMPTY, manifest).forEach(each -> catalog.writeDocument(each, files));
    Publication publication = new Publication(packs);
    files.forEach(file -> publication.addFile(catalog, file));
    publication.publishFiles();
    DiskFile pack = disk.openFile(disk.listFiles().get(0));
    byte[] bytes = new byte[(int) pack.getSize()];
    pack.read(0, bytes, 0, bytes.length);
    assertThat(importFromPack(manifest, bytes)).isTrue();
    return bytes;
  }

  /** Returns whether {@code packBytes} held the file of {@code manifest}, and checks that file. */
  private static boolean importFromPack(Manifest manifest, byte[] packBytes) {
    MemoryDisk source = new MemoryDisk();
    source.openFile("state-pack-0").write(0, packBytes, 0, packBytes.length);
    FileCatalog catalog = new FileCatalog(new MemoryDisk(), 0, OPTIONS);
    Digest root = manifest.writeFile(catalog, new ArrayList<>());
    FileImport fileImport = new FileImport(catalog, root);
    fileImport.copyFromDirectory(source, () -> {});
    if (fileImport.isComplete()) {
      catalog.publishFiles(List.of(fileImport.finishImport()));
      assertThat(Manifest.findManifest(catalog, root).encode()).isEqualTo(manifest.encode());
    }
    return fileImport.isComplete();
  }

  /** The input is a trailer and blocks. They get valid digests, or no mutation would be parsed. */
  private static void readAndMergeTable(byte[] input) {
    Decoder decoder = new Decoder(input);
    byte[] trailer = decoder.getBytes(OPTIONS.blockBytes());
    FileCatalog catalog = new FileCatalog(new MemoryDisk(), 0, OPTIONS);
    BlockFileWriter writer = new BlockFileWriter(catalog, () -> false);
    writer.appendBytes(decoder.getFixedBytes(decoder.getRemaining()));
    BlockFile file = writer.finishFile(trailer);
    catalog.publishFiles(List.of(file));
    Manifest manifest =
        createMerge(
            new TableInfo(file.getDigest(), file.getFileBytes(), 1, 0, 0, 0, new byte[0], MAX_KEY));
    Snapshot snapshot = new Snapshot(manifest.runs(), catalog, new BlockCache(1 << 20));
    snapshot.get(new byte[] {1});
    snapshot.isCached(new byte[] {7});
    snapshot
        .iterateRange(new byte[] {0}, MAX_KEY)
        .forEachRemaining(row -> Objects.requireNonNull(row.getValue()));
    computeStep(manifest, catalog);
  }

  private static TableInfo writeSampleTable(FileCatalog catalog) {
    TableWriter writer = new TableWriter(catalog, true, () -> false);
    writer.addTombstone(new byte[] {0});
    for (byte key = 1; key < 9; key++) {
      writer.addValue(new byte[] {key}, new byte[key == 1 ? 200 : 100]);
    }
    TableWriter.Result table = writer.finishTable();
    catalog.publishFiles(List.of(table.file()));
    return table.info();
  }

  private static Manifest createMerge(TableInfo table) {
    Manifest manifest = Manifest.EMPTY;
    while (manifest.getOpenStep() == null) {
      manifest = manifest.addRun(List.of(table), OPTIONS);
    }
    return manifest;
  }

  private static CompactionRecord computeStep(Manifest manifest, FileCatalog catalog) {
    StepComputation computation = new StepComputation(manifest.getOpenStep(), catalog, () -> false);
    return Stream.generate(computation::computeSlice)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }
}
