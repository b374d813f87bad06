package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.SignedRequest;
import java.util.List;

/** A batch with its encoding and the digest of that encoding. */
public record EncodedBatch(Batch batch, byte[] bytes, Digest digest) {
  static EncodedBatch createDirect(SignedRequest signed) {
    return new EncodedBatch(Batch.createDirect(signed), signed.body(), signed.digest());
  }

  public static EncodedBatch createProposal(
      int proposer, long logIndex, List<SignedRequest> requests) {
    int encodedSize = Batch.HEADER_BYTES;
    for (SignedRequest signed : requests) {
      encodedSize += signed.getEncodedSize();
    }
    Batch batch = new Batch(proposer, logIndex, requests);
    byte[] bytes = new Encoder(encodedSize).put(batch).toBytes();
    return new EncodedBatch(batch, bytes, Digest.compute(bytes));
  }
}
