package io.gridcast.wormhole.tools;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetSocketAddress;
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

/** Writes the files that a wormhole reads at its start. */
public final class ConfigWriter {
  private ConfigWriter() {}

  public static void writeConfig(WormholeConfig config, Path path) throws IOException {
    CoreSettings core = config.core();
    Map<String, Object> values = new HashMap<>();
    values.put("cell_id", config.cellId());
    values.put("host", core.host());
    values.put(
        "shards", core.shards().stream().map(String::valueOf).collect(Collectors.joining(",")));
    values.put("rebuild_interval_ms", core.rebuildInterval().toMillis());
    values.put("rebuild_deadline_ms", core.rebuildDeadline().toMillis());
    values.put("election_timeout_ms", core.electionTimeout().toMillis());
    values.put("host_timeout_ms", core.hostTimeout().toMillis());
    values.put("cold_start_timeout_ms", core.coldStartTimeout().toMillis());
    values.put("max_clock_skew_ms", core.maxClockSkew().toMillis());
    values.put("max_transfers_per_host", core.maxTransfersPerHost());
    values.put("control_bytes_per_s", core.controlBytesPerSecond());
    values.put("segment_bytes", core.segmentBytes());
    values.put("key_file", config.keyFile());
    values.put("data_directory", config.dataDirectory());
    values.put("watermark_directory", config.watermarkDirectory());
    values.put("run_directory", config.sockets().runDirectory());
    InetSocketAddress link = config.sockets().linkAddress();
    if (link != null) {
      values.put("link_address", link.getHostString() + ":" + link.getPort());
    }
    values.put("log_directory", config.logDirectory());
    values.put("max_transfer_bytes_per_s", config.maxTransferBytesPerSecond());
    ImageManifest manifest = config.image().manifest();
    values.put("image_digest", config.image().digest());
    values.put("image_state_version", manifest.stateVersion());
    for (int host = 0; host < config.controlAddresses().size(); host++) {
      InetSocketAddress address = config.controlAddresses().get(host);
      values.put("control_address." + host, address.getHostString() + ":" + address.getPort());
    }
    for (int index = 0; index < manifest.applications().size(); index++) {
      values.put("image_application." + index, manifest.applications().get(index));
    }
    writePrivateFile(path, formatProperties(values));
  }

  /** Writes fresh keys for the hosts of a new cell, and returns their public keys. */
  public static List<VerificationKey> generateKeyFiles(List<Path> keyFiles) throws IOException {
    byte[] controlKey = generateControlKey();
    List<VerificationKey> publicKeys = new ArrayList<>();
    for (Path keyFile : keyFiles) {
      WormholeKeys keys = generateKeys(controlKey, 0);
      writePrivateFile(keyFile, formatKeys(keys));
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
    properties.setProperty("version", WormholeConfig.VERSION);
    values.forEach((key, value) -> properties.setProperty(key, value.toString()));
    StringWriter text = new StringWriter();
    properties.store(text, null);
    return text.toString()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .sorted()
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static void writePrivateFile(Path path, String text) throws IOException {
    Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(Files.createDirectories(directory), "wormhole", ".tmp");
    Files.writeString(temporary, text);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
