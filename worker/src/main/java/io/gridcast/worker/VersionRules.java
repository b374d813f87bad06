package io.gridcast.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridcast.base.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The rules by which replicas apply entries while an application version is active. They are stored
 * in the version's jar, so they change at its activation: at one entry of the log, and only once
 * every running replica has them.
 *
 * @param revision {@link #FIRST_REVISION} for a version that release 0.4.0 built
 * @param codeVersion the digest of the jar without these rules, which no revision changes; with an
 *     extension, the digest of the extension alone
 */
public record VersionRules(int revision, Digest codeVersion) {
  public static final int FIRST_REVISION = 1;
  public static final int LATEST_REVISION = 2;
  public static final String ENTRY = "META-INF/gridcast/rules";

  private static final int MAX_BYTES = 128;
  private static final Pattern FORMAT =
      Pattern.compile("revision=(\\d{1,9})\ncode=([0-9a-f]{64})\n");

  /** Reads the jar of {@code version} in an image. */
  public static VersionRules readRules(Path jar, Digest version) throws IOException {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      ZipEntry entry = file.getEntry(ENTRY);
      if (entry == null) {
        return new VersionRules(FIRST_REVISION, version);
      }
      try (InputStream input = file.getInputStream(entry)) {
        Matcher matcher = FORMAT.matcher(new String(input.readNBytes(MAX_BYTES), US_ASCII));
        if (!matcher.matches()) {
          throw new IOException("jar=" + jar + " has a malformed entry=" + ENTRY);
        }
        return new VersionRules(
            Integer.parseInt(matcher.group(1)), Digest.parseHex(matcher.group(2)));
      }
    }
  }

  /** Returns whether entries apply by the rules that follow those of release 0.4.0. */
  public boolean isRevised() {
    return revision > FIRST_REVISION;
  }

  public byte[] encode() {
    return ("revision=" + revision + "\ncode=" + codeVersion + "\n").getBytes(US_ASCII);
  }
}
