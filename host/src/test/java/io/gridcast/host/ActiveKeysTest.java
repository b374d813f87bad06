package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.HostKeyRotation;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.AdminClient;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host never accepts a replaced control key again. */
class ActiveKeysTest {
  @TempDir Path directory;
  private final List<String> logLines = new ArrayList<>();
  private Deployment deployment;
  private HostBundle bundle;
  private String initialKeyFile;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = Deployment.createDevelopment(directory, Inventory.createLocal(1, 7400), null);
    bundle = deployment.getHostBundles().get(0);
    initialKeyFile = Files.readString(bundle.getKeyFile());
  }

  @Test
  void ignoresReplacedControlKeyWhileRunningAndAtRestart() throws IOException {
    byte[] newKey = rotateControlKey();
    ActiveKeys running = startHost();

    Files.writeString(bundle.getKeyFile(), initialKeyFile);
    pollKeys(running);
    assertThat(readActiveKeys().controlKeys()).containsExactly(newKey);
    pollKeys(running);
    assertThat(logLines).singleElement().asString().contains("control_version=0");
    startHost();
    assertThat(readActiveKeys().controlKeys()).containsExactly(newKey);
  }

  @Test
  void takesOnlyTheSigningKeyFromAnOldDirectory() throws IOException {
    WormholeKeys signer =
        ConfigWriter.generateKeys(WormholeKeys.read(bundle.getKeyFile()).controlKeys().get(0), 0);
    byte[] newKey = rotateControlKey();
    startHost();

    Files.writeString(bundle.getKeyFile(), ConfigWriter.formatKeys(signer));
    startHost();
    assertThat(readActiveKeys().publicKey()).isEqualTo(signer.publicKey());
    assertThat(readActiveKeys().controlKeys()).containsExactly(newKey);
  }

  @Test
  void takesNewControlKeyFromAnOldDirectory() throws IOException {
    byte[] firstKey = rotateControlKey();
    ActiveKeys running = startHost();
    while (System.currentTimeMillis() <= readActiveKeys().controlKeyVersion()) {
      Thread.onSpinWait();
    }

    Files.writeString(bundle.getKeyFile(), initialKeyFile);
    byte[] secondKey = rotateControlKey();
    pollKeys(running);
    assertThat(readActiveKeys().controlKeys()).containsExactly(secondKey, firstKey);
  }

  /** The other hosts may have ended the first rotation, or never have begun it. */
  @Test
  void secondRotationKeepsBothKeysOfAnUnfinishedOne() throws IOException {
    ActiveKeys running = startHost();
    byte[] initialKey = readActiveKeys().controlKeys().get(0);
    byte[] firstKey = rotateControlKey();
    pollKeys(running);

    byte[] secondKey = rotateControlKey();
    pollKeys(running);
    assertThat(readActiveKeys().controlKeys()).containsExactly(secondKey, firstKey, initialKey);

    byte[] thirdKey = rotateControlKey();
    startHost();
    assertThat(readActiveKeys().controlKeys()).containsExactly(thirdKey, secondKey, initialKey);
  }

  @Test
  void startsWithItsActiveKeyUntilThePlacementNamesTheNewOne() throws IOException {
    WormholeKeys initial = WormholeKeys.read(bundle.getKeyFile());
    startHost();
    Files.writeString(
        bundle.getKeyFile(),
        ConfigWriter.formatKeys(ConfigWriter.generateKeys(initial.controlKeys().get(0), 0)));

    assertThat(ActiveKeys.selectStartKeys(bundle).getKey()).isEqualTo(initial.getKey());

    Files.delete(ActiveKeys.getFile(bundle));
    assertThatThrownBy(() -> ActiveKeys.selectStartKeys(bundle))
        .hasMessageContaining("another version of");
  }

  @Test
  void keepsTheActiveKeysOfRelease040() throws IOException {
    byte[] newKey = rotateControlKey();
    startHost();
    Path file = ActiveKeys.getFile(bundle);
    Files.move(file, bundle.directory().resolve(file.getFileName()));
    Files.delete(file.getParent());
    Files.writeString(bundle.getKeyFile(), initialKeyFile);

    new ActiveKeys(bundle, ActiveKeys.selectStartKeys(bundle), logLines::add);

    assertThat(readActiveKeys().controlKeys()).containsExactly(newKey);
  }

  private byte[] rotateControlKey() throws IOException {
    HostKeyRotation.rotateControlKey(deployment, 0);
    return WormholeKeys.read(bundle.getKeyFile()).controlKeys().get(0);
  }

  private ActiveKeys startHost() throws IOException {
    return new ActiveKeys(bundle, WormholeKeys.read(bundle.getKeyFile()), logLines::add);
  }

  private void pollKeys(ActiveKeys keys) throws IOException {
    keys.updateKeys(new AdminClient(directory.resolve("no-socket"), Duration.ofSeconds(1)));
  }

  private WormholeKeys readActiveKeys() throws IOException {
    return WormholeKeys.read(ActiveKeys.getFile(bundle));
  }
}
