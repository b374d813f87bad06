package io.gridcast.deployment.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Reads and writes jars so that equal content gives equal bytes. */
public final class Jars {
  private Jars() {}

  /** Returns the files of a jar or a directory, sorted by name. */
  public static Map<String, byte[]> readEntries(Path source) throws IOException {
    Map<String, byte[]> entries = new TreeMap<>();
    if (Files.isDirectory(source)) {
      for (Path path : FileTrees.listTree(source)) {
        if (Files.isRegularFile(path)) {
          entries.put(source.relativize(path).toString(), Files.readAllBytes(path));
        }
      }
      return entries;
    }
    try (ZipFile file = new ZipFile(source.toFile())) {
      for (ZipEntry entry : Collections.list(file.entries())) {
        if (!entry.isDirectory()) {
          try (InputStream input = file.getInputStream(entry)) {
            entries.put(entry.getName(), input.readAllBytes());
          }
        }
      }
    }
    return entries;
  }

  public static void writeEntries(Map<String, byte[]> entries, Path target) throws IOException {
    try (JarOutputStream output =
        new JarOutputStream(new BufferedOutputStream(Files.newOutputStream(target)))) {
      for (Map.Entry<String, byte[]> file : entries.entrySet()) {
        JarEntry entry = new JarEntry(file.getKey());
        entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
        output.putNextEntry(entry);
        output.write(file.getValue());
      }
    }
  }
}
