package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The deployment authority's statement that {@code key} acts as {@code client} in {@code group}.
 * Each request carries one, so a vote needs no replicated state and a new client needs no change on
 * any host.
 *
 * @param generation a revocation refuses all of the client's generations below a number
 */
public record Credential(
    int group, ClientId client, long generation, VerificationKey key, byte[] signature)
    implements Encodable {
  private static final byte[] CONTEXT = "gridcast credential 1".getBytes(StandardCharsets.US_ASCII);

  public static Credential issue(
      Signer authority, int group, ClientId client, long generation, VerificationKey key) {
    byte[] signedBytes =
        new Credential(group, client, generation, key, new byte[0]).getSignedBytes();
    return new Credential(group, client, generation, key, authority.sign(signedBytes));
  }

  public boolean isIssuedBy(VerificationKey authorityKey, Verifier verifier) {
    return verifier.verify(authorityKey, getSignedBytes(), signature);
  }

  public static Credential readFrom(Decoder decoder) {
    return new Credential(
        decoder.getInt(),
        ClientIds.read(decoder),
        decoder.getCounter(),
        VerificationKey.readFrom(decoder),
        decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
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
    return ClientIds.write(encoder.putInt(group), client).putLong(generation).put(key);
  }
}
