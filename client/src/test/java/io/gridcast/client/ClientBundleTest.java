package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.CellKeys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientBundleTest {
  private final ScriptedGroup group = new ScriptedGroup(new Scheduler(0));
  private final ClientBundle bundle =
      new ClientBundle(
          group.clientIdentity.formatPrivateKey(),
          300,
          ScriptedGroup.HEDGE_NANOS,
          List.of(
              group.createAccess(
                  Collections.nCopies(7, InetSocketAddress.createUnresolved("host-a", 7000)))));
  private Path file;

  @BeforeEach
  void writeBundle(@TempDir Path directory) throws IOException {
    file = directory.resolve("console-0.bundle");
    bundle.write(file);
  }

  @Test
  void readsWhatItWroteAndKeepsKeyPrivate() throws IOException {
    assertThat(ClientBundle.read(file)).isEqualTo(bundle);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(bundle.toString()).isEqualTo("ClientBundle[client=console-0, groups=[0]]");
  }

  @Test
  void hasTheVersionOfEarlierReleasesUntilAKeyIsRotated() throws IOException {
    int versionOffset = "gridcast client bundle\n".length();
    assertThat(Files.readAllBytes(file)[versionOffset]).isEqualTo((byte) 1);

    GroupAccess access = bundle.getGroup(0);
    CellKeys keys = CellKeys.INITIAL.replaceWormholeKeys(access.descriptor().wormholeKeys());
    ClientBundle rotated =
        new ClientBundle(
            bundle.privateKey(),
            1,
            0,
            List.of(
                new GroupAccess(access.credential(), access.descriptor().withRotatedKeys(keys))));
    rotated.write(file);

    assertThat(ClientBundle.read(file)).isEqualTo(rotated);
  }

  @Test
  void rejectsEveryTruncationAndEveryFlippedByte() throws IOException {
    byte[] intact = Files.readAllBytes(file);
    for (int index = 0; index < intact.length; index++) {
      byte[] flipped = intact.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, index))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> ClientBundle.read(file))
            .isInstanceOf(IOException.class)
            .hasMessageStartingWith(file + ": ");
      }
    }
  }

  @Test
  void namesTextModeCopyAsCause() throws IOException {
    Files.writeString(
        file,
        Files.readString(file, StandardCharsets.ISO_8859_1).replace("\n", "\r\n"),
        StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> ClientBundle.read(file)).hasMessageContaining("text mode");
  }

  @Test
  void namesMissingGroup() {
    assertThatThrownBy(() -> bundle.getGroup(4))
        .hasMessage("console-0 has no credential for group=4");
  }
}
