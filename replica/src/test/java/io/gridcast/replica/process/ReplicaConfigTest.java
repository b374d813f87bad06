package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaConfigTest {
  @TempDir Path directory;

  private static ReplicaConfig createConfig() {
    VerificationKey key = new VerificationKey(Digest.compute(new byte[1]));
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      addresses.add(
          InetSocketAddress.createUnresolved(
              slot == 0 ? "::1" : "r\u00e9seau \\ " + slot, 7000 + 2 * slot));
    }
    return new ReplicaConfig(
        new GroupDescriptor(3, addresses, Collections.nCopies(Thresholds.SLOT_COUNT, key), key),
        new Placement(
            1,
            addresses,
            List.of(new Placement.Shard(3, List.of(3, 4), List.of(0, 14))),
            CellKeys.INITIAL,
            new byte[Signer.SIGNATURE_BYTES]),
        5,
        6,
        GroupLimits.DEFAULT);
  }

  @Test
  void readsWhatItWroteAlsoWithByteOrderMarkAndCrLf() throws IOException {
    ReplicaConfig config = createConfig();
    Path file = directory.resolve(ReplicaConfig.getFileName(3));
    config.write(file);
    assertThat(ReplicaConfig.read(file)).isEqualTo(config);

    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));
    assertThat(ReplicaConfig.read(file)).isEqualTo(config);
  }

  @Test
  void namesFileKeyAndValueOfAnError() throws IOException {
    Path file = directory.resolve("config");
    for (String line :
        List.of("version=2", "slot.2.port=65535", "authority_key=abcd", "hedge_delay_ns=3ms")) {
      createConfig().write(file);
      Files.writeString(file, Files.readString(file) + line);

      assertThatThrownBy(() -> ReplicaConfig.read(file))
          .hasMessageStartingWith(file + ": " + line + " is invalid");
    }
  }

  @Test
  void findsTheShardsFileAndRejectsThatOfAnotherShard() throws IOException {
    ReplicaConfig config = createConfig();
    config.write(directory.resolve(ReplicaConfig.getFileName(3)));
    config.write(directory.resolve(ReplicaConfig.getFileName(4)));

    assertThat(parseLaunch("--shard 3 --slot 6").readConfig()).isEqualTo(config);
    assertThatThrownBy(parseLaunch("--shard 4 --slot 6")::readConfig)
        .hasMessageEndingWith("shard=3, expected 4");
  }

  @Test
  void listensOnEveryPortOfItsShardOnBothEndpoints() {
    assertThat(createConfig().listListenAddresses(1, 0))
        .map(InetSocketAddress::getPort)
        .containsExactly(7002, 7016);
    assertThat(createConfig().listListenAddresses(1, 1))
        .map(InetSocketAddress::getPort)
        .containsExactly(15002, 15016);
  }

  @Test
  void namesTheInvalidOption() {
    assertThatThrownBy(() -> parseLaunch("--shard 3 --slot 7"))
        .hasMessage("--slot=7 is invalid: expected 0..6");
    assertThatThrownBy(() -> parseLaunch("--shard 3")).hasMessage("--slot is missing");
    assertThatThrownBy(() -> parseLaunch("--shard 3 --slot 1 --port 1"))
        .hasMessage("--port is unknown");
    assertThatThrownBy(() -> parseLaunch("--shard 3 --slot")).hasMessage("--slot needs a value");
  }

  private ReplicaLaunch parseLaunch(String options) {
    List<String> arguments = new ArrayList<>(List.of("--config", directory.toString()));
    arguments.addAll(
        List.of(("--incarnation 1 --socket s --directory d --image i " + options).split(" ", -1)));
    arguments.addAll(0, List.of("--endpoint", "1"));
    return ReplicaLaunch.parse(arguments.toArray(String[]::new));
  }
}
