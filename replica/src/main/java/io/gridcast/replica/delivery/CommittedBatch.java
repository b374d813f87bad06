package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.SignedRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decoded content of a committed digest: requests, or the header of a record. */
record CommittedBatch(@Nullable Batch batch, @Nullable RecordHeader header, int byteCount) {
  /** Correct members decoded it before they voted. Validating it again could split the shard. */
  static CommittedBatch decode(byte[] bytes, Digest digest) {
    return RecordHeader.isRecord(bytes)
        ? new CommittedBatch(null, Decoder.decode(bytes, RecordHeader::readFrom), bytes.length)
        : new CommittedBatch(Batch.decode(bytes, digest), null, bytes.length);
  }

  static int getGroup(SignedRequest signed) {
    return signed.request().credential().group();
  }

  /** Returns the size with a record's chunks. */
  int getTotalBytes() {
    return byteCount
        + (header == null ? 0 : header.chunkDigests().size() * RecordHeader.CHUNK_BYTES);
  }

  /** Returns the requests of {@code group}, in order. */
  List<SignedRequest> selectRequests(int group) {
    List<SignedRequest> requests = batch == null ? List.of() : batch.requests();
    return requests.size() == 1 && getGroup(requests.get(0)) == group
        ? requests
        : requests.stream().filter(signed -> getGroup(signed) == group).toList();
  }
}
