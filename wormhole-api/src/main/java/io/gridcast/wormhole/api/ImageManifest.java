package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a replica image can apply.
 *
 * @param stateVersion the version of Gridcast's own replicated state
 * @param applications the application versions in the image, each the digest of its jar. The first
 *     is the one to activate. The others replay entries from before that activation.
 */
public record ImageManifest(int stateVersion, List<Digest> applications) implements Encodable {
  public static final String FILE_NAME = "image.properties";
  public static final int MAX_APPLICATIONS = 16;
  private static final Pattern FORMAT =
      Pattern.compile(
          "version=1\nstate_version=(\\d{1,9})\napplications=((?: [0-9a-f]{64}){1,"
              + MAX_APPLICATIONS
              + "})\n");

  public ImageManifest {
    applications = List.copyOf(applications);
  }

  public static Path getApplicationJar(Path imageDirectory, Digest version) {
    return imageDirectory.resolve("applications").resolve(version + ".jar");
  }

  public static ImageManifest read(Path imageDirectory) throws IOException {
    Path file = imageDirectory.resolve(FILE_NAME);
    if (Files.isDirectory(imageDirectory) && !Files.exists(file)) {
      throw new IOException(
          "image=" + imageDirectory + " is of an earlier release; run `gridcast upgrade`");
    }
    Matcher matcher = FORMAT.matcher(Files.readString(file));
    if (!matcher.matches()) {
      throw new IOException(file + " is not an image manifest of version=1");
    }
    return new ImageManifest(
        Integer.parseInt(matcher.group(1)),
        Arrays.stream(matcher.group(2).strip().split(" ")).map(Digest::parseHex).toList());
  }

  public static ImageManifest readFrom(Decoder decoder) {
    return new ImageManifest(decoder.getInt(), decoder.getList(MAX_APPLICATIONS, Digest::readFrom));
  }

  public Digest getTargetApplication() {
    return applications.get(0);
  }

  public void write(Path imageDirectory) throws IOException {
    StringBuilder text =
        new StringBuilder("version=1\nstate_version=" + stateVersion + "\napplications=");
    applications.forEach(version -> text.append(' ').append(version));
    Files.writeString(imageDirectory.resolve(FILE_NAME), text.append('\n'));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(stateVersion).putList(applications);
  }
}
