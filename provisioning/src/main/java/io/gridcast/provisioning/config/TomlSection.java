package io.gridcast.provisioning.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/**
 * A strict reader of one TOML table. Every failure is a {@link ConfigurationException} that names
 * the file, line, key and value. A key that the parser function never asks for is an error.
 */
public final class TomlSection {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_SHOWN_CHARACTERS = 80;

  private final String source;
  private final String keyPrefix;
  private final TomlTable table;
  private final Set<String> knownKeys = new TreeSet<>();
  private final List<TomlSection> children = new ArrayList<>();

  private TomlSection(String source, String keyPrefix, TomlTable table) {
    this.source = source;
    this.keyPrefix = keyPrefix;
    this.table = table;
  }

  /** Reads a UTF-8 file with {@code parser}, then rejects unknown keys at every depth. */
  public static <T> T read(Path file, Function<TomlSection, T> parser) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new ConfigurationException(file + ": size exceeds " + MAX_FILE_BYTES + " bytes");
      }
      return parse(file.toString(), Files.readString(file), parser);
    } catch (NoSuchFileException e) {
      throw new ConfigurationException(file + ": no such file");
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + ": not valid UTF-8; save the file as UTF-8");
    } catch (IOException e) {
      throw new ConfigurationException(file + ": cannot be read: " + e);
    }
  }

  /** Like {@link #read}, for text that error messages call {@code source}. */
  public static <T> T parse(String source, String text, Function<TomlSection, T> parser) {
    TomlParseResult result;
    try {
      result = Toml.parse(text.startsWith("\uFEFF") ? text.substring(1) : text);
    } catch (RuntimeException | AssertionError e) { // tomlj 2.2.0 fails on some syntax errors.
      throw new ConfigurationException(
          source + ": invalid TOML, probably in a table header or an inline table");
    }
    if (result.hasErrors()) {
      TomlParseError error = result.errors().get(0);
      int line = error.position().line();
      String content = text.lines().skip(line - 1L).findFirst().orElse("");
      throw new ConfigurationException(
          source + ":" + line + ": " + error.getMessage() + ", in: " + abbreviate(content));
    }
    TomlSection root = new TomlSection(source, "", result);
    T value = parser.apply(root);
    root.rejectUnknownKeys();
    return value;
  }

  public boolean hasKey(String key) {
    return findValue(key) != null;
  }

  /** Returns whether the value is a string, for keys that take either a string or a list. */
  public boolean isString(String key) {
    return findValue(key) instanceof String;
  }

  public long getLong(String key, long minimum, long maximum) {
    return convertLong(key, getValue(key), minimum, maximum);
  }

  public long getLong(String key, long minimum, long maximum, long defaultValue) {
    return hasKey(key) ? getLong(key, minimum, maximum) : defaultValue;
  }

  public int getInt(String key, int minimum, int maximum) {
    return (int) getLong(key, minimum, maximum);
  }

  public int getInt(String key, int minimum, int maximum, int defaultValue) {
    return (int) getLong(key, minimum, maximum, defaultValue);
  }

  /** Accepts an integer or a float. */
  public double getDouble(String key, double minimum, double maximum) {
    if (getValue(key) instanceof Number number
        && number.doubleValue() >= minimum
        && number.doubleValue() <= maximum) {
      return number.doubleValue();
    }
    throw createError(key, "expected a number from " + minimum + " to " + maximum);
  }

  public double getDouble(String key, double minimum, double maximum, double defaultValue) {
    return hasKey(key) ? getDouble(key, minimum, maximum) : defaultValue;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return hasKey(key) ? convert(key, getValue(key), Boolean.class, "true or false") : defaultValue;
  }

  public String getString(String key) {
    return convert(key, getValue(key), String.class, "a quoted string");
  }

  public String getString(String key, String defaultValue) {
    return hasKey(key) ? getString(key) : defaultValue;
  }

  /** Converts a string; an {@link IllegalArgumentException} from {@code parser} gives the cause. */
  public <T> T getParsed(String key, Function<String, T> parser) {
    String text = getString(key);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  public List<Integer> getIntList(String key, int minimum, int maximum) {
    return getElements(key).stream()
        .map(element -> (int) convertLong(key, element, minimum, maximum))
        .toList();
  }

  public List<String> getStringList(String key) {
    return getElements(key).stream()
        .map(element -> convert(key, element, String.class, "a list of quoted strings"))
        .toList();
  }

  /** Returns the table {@code [key]}, which is empty if it is absent. */
  public TomlSection getSection(String key) {
    TomlTable child =
        hasKey(key) ? convert(key, getValue(key), TomlTable.class, "a table") : Toml.parse("");
    return addChild(key, child);
  }

  /** Returns the tables {@code [[key]]}, or none if the key is absent. */
  public List<TomlSection> getSections(String key) {
    List<TomlSection> sections = new ArrayList<>();
    for (Object element : hasKey(key) ? getElements(key) : List.of()) {
      TomlTable child = convert(key, element, TomlTable.class, "a list of tables");
      sections.add(addChild(key + "[" + sections.size() + "]", child));
    }
    return sections;
  }

  /** Returns an error about {@code key} and its value, for checks that the caller makes. */
  public ConfigurationException createError(String key, String cause) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    Object value = table.get(List.of(key));
    return new ConfigurationException(
        source
            + (position == null ? "" : ":" + position.line())
            + ": "
            + keyPrefix
            + key
            + (value == null ? "" : " = " + abbreviate(formatValue(value)))
            + ": "
            + cause);
  }

  private TomlSection addChild(String name, TomlTable childTable) {
    TomlSection child = new TomlSection(source, keyPrefix + name + ".", childTable);
    children.add(child);
    return child;
  }

  /** Lets a parser report a misspelled key before the checks that the key would have passed. */
  public void rejectUnknownKeys() {
    for (String key : table.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(key, "unknown key; expected one of " + String.join(", ", knownKeys));
      }
    }
    children.forEach(TomlSection::rejectUnknownKeys);
  }

  private @Nullable Object findValue(String key) {
    knownKeys.add(key);
    return table.get(List.of(key));
  }

  private Object getValue(String key) {
    Object value = findValue(key);
    if (value == null) {
      // The keys that are present reveal a misspelling.
      throw createError(key, "required key is missing; found " + new TreeSet<>(table.keySet()));
    }
    return value;
  }

  private List<Object> getElements(String key) {
    return convert(key, getValue(key), TomlArray.class, "a list").toList();
  }

  private long convertLong(String key, Object value, long minimum, long maximum) {
    if (value instanceof Long number && number >= minimum && number <= maximum) {
      return number;
    }
    throw createError(key, "expected an integer from " + minimum + " to " + maximum);
  }

  private <T> T convert(String key, Object value, Class<T> type, String description) {
    if (!type.isInstance(value)) {
      throw createError(key, "expected " + description);
    }
    return type.cast(value);
  }

  private static String formatValue(Object value) {
    if (value instanceof String text) {
      return "\"" + text + "\"";
    }
    if (value instanceof TomlArray array) {
      return array.toList().stream().map(TomlSection::formatValue).toList().toString();
    }
    return value instanceof TomlTable ? "{...}" : value.toString();
  }

  private static String abbreviate(String text) {
    String printable = text.strip().replaceAll("\\p{Cntrl}", "?");
    return printable.length() <= MAX_SHOWN_CHARACTERS
        ? printable
        : printable.substring(0, MAX_SHOWN_CHARACTERS) + "...";
  }
}
