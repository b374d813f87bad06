package io.gridcast.http;

import io.gridcast.json.Values;
import io.gridcast.wormhole.api.DataFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The secret that every request must carry. */
public final class BearerToken {
  private static final int RANDOM_BYTES = 32;
  private static final int MAX_FILE_BYTES = 1024;
  private static final String SCHEME = "Bearer ";

  private final byte[] token;

  private BearerToken(String token) {
    this.token = token.getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Reads {@code file}. If that is missing, it creates it with a random token, for its owner alone.
   */
  public static BearerToken readOrCreate(Path file) throws IOException {
    if (!Files.exists(file)) {
      createFile(file);
    }
    String text =
        Files.isRegularFile(file) && Files.size(file) <= MAX_FILE_BYTES
            ? Values.cleanText(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
            : "";
    if (!text.matches("\\p{Graph}+")) {
      throw new IOException(
          "token file "
              + file
              + " must hold one word of at most "
              + MAX_FILE_BYTES
              + " ASCII characters; delete it to get a random token");
    }
    return new BearerToken(text);
  }

  /** Compares in a time that does not depend on the token. */
  boolean matchesHeader(@Nullable String authorization) {
    return authorization != null
        && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8),
            token);
  }

  private static void createFile(Path file) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isDirectory(directory)) {
      throw new IOException("token file " + file + ": its directory does not exist");
    }
    byte[] random = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    Path temporaryFile = Files.createTempFile(directory, "token", ".tmp"); // It has mode 0600.
    try {
      Files.writeString(
          temporaryFile,
          HexFormat.of().formatHex(random) + "\n",
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DataFile.syncDirectory(directory);
  }
}
