package io.gridcast.wormhole.config;

import io.gridcast.base.MalformedDataException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.TreeSet;
import java.util.function.Function;

/** A versioned properties file in UTF-8, whose errors name the file, the key and the value. */
final class PropertiesFile {

  private final Path path;
  private final Properties unread = new Properties();

  PropertiesFile(Path path) throws IOException {
    this.path = path;
    String text = Files.readString(path);
    unread.load(new StringReader(text.startsWith("\uFEFF") ? text.substring(1) : text));
    String version = getValue("version", Function.identity());
    if (!version.equals(WormholeKeys.VERSION)) {
      throw new IllegalArgumentException(
          path + ": version=" + version + ", expected " + WormholeKeys.VERSION);
    }
  }

  boolean containsKey(String key) {
    return unread.containsKey(key);
  }

  <T> T getValue(String key, Function<String, T> parser) {
    String value = (String) unread.remove(key);
    if (value == null) {
      throw new IllegalArgumentException(path + ": key " + key + " is missing");
    }
    try {
      return parser.apply(value.strip());
    } catch (IllegalArgumentException | MalformedDataException e) {
      String shownValue = key.endsWith("secret") ? "(hidden)" : value + " (" + e.getMessage() + ")";
      throw new IllegalArgumentException(path + ": invalid " + key + "=" + shownValue, e);
    }
  }

  void rejectUnreadKeys() {
    if (!unread.isEmpty()) {
      throw new IllegalArgumentException(
          path + ": unknown keys " + new TreeSet<>(unread.stringPropertyNames()));
    }
  }
}
