package io.gridcast.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.monitoring.audit.AuditFormat;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.process.GroupCountersFile;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.RosterFile;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.AuditParser;
import io.gridcast.wormhole.tools.ConfigWriter;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files that an operator writes or copies, and those that a host reads from a replica. */
final class FileTargets {
  private static final Path FILE = FuzzTarget.createScratchFile();

  private FileTargets() {}

  private interface Writer {
    void writeFile(Path file) throws IOException;
  }

  private interface Reader {
    Object readFile(Path file) throws IOException;
  }

  static List<FuzzTarget> listTargets() throws IOException {
    return List.of(
        FuzzTarget.create(
                "audit-line",
                FuzzTarget.encodeTexts(Samples.createSample(AuditEvent.class).formatLine()),
                FileTargets::checkAuditLine)
            .withException(IllegalArgumentException.class)
            .withAllocationMib(1),
        createPropertiesTarget(
            "replica-config",
            Samples.createSample(ReplicaConfig.class)::write,
            ReplicaConfig::read),
        createPropertiesTarget(
            "wormhole-keys",
            path -> ConfigWriter.generateKeyFiles(List.of(path)),
            WormholeKeys::read),
        createWormholeConfigTarget(),
        createBundleTarget(),
        createRosterTarget(),
        createCountersTarget(),
        createTomlTarget(
            "inventory",
            List.of(Path.of("../packaging/inventory.toml")),
            FileTargets::checkInventory),
        createTomlTarget(
            "workload",
            Stream.of("one-group", "crash", "attacks/flood-10x", "rebuild-4gb")
                .map(name -> Path.of("../workloads", name + ".toml"))
                .toList(),
            file -> WorkloadReader.read(file, WorkloadReader.Overrides.NONE)));
  }

  private static FuzzTarget createRosterTarget() {
    Identity signer = Identity.generate();
    Credential credential =
        Credential.issue(signer, 0, RosterEntry.AUTHORITY.client(), 0, signer.getKey());
    byte[] seed =
        RosterFile.encodeUpdates(
            RosterUpdate.signEntries(List.of(RosterEntry.AUTHORITY), credential, signer));
    return FuzzTarget.create("roster-file", List.of(seed), RosterFile::decodeUpdates)
        .withException(MalformedDataException.class)
        .withAllocationMib(1);
  }

  private static FuzzTarget createCountersTarget() {
    byte[] seed =
        GroupCountersFile.encodeCounters(
            List.of(
                new GroupCounters(0, 1, 2, 3, 4, 5, ""),
                new GroupCounters(1, 6, 7, 8, 9, 10, "Permits.java:12")));
    return FuzzTarget.create("counters-file", List.of(seed), GroupCountersFile::decodeCounters)
        .withException(MalformedDataException.class);
  }

  /** Replaces the file, because ext4 flushes a file that was truncated and rewritten. */
  private static Path writeInput(byte[] input) throws IOException {
    Files.delete(FILE);
    return Files.write(FILE, input, StandardOpenOption.CREATE_NEW);
  }

  private static void checkAuditLine(byte[] input) {
    AuditEvent event = AuditParser.parseLine(new String(input, StandardCharsets.ISO_8859_1));
    if (!AuditParser.parseLine(event.formatLine()).equals(event)) {
      throw new AssertionError("event=" + event + " changes in a round trip");
    }
    if (AuditFormat.formatText(event, new Placement.Shard(0, List.of(0), List.of(1)))
        .chars()
        .anyMatch(Character::isISOControl)) {
      throw new AssertionError("the text of event=" + event + " has a control character");
    }
  }

  private static Inventory checkInventory(Path file) throws IOException {
    Inventory inventory = InventoryFile.read(file);
    assertThat(InventoryFile.read(Files.writeString(file, InventoryFile.format(inventory))))
        .isEqualTo(inventory);
    return inventory;
  }

  private static FuzzTarget createTomlTarget(String name, List<Path> seedFiles, Reader reader)
      throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (Path seedFile : seedFiles) {
      seeds.add(Files.readAllBytes(seedFile));
    }
    return FuzzTarget.create(name, seeds, input -> reader.readFile(writeInput(input)))
        .withException(ConfigurationException.class)
        .withAllocationMib(256);
  }

  private static FuzzTarget createPropertiesTarget(String name, Writer writer, Reader reader)
      throws IOException {
    writer.writeFile(FILE);
    return FuzzTarget.create(
            name, List.of(Files.readAllBytes(FILE)), input -> reader.readFile(writeInput(input)))
        .withException(IOException.class)
        .withException(IllegalArgumentException.class)
        .withAllocationMib(4);
  }

  private static FuzzTarget createWormholeConfigTarget() throws IOException {
    Path path = Path.of("/unused");
    WormholeConfig config =
        new WormholeConfig(
            CoreSettingsRules.createDefault(
                2, List.of(3, 13), CoreSettings.DEFAULT_REBUILD_INTERVAL),
            new CellId(1),
            IntStream.range(0, Thresholds.SLOT_COUNT)
                .mapToObj(
                    host -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400 + host))
                .toList(),
            path,
            path,
            path,
            new SocketPaths(path, null),
            path,
            Image.NONE,
            1);
    ConfigWriter.writeConfig(config, FILE);
    return FuzzTarget.create(
            "wormhole-config",
            List.of(Files.readAllBytes(FILE)),
            input -> WormholeConfig.read(writeInput(input)))
        .withException(MalformedDataException.class)
        .withException(IllegalArgumentException.class);
  }

  /** The input lacks the bundle's digest, which a fuzzer could not compute. */
  private static FuzzTarget createBundleTarget() throws IOException {
    new ClientBundle("key", 2, 1, List.of(Samples.createSample(GroupAccess.class))).write(FILE);
    byte[] seed = Arrays.copyOf(Files.readAllBytes(FILE), (int) Files.size(FILE) - Digest.BYTES);
    return FuzzTarget.create(
            "client-bundle",
            List.of(seed),
            input ->
                ClientBundle.read(
                    writeInput(
                        new Encoder(input.length)
                            .putFixedBytes(input)
                            .put(Digest.compute(input))
                            .toBytes())))
        .withException(IOException.class);
  }
}
