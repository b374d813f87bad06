package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Verifier;
import java.util.ArrayList;
import java.util.List;

/**
 * Roster entries under an administrator's signature. It is a request without a session, an expiry
 * or a history, so any replica can have it ordered again, as after a new format.
 */
public final class RosterUpdate implements Encodable {
  /** What the signature covers instead of a history. */
  public static final HistoryId ANY_HISTORY = new HistoryId(-1);

  private final SignedRequest signed;
  private final List<RosterEntry> entries;

  private RosterUpdate(SignedRequest signed, List<RosterEntry> entries) {
    this.signed = signed;
    this.entries = List.copyOf(entries);
  }

  /** Signs {@code entries} in their order, in as few updates as possible. */
  public static List<RosterUpdate> signEntries(
      List<RosterEntry> entries, Credential credential, Signer signer) {
    List<RosterUpdate> updates = new ArrayList<>();
    for (int index = 0; index < entries.size(); index += Limits.MAX_OPERATIONS_PER_REQUEST) {
      List<RosterEntry> chunk =
          entries.subList(
              index, Math.min(entries.size(), index + Limits.MAX_OPERATIONS_PER_REQUEST));
      List<Operation> operations = chunk.stream().map(RosterEntry::toOperation).toList();
      Request request = new Request(credential, 0, 0, Long.MAX_VALUE, 0, false, operations);
      updates.add(new RosterUpdate(SignedRequest.sign(request, ANY_HISTORY, signer), chunk));
    }
    return updates;
  }

  /** Returns whether {@code request} claims to be an update. A session's sequence starts at 1. */
  public static boolean isSessionless(Request request) {
    return request.sequence() == 0 && request.credential().canAdminister();
  }

  /** Returns the entries of a well-formed update, and none for any other request. */
  public static List<RosterEntry> decodeEntries(Request request) {
    if (!isSessionless(request)) {
      return List.of();
    }
    try {
      return request.operations().stream()
          .map(
              operation ->
                  Decoder.decode(
                      operation.payload(),
                      decoder -> RosterEntry.readFrom(decoder, operation.kind())))
          .toList();
    } catch (MalformedDataException e) {
      return List.of();
    }
  }

  /** Reads an update without checking its signature. */
  public static RosterUpdate readFrom(Decoder decoder) {
    SignedRequest signed = SignedRequest.readFrom(decoder);
    List<RosterEntry> entries = decodeEntries(signed.request());
    if (entries.isEmpty()) {
      throw new MalformedDataException("request=" + signed.digest() + " is no roster update");
    }
    return new RosterUpdate(signed, entries);
  }

  public SignedRequest getSignedRequest() {
    return signed;
  }

  public List<RosterEntry> getEntries() {
    return entries;
  }

  /** Returns whether an administrator has signed it, possibly under a retired authority key. */
  public boolean isAuthentic(GroupDescriptor descriptor, Verifier verifier) {
    Credential credential = signed.request().credential();
    return credential.group() == descriptor.group()
        && descriptor.rotatedKeys().hasIssued(credential, descriptor.authorityKey(), verifier)
        && signed.hasValidSignature(ANY_HISTORY, verifier);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(signed);
  }
}
