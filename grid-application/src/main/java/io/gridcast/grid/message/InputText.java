package io.gridcast.grid.message;

import java.text.Normalizer;
import java.util.regex.Pattern;

/**
 * Normalizes text that was typed, pasted or exported. The result depends on the JDK's Unicode
 * version, so replicated code must not use it.
 */
public final class InputText {
  /** Joiners, variation selectors and tags, which change how some scripts and emoji are drawn. */
  private static final String MODIFIERS =
      "\\x{200C}\\x{200D}\\x{34F}\\x{180B}-\\x{180F}\\x{FE00}-\\x{FE0F}\\x{E0020}-\\x{E01EF}";

  private static final String FILLERS = "\\x{115F}\\x{1160}\\x{3164}\\x{FFA0}";

  /** Cf includes the byte order mark, zero-width spaces, the soft hyphen and direction marks. */
  private static final Pattern INVISIBLE =
      Pattern.compile("[\\p{Cf}" + FILLERS + "&&[^" + MODIFIERS + "]]");

  private static final Pattern SPACE = Pattern.compile("\\p{Z}");
  private static final Pattern INEFFECTIVE_MODIFIERS =
      Pattern.compile("(^|\\p{ASCII})[" + MODIFIERS + "]+");

  private InputText() {}

  /**
   * Removes invisible characters and surrounding white space, replaces each other kind of space
   * with U+0020, and returns the result in Unicode form NFC.
   */
  public static String normalizeText(String text) {
    String visibleText = SPACE.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ");
    // NFC maps a few characters to ASCII, and removing a modifier can allow another composition.
    return toNfc(INEFFECTIVE_MODIFIERS.matcher(toNfc(visibleText)).replaceAll("$1")).strip();
  }

  private static String toNfc(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }
}
