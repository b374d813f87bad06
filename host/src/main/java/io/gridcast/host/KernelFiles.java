package io.gridcast.host;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.StringTokenizer;

/** Reads files of procfs and cgroupfs. One that has vanished with its process counts as empty. */
final class KernelFiles {
  private KernelFiles() {}

  static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }

  static List<Path> listEntries(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? List.of() : Arrays.stream(names).map(directory::resolve).toList();
  }

  /** Sums the numbers that follow {@code keys}, each at the start of a line of {@code file}. */
  static long sumFields(Path file, String... keys) {
    String text = "\n" + readText(file);
    return Arrays.stream(keys).mapToLong(key -> parseField(text, "\n" + key)).sum();
  }

  /** Returns the number that follows {@code key} in {@code text}, or 0 without that key. */
  static long parseField(String text, String key) {
    int index = text.indexOf(key);
    return index < 0
        ? 0
        : Long.parseLong(new StringTokenizer(text.substring(index + key.length())).nextToken());
  }
}
