package io.gridcast.worker.instrument;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Reads and writes jars so that equal content gives equal bytes. */
public final class Jars {
  private Jars() {}

  /** Returns the jar or directory of this JVM's class path that holds {@code className}. */
  public static Path locateClass(String className) {
    try {
      Class<?> type = Class.forName(className, false, Jars.class.getClassLoader());
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (ClassNotFoundException | URISyntaxException e) {
      throw new IllegalStateException("class=" + className + " is not on the class path", e);
    }
  }

  /** Returns the files of a jar or a directory, sorted by name. */
  public static Map<String, byte[]> readEntries(Path source) throws IOException {
    Map<String, byte[]> entries = new TreeMap<>();
    if (Files.isDirectory(source)) {
      try (Stream<Path> paths = Files.walk(source)) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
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
