package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The key of a hostile incarnation, which the attacker keeps after the rebuild has ended the
 * process.
 *
 * @param privateKey as formatted by {@link Identity#formatPrivateKey}
 */
public record StolenKeys(int slot, long incarnation, String privateKey) implements Encodable {
  private static final String FILE = "attack-keys";
  private static final int VERSION = 1;
  private static final int MAX_KEY_BYTES = 1024;

  public static Optional<StolenKeys> read(Path replicaDirectory) throws IOException {
    return OrderChannel.readFile(replicaDirectory.resolve(FILE), StolenKeys::readFrom);
  }

  void write(Path replicaDirectory) throws IOException {
    OrderChannel.writeFile(replicaDirectory.resolve(FILE), this);
  }

  private static StolenKeys readFrom(Decoder decoder) {
    decoder.expectVersion("stolen keys", VERSION);
    return new StolenKeys(
        Thresholds.readSlot(decoder),
        decoder.getLong(),
        new String(decoder.getBytes(MAX_KEY_BYTES), StandardCharsets.UTF_8));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putByte(VERSION)
        .putByte(slot)
        .putLong(incarnation)
        .putBytes(privateKey.getBytes(StandardCharsets.UTF_8));
  }
}
