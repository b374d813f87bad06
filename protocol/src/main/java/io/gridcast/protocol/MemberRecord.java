package io.gridcast.protocol;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Something that each member computes by itself, and that enters the log once a quorum has voted
 * for the same bytes. Nobody proposes it, so at least 2 correct members have built a committed one.
 */
public record MemberRecord(RecordHeader header, List<byte[]> chunks) {
  public static MemberRecord create(int group, RecordHeader.Kind kind, long subject, byte[] body) {
    int chunkBytes = RecordHeader.CHUNK_BYTES;
    if (body.length / chunkBytes > RecordHeader.MAX_CHUNKS) {
      throw new IllegalArgumentException(
          "bodyLength=" + body.length + " exceeds maxChunks=" + RecordHeader.MAX_CHUNKS);
    }
    List<byte[]> chunks = new ArrayList<>();
    List<Digest> digests = new ArrayList<>();
    int offset = 0;
    for (; body.length - offset >= chunkBytes; offset += chunkBytes) {
      byte[] chunk = Arrays.copyOfRange(body, offset, offset + chunkBytes);
      chunks.add(chunk);
      digests.add(Digest.compute(chunk));
    }
    byte[] tail = offset == 0 ? body : Arrays.copyOfRange(body, offset, body.length);
    return new MemberRecord(new RecordHeader(group, kind, subject, digests, tail), chunks);
  }

  public int getBodyLength() {
    int length = header.tail().length;
    for (int index = 0; index < chunks.size(); index++) {
      length += chunks.get(index).length;
    }
    return length;
  }

  public byte[] getBody() {
    if (chunks.isEmpty()) {
      return header.tail();
    }
    Encoder body = new Encoder(getBodyLength());
    chunks.forEach(body::putFixedBytes);
    return body.putFixedBytes(header.tail()).toBytes();
  }
}
