package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupAdditionTest {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  @Test
  void keepsTheKeyOnlyForANewGroupOrAnUnconfirmedAddition(@TempDir Path directory)
      throws IOException {
    ClientRegistry registry = new ClientRegistry(directory, Inventory.createLocal(2, 9000));
    Files.createDirectory(directory.resolve("clients"));
    GroupAddition addition = new GroupAddition(registry, CONSOLE, List.of(1));
    Set<Integer> allGroups = Set.of(0, 1);
    assertThat(addition.keepsKey(Set.of(0))).isTrue();
    assertThat(addition.keepsKey(allGroups)).isFalse();

    addition.writeFile(/* isConfirmed= */ false);
    assertThat(addition.keepsKey(allGroups)).isTrue();
    assertThat(new GroupAddition(registry, CONSOLE, allGroups).keepsKey(allGroups)).isFalse();

    addition.writeFile(/* isConfirmed= */ true);
    assertThatThrownBy(() -> addition.keepsKey(allGroups))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("omit --groups");
    assertThat(addition.keepsKey(Set.of(0))).isTrue();

    addition.deleteFile();
    assertThat(addition.keepsKey(allGroups)).isFalse();
  }
}
