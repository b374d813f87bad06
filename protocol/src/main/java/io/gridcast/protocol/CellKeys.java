package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The public keys that have replaced those with which a cell was created. The initial keys go on
 * naming the deployment and the cell.
 *
 * @param version rises with each change
 * @param successions the authority's keys after the initial one, which has number 0
 * @param minAuthorityNumber the credentials of earlier authority keys are invalid
 * @param wormholeKeys in slot order, or none while all are the initial ones
 */
public record CellKeys(
    long version,
    List<Succession> successions,
    int minAuthorityNumber,
    List<VerificationKey> wormholeKeys)
    implements Encodable {
  public static final CellKeys INITIAL = new CellKeys(0, List.of(), 0, List.of());

  private static final byte[] CONTEXT = "gridcast succession 1".getBytes(StandardCharsets.US_ASCII);

  /**
   * An authority key under the signature of its predecessor.
   *
   * @param firstGeneration a client's key of a lower generation precedes this authority key
   */
  public record Succession(VerificationKey key, long firstGeneration, byte[] signature)
      implements Encodable {
    private static Succession readFrom(Decoder decoder) {
      return new Succession(
          VerificationKey.readFrom(decoder),
          decoder.getCounter(),
          decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
    }

    private static byte[] getSignedBytes(VerificationKey key, long firstGeneration) {
      return new Encoder(64).putFixedBytes(CONTEXT).put(key).putLong(firstGeneration).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.put(key).putLong(firstGeneration).putFixedBytes(signature);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Succession that && Arrays.equals(encode(), that.encode());
    }

    @Override
    public int hashCode() {
      return key.hashCode();
    }
  }

  public CellKeys {
    successions = List.copyOf(successions);
    wormholeKeys = List.copyOf(wormholeKeys);
  }

  /** Returns the number of the authority's present key. */
  public int getAuthorityNumber() {
    return successions.size();
  }

  public VerificationKey getAuthorityKey(int number, VerificationKey initialKey) {
    return number == 0 ? initialKey : successions.get(number - 1).key();
  }

  public List<VerificationKey> selectWormholeKeys(List<VerificationKey> initialKeys) {
    return wormholeKeys.isEmpty() ? initialKeys : wormholeKeys;
  }

  /** Returns whether each authority key is signed by the one before it. */
  public boolean descendsFrom(VerificationKey initialKey, Verifier verifier) {
    for (int number = 0; number < successions.size(); number++) {
      Succession next = successions.get(number);
      if (!verifier.verify(
          getAuthorityKey(number, initialKey),
          Succession.getSignedBytes(next.key, next.firstGeneration),
          next.signature)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code credential} names an authority key that is known and not retired. */
  public boolean acceptsIssuer(Credential credential) {
    return credential.authorityNumber() >= minAuthorityNumber
        && credential.authorityNumber() <= getAuthorityNumber();
  }

  /** Returns whether one of the authority's keys, possibly a retired one, has signed it. */
  public boolean hasIssued(Credential credential, VerificationKey initialKey, Verifier verifier) {
    return credential.authorityNumber() <= getAuthorityNumber()
        && credential.isIssuedBy(
            getAuthorityKey(credential.authorityNumber(), initialKey), verifier);
  }

  /** Returns whether these keys equal {@code earlier}, or result from it by rotations. */
  public boolean continuesFrom(CellKeys earlier) {
    return equals(earlier)
        || (version > earlier.version
            && minAuthorityNumber >= earlier.minAuthorityNumber
            && includesAuthorities(earlier));
  }

  /** Returns whether the authority's keys begin with those of {@code earlier}. */
  public boolean includesAuthorities(CellKeys earlier) {
    return successions.stream()
        .limit(earlier.successions.size())
        .toList()
        .equals(earlier.successions);
  }

  public CellKeys selectNewer(CellKeys other) {
    return other.continuesFrom(this) ? other : this;
  }

  /** Returns the keys of a cell that is added to this cell's deployment. */
  public CellKeys forNewCell() {
    return new CellKeys(version, successions, minAuthorityNumber, List.of());
  }

  public CellKeys replaceWormholeKeys(List<VerificationKey> keys) {
    return new CellKeys(version + 1, successions, minAuthorityNumber, keys);
  }

  /** Adds {@code key} as the successor of {@code authority}, whose credentials stay valid. */
  public CellKeys addAuthorityKey(Signer authority, VerificationKey key, long firstGeneration) {
    List<Succession> extended = new ArrayList<>(successions);
    extended.add(
        new Succession(
            key, firstGeneration, authority.sign(Succession.getSignedBytes(key, firstGeneration))));
    return new CellKeys(version + 1, extended, minAuthorityNumber, wormholeKeys);
  }

  /** Returns whether the credentials of an earlier authority key are still valid. */
  public boolean acceptsEarlierAuthority() {
    return minAuthorityNumber < getAuthorityNumber();
  }

  public CellKeys retireEarlierAuthorities() {
    return acceptsEarlierAuthority()
        ? new CellKeys(version + 1, successions, getAuthorityNumber(), wormholeKeys)
        : this;
  }

  public static CellKeys readFrom(Decoder decoder) {
    long version = Varint.readCounter(decoder);
    List<Succession> successions =
        Varint.readList(decoder, Credential.MAX_AUTHORITY_NUMBER, Succession::readFrom);
    int minAuthorityNumber = Varint.readInt(decoder, "minAuthorityNumber", successions.size());
    List<VerificationKey> wormholeKeys =
        Varint.readList(decoder, Thresholds.SLOT_COUNT, VerificationKey::readFrom);
    if (!wormholeKeys.isEmpty() && wormholeKeys.size() != Thresholds.SLOT_COUNT) {
      throw new MalformedDataException(
          "wormholeKeyCount=" + wormholeKeys.size() + " is neither 0 nor " + Thresholds.SLOT_COUNT);
    }
    return new CellKeys(version, successions, minAuthorityNumber, wormholeKeys);
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder, version);
    Varint.writeList(encoder, successions);
    Varint.write(encoder, minAuthorityNumber);
    Varint.writeList(encoder, wormholeKeys);
  }
}
