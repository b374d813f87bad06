package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A wormhole's signature over a shard's view, made after a quorum round that began after {@code
 * nonceRoot} arrived. It is a lease for each client whose nonce is under that root.
 *
 * @param logIndex the shard's last committed entry when the round ended
 * @param timestampMicros the cell's agreed time of the round
 * @param epochMicros when the cell last started after an outage of unknown length, or the shard
 *     lost data; whatever was given an expiry before then has expired
 * @param forks the shard's most recent forks, oldest first
 */
public record ViewCertificate(
    HistoryId historyId,
    int shard,
    View view,
    long logIndex,
    long timestampMicros,
    long epochMicros,
    List<Fork> forks,
    Digest nonceRoot,
    int signerHost,
    byte[] signature)
    implements Encodable {
  private static final byte[] CONTEXT = "gridcast view 3".getBytes(StandardCharsets.US_ASCII);

  /** Returns the bytes that {@code signature} covers. */
  public byte[] getSignedBytes() {
    return writeFields(new Encoder(384).putFixedBytes(CONTEXT)).toBytes();
  }

  public ViewCertificate signWith(Signer signer) {
    return new ViewCertificate(
        historyId,
        shard,
        view,
        logIndex,
        timestampMicros,
        epochMicros,
        forks,
        nonceRoot,
        signerHost,
        signer.sign(getSignedBytes()));
  }

  /** Omits or restores the forks of a certificate whose recipient already has them. */
  public ViewCertificate withForks(List<Fork> value) {
    return new ViewCertificate(
        historyId,
        shard,
        view,
        logIndex,
        timestampMicros,
        epochMicros,
        value,
        nonceRoot,
        signerHost,
        signature);
  }

  public static ViewCertificate readFrom(Decoder decoder) {
    return new ViewCertificate(
        HistoryId.readFrom(decoder),
        decoder.getInt(),
        View.readFrom(decoder),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getList(Fork.MAX_COUNT, Fork::readFrom),
        Digest.readFrom(decoder),
        Thresholds.readSlot(decoder),
        decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    writeFields(encoder).putFixedBytes(signature);
  }

  private Encoder writeFields(Encoder encoder) {
    return encoder
        .put(historyId)
        .putInt(shard)
        .put(view)
        .putLong(logIndex)
        .putLong(timestampMicros)
        .putLong(epochMicros)
        .putList(forks)
        .put(nonceRoot)
        .putByte(signerHost);
  }
}
