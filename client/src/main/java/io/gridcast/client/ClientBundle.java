package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.CellKeys;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/**
 * The file that a client is given. It holds the client's private key, so it is a secret.
 *
 * <p>The format is binary: a magic string, a version, the fields, and a digest of all of those.
 *
 * @param privateKey the text form of the client's identity
 * @param groupCount the number of groups with which the deployment began. Added groups have higher
 *     numbers.
 * @param hedgeDelayNanos the replicas' hedge delay, against which the client judges its proposer
 * @param groups the groups that the client may use
 */
public record ClientBundle(
    String privateKey, int groupCount, long hedgeDelayNanos, List<GroupAccess> groups) {
  private static final byte[] MAGIC =
      "gridcast client bundle\n".getBytes(StandardCharsets.US_ASCII);
  private static final int VERSION = 2;
  private static final int MAX_KEY_BYTES = 1024;
  private static final int MAX_FILE_BYTES = 64 << 20;

  public ClientBundle {
    groups = List.copyOf(groups);
    if (groups.isEmpty()) {
      throw new IllegalArgumentException("a client bundle needs at least one group");
    }
    if (groupCount < 1) {
      throw new IllegalArgumentException("groupCount=" + groupCount + " is not positive");
    }
  }

  /** Returns the identity that the credentials name. */
  public ClientId getClient() {
    return groups.get(0).credential().client();
  }

  /**
   * Returns the client's access to {@code group}.
   *
   * @throws IllegalArgumentException if the bundle has no credential for it
   */
  public GroupAccess getGroup(int group) {
    for (GroupAccess access : groups) {
      if (access.getGroup() == group) {
        return access;
      }
    }
    throw new IllegalArgumentException(getClient() + " has no credential for group=" + group);
  }

  /**
   * Returns the group that holds {@code substation}, whether or not this client may use it. For
   * another substation that was given its group, use {@link SubstationGroups}.
   */
  public int getSubstationGroup(int substation) {
    return getClient().equals(ClientId.ofSubstation(substation))
        ? groups.get(0).getGroup()
        : substation % groupCount;
  }

  /**
   * Reads a bundle.
   *
   * @throws IOException if the file is unreadable or no intact bundle; the message names the cause
   */
  public static ClientBundle read(Path file) throws IOException {
    long fileBytes = Files.size(file);
    if (fileBytes > MAX_FILE_BYTES) {
      throw new IOException(file + ": size=" + fileBytes + " exceeds " + MAX_FILE_BYTES);
    }
    try {
      return decodeFile(Files.readAllBytes(file));
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Replaces {@code file} atomically with this bundle, readable by its owner alone. */
  public void write(Path file) throws IOException {
    // Until its last cell is upgraded, an earlier release must read the administrator's directory.
    boolean hasInitialKeys =
        groups.stream()
            .allMatch(access -> access.descriptor().rotatedKeys().equals(CellKeys.INITIAL));
    Encoder encoder =
        new Encoder(1024)
            .putFixedBytes(MAGIC)
            .putByte(hasInitialKeys ? 1 : VERSION)
            .putBytes(privateKey.getBytes(StandardCharsets.UTF_8))
            .putInt(groupCount)
            .putLong(hedgeDelayNanos)
            .putInt(groups.size());
    groups.forEach(hasInitialKeys ? access -> access.writeInitialFields(encoder) : encoder::put);
    byte[] content = encoder.toBytes();
    byte[] fileBytes =
        new Encoder(content.length + Digest.BYTES)
            .putFixedBytes(content)
            .put(Digest.compute(content))
            .toBytes();
    // On POSIX file systems, createTempFile uses mode 0600.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "bundle", ".tmp");
    try {
      Files.write(temporaryFile, fileBytes, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "ClientBundle[client="
        + getClient()
        + ", groups="
        + groups.stream().map(GroupAccess::getGroup).toList()
        + "]";
  }

  private static ClientBundle decodeFile(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    if (bytes.length <= MAGIC.length + Digest.BYTES
        || !Arrays.equals(decoder.getFixedBytes(MAGIC.length), MAGIC)) {
      throw new MalformedDataException("not a client bundle, or it was copied in text mode");
    }
    // No upgrade reaches the bundles that clients hold, so version 1 stays readable.
    int version = bytes[MAGIC.length] == 1 ? 1 : VERSION;
    decoder.expectVersion("client bundle", version);
    byte[] fields = decoder.getFixedBytes(decoder.getRemaining() - Digest.BYTES);
    if (!Digest.readFrom(decoder).equals(Digest.compute(bytes, 0, bytes.length - Digest.BYTES))) {
      throw new MalformedDataException("the client bundle is damaged: its digest does not match");
    }
    return Decoder.decode(fields, input -> readFields(input, version));
  }

  private static ClientBundle readFields(Decoder decoder, int version) {
    return new ClientBundle(
        new String(decoder.getBytes(MAX_KEY_BYTES), StandardCharsets.UTF_8),
        decoder.getInt(),
        decoder.getCounter(),
        decoder.getList(Integer.MAX_VALUE, input -> GroupAccess.readFrom(input, version)));
  }
}
