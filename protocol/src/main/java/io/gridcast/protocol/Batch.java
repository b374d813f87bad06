package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

/**
 * The unit of ordering: a member's proposal, or one request from its client's link. Members vote
 * for the digest of its encoding.
 *
 * <p>A direct batch is encoded as its request's body, so it needs no copy and no second digest. It
 * has no signature: each correct voter has the request from the client's own link.
 *
 * @param proposer a slot, or {@code NO_PROPOSER} for a direct batch
 * @param logIndex the last log entry that the proposer knew of
 */
public record Batch(int proposer, long logIndex, List<SignedRequest> requests)
    implements Encodable {
  public static final int NO_PROPOSER = -1;

  /** The encoded size of a proposal without its requests. */
  public static final int HEADER_BYTES = 14;

  /** A request's body starts with its group, which is not negative, so never with this byte. */
  private static final int PROPOSAL_VERSION = 0x82;

  public static Batch createDirect(SignedRequest request) {
    return new Batch(NO_PROPOSER, 0, List.of(request));
  }

  /** Decodes {@code bytes}, whose digest is {@code digest}. */
  public static Batch decode(byte[] bytes, Digest digest) {
    if (bytes.length > 0 && bytes[0] < 0) {
      return Decoder.decode(bytes, Batch::readProposal);
    }
    Request request = Decoder.decode(bytes, Request::readFrom);
    return createDirect(
        new SignedRequest(request, bytes, digest, new byte[Signer.SIGNATURE_BYTES]));
  }

  public static Batch readProposal(Decoder decoder) {
    decoder.expectVersion("proposal", PROPOSAL_VERSION);
    return new Batch(
        Thresholds.readSlot(decoder),
        decoder.getCounter(),
        decoder.getList(Limits.MAX_REQUESTS_PER_BATCH, SignedRequest::readFrom));
  }

  public boolean isDirect() {
    return proposer == NO_PROPOSER;
  }

  @Override
  public void writeTo(Encoder encoder) {
    if (isDirect()) {
      encoder.putFixedBytes(requests.get(0).body());
    } else {
      encoder.putByte(PROPOSAL_VERSION).putByte(proposer).putLong(logIndex).putList(requests);
    }
  }
}
