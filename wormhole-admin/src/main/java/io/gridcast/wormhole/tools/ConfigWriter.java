package io.gridcast.wormhole.tools;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the files that a wormhole reads at its start. */
public final class ConfigWriter {
  private ConfigWriter() {}

  public static void writeConfig(WormholeConfig config, Path path) throws IOException {
    CoreSettings core = config.core();
    Encoder out = new Encoder(1024).putByte(WormholeConfig.VERSION);
    out.putInt(core.host()).putInt(core.shards().size());
    core.shards().forEach(out::putInt);
    Stream.of(
            core.rebuildInterval(),
            core.rebuildDeadline(),
            core.electionTimeout(),
            core.hostTimeout(),
            core.coldStartTimeout(),
            core.maxClockSkew())
        .forEach(duration -> out.putLong(duration.toMillis()));
    out.putInt(core.maxTransfersPerHost()).putLong(core.controlBytesPerSecond());
    out.putInt(core.segmentBytes()).put(config.cellId()).putInt(config.controlAddresses().size());
    config.controlAddresses().forEach(address -> writeAddress(out, address));
    Stream.of(
            config.keyFile(),
            config.dataDirectory(),
            config.watermarkDirectory(),
            config.sockets().runDirectory())
        .forEach(directory -> writePath(out, directory));
    InetSocketAddress link = config.sockets().linkAddress();
    out.putBoolean(link != null);
    if (link != null) {
      writeAddress(out, link);
    }
    writePath(out, config.logDirectory());
    out.put(config.image()).putLong(config.maxTransferBytesPerSecond());
    writePrivateFile(path, out.toBytes());
  }

  private static void writeAddress(Encoder out, InetSocketAddress address) {
    out.putBytes(address.getAddress().getAddress()).putInt(address.getPort());
  }

  private static void writePath(Encoder out, Path path) {
    out.putBytes(path.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Writes fresh keys for the hosts of a new cell, and returns their public keys. */
  public static List<VerificationKey> generateKeyFiles(List<Path> keyFiles) throws IOException {
    byte[] controlKey = generateControlKey();
    List<VerificationKey> publicKeys = new ArrayList<>();
    for (Path keyFile : keyFiles) {
      WormholeKeys keys = generateKeys(controlKey, 0);
      writePrivateFile(keyFile, formatKeys(keys).getBytes(StandardCharsets.UTF_8));
      publicKeys.add(keys.publicKey());
    }
    return publicKeys;
  }

  public static byte[] generateControlKey() {
    byte[] controlKey = new byte[Digest.BYTES];
    new SecureRandom().nextBytes(controlKey);
    return controlKey;
  }

  /** Returns {@code controlKey} with a new signing key. */
  public static WormholeKeys generateKeys(byte[] controlKey, long controlKeyVersion) {
    KeyPair pair = generateKeyPair();
    byte[] x509 = pair.getPublic().getEncoded(); // Ends with the raw key (RFC 8410).
    String publicKey = HexFormat.of().formatHex(x509, x509.length - Digest.BYTES, x509.length);
    return new WormholeKeys(
        List.of(controlKey),
        controlKeyVersion,
        pair.getPrivate(),
        VerificationKey.parseHex(publicKey));
  }

  /** Returns the content of a key file. */
  public static String formatKeys(WormholeKeys keys) throws IOException {
    HexFormat hex = HexFormat.of();
    Map<String, Object> values = new HashMap<>();
    values.put("control_secret", hex.formatHex(keys.controlKeys().get(0)));
    values.put("control_version", keys.controlKeyVersion());
    if (keys.controlKeys().size() > 1) {
      values.put("previous_control_secret", hex.formatHex(keys.controlKeys().get(1)));
    }
    if (keys.controlKeys().size() > 2) {
      values.put("oldest_control_secret", hex.formatHex(keys.controlKeys().get(2)));
    }
    values.put("signing_secret", hex.formatHex(keys.privateKey().getEncoded()));
    values.put("public_key", keys.publicKey());
    return formatProperties(values);
  }

  private static KeyPair generateKeyPair() {
    try {
      return KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides Ed25519", e);
    }
  }

  private static String formatProperties(Map<String, Object> values) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("version", WormholeKeys.VERSION);
    values.forEach((key, value) -> properties.setProperty(key, value.toString()));
    StringWriter text = new StringWriter();
    properties.store(text, null);
    return text.toString()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .sorted()
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static void writePrivateFile(Path path, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(Files.createDirectories(directory), "wormhole", ".tmp");
    Files.write(temporary, content);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
