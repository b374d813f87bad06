package io.gridcast.simulator.runtime;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Cheap signatures: a digest of a secret and the message. Only the registry and the key's signer
 * know the secret, so a signature cannot be forged without the signer.
 */
public final class FakeKeyRegistry implements Verifier {
  private final SeededRandom random;
  private final Map<VerificationKey, Signer> signers = new HashMap<>();

  private record FakeSigner(VerificationKey key, long secret) implements Signer {
    @Override
    public VerificationKey getKey() {
      return key;
    }

    @Override
    public byte[] sign(byte[] message) {
      byte[] input =
          new Encoder(Long.BYTES + message.length).putLong(secret).putFixedBytes(message).toBytes();
      return Arrays.copyOf(Digest.compute(input).encode(), SIGNATURE_BYTES);
    }
  }

  public FakeKeyRegistry(SeededRandom random) {
    this.random = random;
  }

  public Signer createSigner() {
    VerificationKey key = VerificationKey.readFrom(new Decoder(random.nextBytes(Digest.BYTES)));
    Signer signer = new FakeSigner(key, random.nextLong());
    signers.put(key, signer);
    return signer;
  }

  @Override
  public boolean verify(VerificationKey key, byte[] message, byte[] signature) {
    Signer signer = signers.get(key);
    return signer != null && Arrays.equals(signer.sign(message), signature);
  }
}
