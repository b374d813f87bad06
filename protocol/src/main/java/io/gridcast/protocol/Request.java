package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.List;

/**
 * The content of a request.
 *
 * @param session chosen by the client; a new one must exceed the floor of the credential's
 *     generation
 * @param sequence the request's number in its session, from 1
 * @param expiryMicros a request committed after this agreed time is answered as expired
 * @param epochMicros the epoch of the agreed time in which the expiry was computed
 * @param urgent whether proposers take it before others; it is honoured for consoles only
 * @param inFlightCount its client has the replies of all but this many of the session's requests up
 *     to this one, or 0 if the client does not say
 */
public record Request(
    Credential credential,
    long session,
    long sequence,
    long expiryMicros,
    long epochMicros,
    boolean urgent,
    int inFlightCount,
    List<Operation> operations)
    implements Encodable {
  /** An upper bound on the encoded size of a signed request without its operations. */
  public static final int OVERHEAD_BYTES = 256;

  /** The fields before the operations. An encoder of the exact size makes no copy. */
  private static final int HEADER_BYTES = 146;

  public Request(
      Credential credential,
      long session,
      long sequence,
      long expiryMicros,
      long epochMicros,
      boolean urgent,
      List<Operation> operations) {
    this(credential, session, sequence, expiryMicros, epochMicros, urgent, 0, operations);
  }

  public ClientId getClient() {
    return credential.client();
  }

  public static Request readFrom(Decoder decoder) {
    Credential credential = Credential.readFrom(decoder);
    long session = decoder.getCounter();
    long sequence = decoder.getCounter();
    long expiryMicros = decoder.getLong();
    long epochMicros = decoder.getCounter();
    int flags = Decoder.checkRange("flags", decoder.getByte(), 2 * Limits.SESSION_WINDOW + 1);
    return new Request(
        credential,
        session,
        sequence,
        expiryMicros,
        epochMicros,
        (flags & 1) != 0,
        flags >> 1,
        readOperations(decoder));
  }

  static List<Operation> readOperations(Decoder decoder) {
    List<Operation> operations =
        Varint.readList(decoder, Limits.MAX_OPERATIONS_PER_REQUEST, Operation::readFrom);
    int queryCount = 0;
    for (Operation operation : operations) {
      queryCount += operation.kind() == Operation.Kind.QUERY ? 1 : 0;
    }
    if (queryCount > Limits.MAX_QUERIES_PER_REQUEST) {
      throw new MalformedDataException(
          "queryCount=" + queryCount + " exceeds " + Limits.MAX_QUERIES_PER_REQUEST);
    }
    return operations;
  }

  @Override
  public byte[] encode() {
    int count = operations.size();
    int byteCount = HEADER_BYTES + Varint.getEncodedSize(count);
    for (int index = 0; index < count; index++) {
      int length = operations.get(index).payload().length;
      byteCount += 1 + Varint.getEncodedSize(length) + length;
    }
    return new Encoder(byteCount).put(this).toBytes();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .put(credential)
        .putLong(session)
        .putLong(sequence)
        .putLong(expiryMicros)
        .putLong(epochMicros)
        .putByte(inFlightCount << 1 | (urgent ? 1 : 0));

    Varint.writeList(encoder, operations);
  }
}
