package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.tools.AdminDecoder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A file of the run directory, through which a host's launcher passes a value to the status. */
record StatusFile<T>(String name, Class<T> type, T emptyValue) {
  T readValue(HostBundle bundle) {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(getPath(bundle)))) {
      return AdminDecoder.readMessage(input, type);
    } catch (IOException absentOrTorn) {
      return emptyValue;
    }
  }

  /** Writes {@code value} unless the file has it. */
  void writeValue(HostBundle bundle, T value) throws IOException {
    if (!value.equals(readValue(bundle))) {
      Path temporary = Path.of(getPath(bundle) + ".tmp");
      try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(temporary))) {
        AdminCodec.writeMessage(output, value);
      }
      Files.move(temporary, getPath(bundle), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path getPath(HostBundle bundle) {
    return bundle.getRunDirectory().resolve(name);
  }
}
