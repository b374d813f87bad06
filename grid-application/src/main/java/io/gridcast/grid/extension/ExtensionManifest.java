package io.gridcast.grid.extension;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.grid.message.InputText;
import io.gridcast.grid.message.PointId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Declares which messages need an extension. It is data, so that a replica can select them without
 * running the extension. A mistake in it would disable an interlock, so the parser is strict.
 */
public final class ExtensionManifest {
  /** The entry of an extension's jar. */
  public static final String ENTRY = "META-INF/gridcast/extension.conf";

  private static final int MAX_BYTES = 16 * 1024;
  private static final List<String> KEYS =
      List.of("name", "class", "substations", "watch", "validate");

  private final String name;
  private final String className;
  private final Selector substations;
  private final Selector watchedPoints;
  private final Selector validatedPoints;

  private ExtensionManifest(Map<String, String> values) {
    name = getValue(values, "name");
    className = getValue(values, "class");
    substations = new Selector("substations", getValue(values, "substations"), false);
    watchedPoints = new Selector("watch", getValue(values, "watch"), true);
    validatedPoints = new Selector("validate", getValue(values, "validate"), true);
    if (!name.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException(
          "name='" + name + "': expected 1 to 64 ASCII letters, digits, '.', '_' or '-'");
    }
    if (className.isEmpty() || substations.isEmpty()) {
      throw new IllegalArgumentException("class and substations must not be empty");
    }
  }

  /** Parses UTF-8 lines of {@code key = value}, or throws {@link IllegalArgumentException}. */
  public static ExtensionManifest parse(byte[] content) {
    try {
      return new ExtensionManifest(parseLines(decodeText(content)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(ENTRY + ": " + e.getMessage());
    }
  }

  public static ExtensionManifest load(ClassLoader loader) {
    try (InputStream input = loader.getResourceAsStream(ENTRY)) {
      if (input == null) {
        throw new IllegalArgumentException("the class path has no " + ENTRY);
      }
      return parse(input.readNBytes(MAX_BYTES + 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public GridExtension createExtension(ClassLoader loader) {
    try {
      return loader
          .loadClass(className)
          .asSubclass(GridExtension.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new IllegalArgumentException(
          "cannot create a GridExtension with the public constructor of class=" + className, e);
    }
  }

  public String getName() {
    return name;
  }

  public String getClassName() {
    return className;
  }

  public boolean watchesSubstation(int substation) {
    return !watchedPoints.isEmpty() && substations.containsNumber(substation);
  }

  public boolean watchesPoint(int substation, PointId point) {
    return substations.containsNumber(substation) && watchedPoints.containsPoint(point);
  }

  public boolean validatesPoint(int substation, PointId point) {
    return substations.containsNumber(substation) && validatedPoints.containsPoint(point);
  }

  /**
   * Returns the names in {@code watch} and {@code validate}, if they apply to {@code substation}.
   */
  public List<PointId> listNames(int substation) {
    return substations.containsNumber(substation)
        ? Stream.concat(watchedPoints.listNames().stream(), validatedPoints.listNames().stream())
            .toList()
        : List.of();
  }

  private static String decodeText(byte[] content) {
    if (content.length > MAX_BYTES) {
      throw new IllegalArgumentException("its size exceeds maxBytes=" + MAX_BYTES);
    }
    String text = new String(content, UTF_8);
    if (!Arrays.equals(text.getBytes(UTF_8), content)) {
      throw new IllegalArgumentException("it is not UTF-8");
    }
    return text;
  }

  private static Map<String, String> parseLines(String text) {
    Map<String, String> values = new TreeMap<>();
    for (String line : text.lines().map(InputText::normalizeText).toList()) {
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String[] parts = line.split("=", 2);
      String key = parts[0].strip();
      if (parts.length < 2 || !KEYS.contains(key)) {
        throw new IllegalArgumentException(
            "line='" + line + "': expected KEY = VALUE, with one of keys=" + KEYS);
      }
      if (values.put(key, parts[1].strip()) != null) {
        throw new IllegalArgumentException("key=" + key + " is repeated");
      }
    }
    return values;
  }

  private static String getValue(Map<String, String> values, String key) {
    String value = values.get(key);
    if (value == null) {
      throw new IllegalArgumentException("key=" + key + " is missing");
    }
    return value;
  }
}
