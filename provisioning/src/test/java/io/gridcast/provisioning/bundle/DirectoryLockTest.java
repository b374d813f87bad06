package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.provisioning.files.DirectoryLock;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  private static final int OTHER_USER_ID = 61234;

  @Test
  void lockFilesBelongToTheDirectorysOwner(@TempDir Path directory) throws Exception {
    if (Files.getAttribute(directory, "unix:uid").equals(0)) {
      Files.setAttribute(directory, "unix:uid", OTHER_USER_ID);
    }

    DirectoryLock.acquire(directory).close();
    DirectoryLock.acquireForChange(directory, line -> {}).close();

    assertThat(Files.getOwner(directory.resolve("lock"))).isEqualTo(Files.getOwner(directory));
    assertThat(Files.getOwner(directory.resolve("change.lock")))
        .isEqualTo(Files.getOwner(directory));
  }
}
