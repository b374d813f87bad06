package io.gridcast.provisioning.bundle;

import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.InheritedOwnership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The names of the substations. Only the administrator's directory has them. */
public final class SubstationNames {
  private static final String FILE_NAME = "substation-names.tsv";

  private SubstationNames() {}

  public static SortedMap<Integer, String> readNames(Deployment deployment) throws IOException {
    Path file = deployment.getDirectory().resolve(FILE_NAME);
    SortedMap<Integer, String> names = new TreeMap<>();
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      if (!line.matches("[0-9]{1,9}\t.*")) {
        throw new ConfigurationException(file + ": a line is not a number, a tab and a name");
      }
      String[] fields = line.split("\t", 2);
      names.put(Integer.parseInt(fields[0]), fields[1]);
    }
    return names;
  }

  /** Adds {@code added} to the stored names, which it replaces. */
  public static void addNames(Deployment deployment, Map<Integer, String> added)
      throws IOException {
    SortedMap<Integer, String> names = readNames(deployment);
    names.putAll(added);
    StringBuilder text = new StringBuilder();
    names.forEach((number, name) -> text.append(number).append('\t').append(name).append('\n'));
    InheritedOwnership.writeFile(deployment.getDirectory().resolve(FILE_NAME), text.toString());
  }
}
