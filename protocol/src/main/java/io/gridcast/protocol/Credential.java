package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * The deployment authority's statement that {@code key} acts as {@code client} in {@code group}.
 * Each request carries one, so a vote needs no replicated state and a new client needs no change on
 * any host.
 *
 * @param generation a revocation refuses all of the client's generations below a number
 * @param isReadOnly whether the replicas refuse all that changes state; not for a substation
 * @param authorityNumber which of the authority's keys has signed it; see {@link CellKeys}
 */
public record Credential(
    int group,
    ClientId client,
    long generation,
    VerificationKey key,
    byte[] signature,
    boolean isReadOnly,
    int authorityNumber)
    implements Encodable {
  /** The number has 5 bits of the role's byte. */
  public static final int MAX_AUTHORITY_NUMBER = 31;

  private static final int ROLE_BITS = 2;
  private static final byte[] CONTEXT = "gridcast credential 1".getBytes(StandardCharsets.US_ASCII);

  /** Set in the byte of the role, so that the signature covers it. */
  private static final int READ_ONLY_FLAG = 0x80;

  private static final Role[] ROLES = Role.values();

  public Credential {
    Objects.checkIndex(authorityNumber, MAX_AUTHORITY_NUMBER + 1);
    if (isReadOnly && client.role() == Role.SUBSTATION) {
      throw new IllegalArgumentException(
          "client=" + client + " is a substation, so it cannot be read-only");
    }
  }

  /** Creates a credential that is not read-only. */
  public Credential(
      int group, ClientId client, long generation, VerificationKey key, byte[] signature) {
    this(group, client, generation, key, signature, false, 0);
  }

  public static Credential issue(
      Signer authority, int group, ClientId client, long generation, VerificationKey key) {
    return issue(authority, group, client, generation, key, false);
  }

  public static Credential issue(
      Signer authority,
      int group,
      ClientId client,
      long generation,
      VerificationKey key,
      boolean isReadOnly) {
    return new Credential(group, client, generation, key, new byte[0], isReadOnly, 0)
        .signWith(authority);
  }

  public Credential signWith(Signer authority) {
    return new Credential(
        group,
        client,
        generation,
        key,
        authority.sign(getSignedBytes()),
        isReadOnly,
        authorityNumber);
  }

  /** Returns whether it may change rosters and placements, and load state. */
  public boolean canAdminister() {
    return client.role() == Role.ADMINISTRATOR && !isReadOnly;
  }

  /** A read-only client may acknowledge its own outbox, which is a part of reading it. */
  public boolean permitsOperation(Operation operation) {
    return !isReadOnly
        || switch (operation.kind()) {
          case QUERY, LOCATE_STREAM, READ_ROSTER, READ_CHECKSUMS, READ_SEQUENCES, ACKNOWLEDGE ->
              true;
          case LIST_ROSTER -> client.role() == Role.ADMINISTRATOR;
          case TRANSFER ->
              client.role() == Role.ADMINISTRATOR && TransferOrder.isReadOnly(operation.payload());
          case UPDATE, MULTICAST, REVOKE, PROVISION, UPDATE_ROSTER -> false;
        };
  }

  public boolean isIssuedBy(VerificationKey authorityKey, Verifier verifier) {
    return verifier.verify(authorityKey, getSignedBytes(), signature);
  }

  public static Credential readFrom(Decoder decoder) {
    int group = decoder.getInt();
    int roleByte = decoder.getByte();
    int roleCode = roleByte & ((1 << ROLE_BITS) - 1);
    boolean isReadOnly = (roleByte & READ_ONLY_FLAG) != 0;
    if (roleCode >= ROLES.length || (isReadOnly && ROLES[roleCode] == Role.SUBSTATION)) {
      throw new MalformedDataException("roleByte=" + roleByte + " is undefined");
    }
    return new Credential(
        group,
        new ClientId(ROLES[roleCode], decoder.getBoundedInt("clientIndex", Integer.MAX_VALUE)),
        decoder.getCounter(),
        VerificationKey.readFrom(decoder),
        decoder.getFixedBytes(Signer.SIGNATURE_BYTES),
        isReadOnly,
        (roleByte >> ROLE_BITS) & MAX_AUTHORITY_NUMBER);
  }

  @Override
  public void writeTo(Encoder encoder) {
    writeFields(encoder).putFixedBytes(signature);
  }

  @Override
  public boolean equals(Object other) {
    if (this == other) {
      return true; // A link's requests share its credential.
    }
    return other instanceof Credential that
        && group == that.group
        && client.equals(that.client)
        && generation == that.generation
        && isReadOnly == that.isReadOnly
        && authorityNumber == that.authorityNumber
        && key.equals(that.key)
        && Arrays.equals(signature, that.signature);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(key.bits().word0());
  }

  private byte[] getSignedBytes() {
    return writeFields(new Encoder(96).putFixedBytes(CONTEXT)).toBytes();
  }

  private Encoder writeFields(Encoder encoder) {
    encoder
        .putInt(group)
        .putByte(
            client.role().ordinal()
                | (authorityNumber << ROLE_BITS)
                | (isReadOnly ? READ_ONLY_FLAG : 0));
    return encoder.putInt(client.index()).putLong(generation).put(key);
  }
}
