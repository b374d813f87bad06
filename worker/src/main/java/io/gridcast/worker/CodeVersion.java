package io.gridcast.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridcast.base.Digest;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.worker.instrument.WrappedRowCalls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The digest by which a backup names an application's code, in every release: that of its
 * instrumented jar or, with an extension, of the extension alone. The version's jar stores it.
 */
public final class CodeVersion {
  private static final String ENTRY = "META-INF/gridcast/rules";
  private static final int MAX_BYTES = 128;

  /** Stored jars have both lines. Nothing depends on the first. */
  private static final Pattern FORMAT = Pattern.compile("revision=2\ncode=([0-9a-f]{64})\n");

  private CodeVersion() {}

  /** Reads the jar of {@code version} in an image. One without the entry is its own code. */
  public static Digest read(Path jar, Digest version) throws IOException {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      ZipEntry entry = file.getEntry(ENTRY);
      if (entry == null) {
        return version;
      }
      try (InputStream input = file.getInputStream(entry)) {
        Matcher matcher = FORMAT.matcher(new String(input.readNBytes(MAX_BYTES), US_ASCII));
        if (!matcher.matches()) {
          throw new IOException("jar=" + jar + " has a malformed entry=" + ENTRY);
        }
        return Digest.parseHex(matcher.group(1));
      }
    }
  }

  /** Completes the jar of a new version, with the changes that {@code codeVersion} omits. */
  public static void completeJar(Path jar, Digest codeVersion) throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(jar);
    WrappedRowCalls.replaceCalls(entries);
    entries.put(ENTRY, ("revision=2\ncode=" + codeVersion + "\n").getBytes(US_ASCII));
    Jars.writeEntries(entries, jar);
  }
}
