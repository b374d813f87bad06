package io.gridcast.wormhole.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WormholeConfigTest {
  @TempDir Path directory;
  private Path file;
  private WormholeConfig config;

  @BeforeEach
  void writeConfig() throws IOException {
    file = directory.resolve("wormhole.properties");
    config =
        new WormholeConfig(
            CoreSettings.createDefault(2, List.of(3, 13), CoreSettings.DEFAULT_REBUILD_INTERVAL),
            new CellId(1),
            IntStream.range(0, 7)
                .mapToObj(
                    host -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000 + host))
                .toList(),
            directory.resolve("keys"),
            directory.resolve("data"),
            directory.resolve("replicas"),
            directory.resolve("run"),
            directory.resolve("log"),
            directory.resolve("images"),
            new Digest(1, 2, 3, 4),
            List.of("java", "-Dname=a b#\\c", "{image}"));
    config.write(file);
  }

  @Test
  void readsFileWithByteOrderMarkAndCrLf() throws IOException {
    assertThat(WormholeConfig.read(file)).isEqualTo(config);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(WormholeConfig.read(file)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource({
    "host=seven, invalid host=seven",
    "host=7, host=7 is outside 0..6",
    "version=2, version=2",
    "colour=red, unknown keys [colour]",
    "image_digest=12, invalid image_digest=12",
    "control_address.3=nowhere, invalid control_address.3=nowhere"
  })
  void namesFileKeyAndValueOfError(String line, String expectedMessage) throws IOException {
    Files.writeString(file, Files.readString(file) + line + "\n");
    assertThatThrownBy(() -> WormholeConfig.read(file))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void storedKeysSignLikeTheOriginal() throws IOException {
    WormholeKeys keys = WormholeKeys.generateCell().get(0);
    keys.write(config.keyFile());
    WormholeKeys stored = WormholeKeys.read(config.keyFile());
    assertThat(stored.getKey()).isEqualTo(keys.getKey());
    assertThat(stored.sign(new byte[] {1})).isEqualTo(keys.sign(new byte[] {1}));
  }

  @Test
  void imageDigestCoversNamesAndRefusesLinks() throws IOException {
    Digest original = ImageDigest.compute(directory);
    Path renamed = Files.move(file, directory.resolve("renamed"));
    assertThat(ImageDigest.compute(directory)).isNotEqualTo(original);
    Files.createSymbolicLink(file, renamed);
    assertThatThrownBy(() -> ImageDigest.compute(directory))
        .hasMessageContaining("not a regular file");
  }
}
