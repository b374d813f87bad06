package io.gridcast.wormhole.tools;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.stream.Stream;

/** The digest that pins a replica image. */
public final class ImageDigest {
  private static final int BUFFER_BYTES = 128 << 10;

  private ImageDigest() {}

  /**
   * Hashes the relative path and the content of every file under {@code directory}. That directory
   * may be a symbolic link; a link inside it is refused, because its target is not pinned.
   */
  public static Digest compute(Path directory) throws IOException {
    Path root = directory.toRealPath();
    Encoder manifest = new Encoder(1024);
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted().toList()) {
        if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
          manifest.putBytes(root.relativize(path).toString().getBytes(StandardCharsets.UTF_8));
          manifest.putFixedBytes(hashFile(path));
        } else if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
          throw new IOException("image path=" + path + " is not a regular file or directory");
        }
      }
    }
    return Digest.compute(manifest.toBytes());
  }

  private static byte[] hashFile(Path path) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream input = Files.newInputStream(path)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        hasher.update(buffer, 0, count);
      }
    }
    return hasher.digest();
  }
}
