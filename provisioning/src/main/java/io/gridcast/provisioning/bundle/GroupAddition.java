package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Records the last {@code client add} that gave a console more groups. The rosters cannot
 * distinguish its repetition, which keeps the key, from a command that replaces a stolen key.
 */
public final class GroupAddition {
  private static final int VERSION = 1;

  private final ClientId console;
  private final Set<Integer> requestedGroups;
  private final Path file;

  private record StoredAddition(Set<Integer> groups, boolean isConfirmed) {}

  public GroupAddition(
      ClientRegistry registry, ClientId console, Collection<Integer> requestedGroups) {
    this.console = console;
    this.requestedGroups = new TreeSet<>(requestedGroups);
    this.file = registry.getBundleFile(console).resolveSibling(console + ".added-groups");
  }

  /**
   * Returns whether the request adds a group to {@code provisionedGroups}, or repeats an
   * unconfirmed addition. Any other request replaces the key.
   *
   * @throws ConfigurationException if it repeats a confirmed addition, so its intent is ambiguous
   */
  public boolean keepsKey(Set<Integer> provisionedGroups) {
    if (!provisionedGroups.containsAll(requestedGroups)) {
      return true;
    }
    if (!Files.exists(file)) {
      return false;
    }
    StoredAddition stored =
        TomlSection.read(
            file,
            section -> {
              section.getInt("version", VERSION, VERSION);
              return new StoredAddition(
                  Set.copyOf(section.getIntList("groups", 0, Integer.MAX_VALUE)),
                  section.getBoolean("confirmed", true));
            });
    if (!stored.groups.equals(requestedGroups)) {
      return false;
    }
    if (stored.isConfirmed) {
      throw new ConfigurationException(
          "%s already has groups=%s, and its bundle is still valid; omit --groups to revoke it and issue a new key"
              .formatted(console, requestedGroups));
    }
    return true;
  }

  /** Records the request, and whether all groups of the console have confirmed it. */
  public void writeFile(boolean isConfirmed) throws IOException {
    InheritedOwnership.writeFile(
        file,
        "version = "
            + VERSION
            + "\ngroups = "
            + requestedGroups
            + "\nconfirmed = "
            + isConfirmed
            + "\n");
  }

  /** Deletes the record, which applies only to the console's present key. */
  public void deleteFile() throws IOException {
    if (Files.deleteIfExists(file)) {
      FileTrees.syncPath(Objects.requireNonNull(file.getParent()));
    }
  }
}
