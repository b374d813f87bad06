package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Verifier;
import java.nio.charset.StandardCharsets;

/**
 * A request with its client's signature. The signature also covers the cell's history, since
 * another history lacks the sessions that would recognize a replay.
 *
 * @param body the encoding of {@code request}
 * @param digest the digest of {@code body}, which the signature covers
 */
public record SignedRequest(Request request, byte[] body, Digest digest, byte[] signature)
    implements Encodable {
  private static final byte[] CONTEXT = "gridcast request 2".getBytes(StandardCharsets.US_ASCII);

  public static SignedRequest sign(Request request, HistoryId historyId, Signer signer) {
    byte[] body = request.encode();
    Digest digest = Digest.compute(body);
    return new SignedRequest(request, body, digest, signer.sign(getSignedBytes(historyId, digest)));
  }

  static SignedRequest attachSignature(Request request, byte[] signature) {
    byte[] body = request.encode();
    return new SignedRequest(request, body, Digest.compute(body), signature);
  }

  /**
   * Returns the prefix of the digest by which a reply names the request. A reply goes only to links
   * with the request's credential, so only the client's own key could arrange a collision.
   */
  public long getId() {
    return digest.word0();
  }

  /** Checks the signature against the credential's key, but not the credential itself. */
  public boolean hasValidSignature(HistoryId historyId, Verifier verifier) {
    return verifier.verify(
        request.credential().key(), getSignedBytes(historyId, digest), signature);
  }

  public int getEncodedSize() {
    return Integer.BYTES + body.length + Signer.SIGNATURE_BYTES;
  }

  public static SignedRequest readFrom(Decoder decoder) {
    byte[] body = decoder.getBytes(Limits.MAX_REQUEST_BYTES);
    return new SignedRequest(
        Decoder.decode(body, Request::readFrom),
        body,
        Digest.compute(body),
        decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putBytes(body).putFixedBytes(signature);
  }

  private static byte[] getSignedBytes(HistoryId historyId, Digest digest) {
    return new Encoder(CONTEXT.length + Long.BYTES + Digest.BYTES)
        .putFixedBytes(CONTEXT)
        .put(historyId)
        .put(digest)
        .toBytes();
  }
}
