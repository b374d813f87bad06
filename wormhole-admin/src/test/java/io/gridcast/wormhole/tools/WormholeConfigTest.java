package io.gridcast.wormhole.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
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
    file = directory.resolve("wormhole.config");
    config =
        new WormholeConfig(
            CoreSettingsRules.createDefault(
                2, List.of(3, 13), CoreSettings.DEFAULT_REBUILD_INTERVAL),
            new CellId(1),
            IntStream.range(0, 7)
                .mapToObj(
                    host -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000 + host))
                .toList(),
            directory.resolve("keys"),
            directory.resolve("data"),
            directory.resolve("a b#\\c"),
            new SocketPaths(directory.resolve("run"), new InetSocketAddress("127.0.0.2", 7401)),
            directory.resolve("log"),
            new Image(
                new Digest(1, 2, 3, 4),
                new ImageManifest(5, List.of(new Digest(1, 0, 0, 0), Digest.ZERO))),
            1000);
    ConfigWriter.writeConfig(config, file);
  }

  @Test
  void readsWhatWasWrittenAndRefusesAnyPrefix() throws IOException {
    assertThat(WormholeConfig.read(file)).isEqualTo(config);
    byte[] content = Files.readAllBytes(file);
    for (int length = 0; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> WormholeConfig.read(file))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void readsKeyFileWithByteOrderMarkAndCrLf() throws IOException {
    Path keyFile = config.keyFile();
    VerificationKey key = ConfigWriter.generateKeyFiles(List.of(keyFile)).get(0);
    Files.writeString(keyFile, "\uFEFF" + Files.readString(keyFile).replace("\n", "\r\n"));
    assertThat(WormholeKeys.read(keyFile).getKey()).isEqualTo(key);
  }

  @ParameterizedTest
  @CsvSource({
    "control_version=seven, invalid control_version=seven",
    "version=2, version=2",
    "colour=red, unknown keys [colour]",
    "public_key=12, invalid public_key=12",
    "control_secret=12, invalid control_secret=(hidden)"
  })
  void namesKeyFileKeyAndValueOfError(String line, String expectedMessage) throws IOException {
    Path keyFile = config.keyFile();
    ConfigWriter.generateKeyFiles(List.of(keyFile));
    Files.writeString(keyFile, Files.readString(keyFile) + line + "\n");
    assertThatThrownBy(() -> WormholeKeys.read(keyFile))
        .hasMessageStartingWith(keyFile.toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void storedKeySignsForItsPublicKey() throws Exception {
    VerificationKey publicKey = ConfigWriter.generateKeyFiles(List.of(config.keyFile())).get(0);
    WormholeKeys stored = WormholeKeys.read(config.keyFile());
    assertThat(stored.getKey()).isEqualTo(publicKey);
    byte[] x509 = HexFormat.of().parseHex("302a300506032b6570032100" + publicKey);
    Signature verifier = Signature.getInstance("Ed25519");
    verifier.initVerify(
        KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(x509)));
    verifier.update((byte) 1);
    assertThat(verifier.verify(stored.sign(new byte[] {1}))).isTrue();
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
