package io.gridcast.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final BigInteger GROUP_ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

  /** Test 1 of RFC 8032, section 7.1, which signs the empty message. */
  private static final String RFC_KEY_TEXT =
      "gridcast-private-key-1:9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
          + ":d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";

  private final Identity identity = Identity.parsePrivateKey(RFC_KEY_TEXT);
  private final Verifier verifier = new Ed25519Verifier();

  @Test
  void producesTheSignatureOfTheStandard() {
    byte[] signature = identity.sign(new byte[0]);

    assertThat(HexFormat.of().formatHex(signature))
        .isEqualTo(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    assertThat(verifier.verify(identity.getKey(), new byte[0], signature)).isTrue();
  }

  @Test
  void restoresGeneratedIdentityFromItsText() {
    Identity original = Identity.generate();
    Identity restored = Identity.parsePrivateKey(original.formatPrivateKey() + "\r\n");

    assertThat(restored.getKey()).isEqualTo(original.getKey());
    assertThat(restored.sign(new byte[3])).isEqualTo(original.sign(new byte[3]));
  }

  @Test
  void rejectsDamagedTextWithoutQuotingIt() {
    for (String text :
        List.of(
            RFC_KEY_TEXT.replace("9d61", "9d62"),
            RFC_KEY_TEXT + "0",
            RFC_KEY_TEXT.replace("-1:", "-2:"))) {
      assertThatThrownBy(() -> Identity.parsePrivateKey(text))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("b19deffd");
    }
  }

  @Test
  void agreesWithTheJdkOnMutatedInput() {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    for (int index = 0; index < 400; index++) {
      byte[] message = new byte[1 + random.nextInt(100)];
      random.nextBytes(message);
      byte[][] parts = {identity.getKey().encode(), message, identity.sign(message)};
      int mutatedPart = random.nextInt(parts.length + 1);
      if (mutatedPart < parts.length) {
        parts[mutatedPart][random.nextInt(parts[mutatedPart].length)] ^=
            (byte) (1 << random.nextInt(8));
      }
      VerificationKey key = Decoder.decode(parts[0], VerificationKey::readFrom);

      assertThat(verifier.verify(key, parts[1], parts[2]))
          .isEqualTo(mutatedPart == parts.length)
          .isEqualTo(verifyWithJdk(key, parts[1], parts[2]));
    }
  }

  @Test
  void rejectsUnreducedScalarAndWrongLength() {
    byte[] signature = identity.sign(new byte[1]);
    byte[] unreduced = signature.clone();
    int carry = 0;
    for (int index = 0; index < 32; index++) {
      carry =
          (carry >> 8)
              + (signature[32 + index] & 0xff)
              + (GROUP_ORDER.shiftRight(8 * index).intValue() & 0xff);
      unreduced[32 + index] = (byte) carry;
    }

    assertThat(verifier.verify(identity.getKey(), new byte[1], unreduced)).isFalse();
    assertThat(verifier.verify(identity.getKey(), new byte[1], Arrays.copyOf(signature, 65)))
        .isFalse();
  }

  @Test
  void rejectsSignaturesThatAnyoneCanMakeForKeysOfSmallOrder() {
    byte[] neutralSignature = new byte[Signer.SIGNATURE_BYTES];
    neutralSignature[0] = 1;
    for (String keyText :
        List.of(
            "00".repeat(32),
            "01" + "00".repeat(31),
            "ec" + "ff".repeat(30) + "7f",
            "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa")) {
      VerificationKey key = VerificationKey.parseHex(keyText);
      int jdkAcceptedCount = 0;
      for (byte message = 0; message < 64; message++) {
        jdkAcceptedCount += verifyWithJdk(key, new byte[] {message}, neutralSignature) ? 1 : 0;
        assertThat(verifier.verify(key, new byte[] {message}, neutralSignature)).isFalse();
      }
      assertThat(jdkAcceptedCount).as("the bare equation holds for key=%s", key).isPositive();
    }
  }

  @Test
  void createsValidSelfSignedCertificate() throws GeneralSecurityException {
    X509Certificate certificate = SelfSignedCertificate.create(identity);

    certificate.verify(certificate.getPublicKey());
    assertThat(Ed25519Keys.toVerificationKey(certificate.getPublicKey()))
        .isEqualTo(identity.getKey());
  }

  private static boolean verifyWithJdk(VerificationKey key, byte[] message, byte[] signature) {
    try {
      Signature jdkVerifier = Signature.getInstance("Ed25519", "SunEC");
      jdkVerifier.initVerify(Ed25519Keys.toPublicKey(key));
      jdkVerifier.update(message);
      return jdkVerifier.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  @Test
  void reusedVerifierChecksEachSignatureIndependently() {
    Ed25519Verifier reused = new Ed25519Verifier();
    Identity signer = Identity.generate();
    byte[] first = {1};
    byte[] second = {2};
    for (int round = 0; round < 2; round++) {
      assertThat(reused.verify(signer.getKey(), first, signer.sign(first))).isTrue();
      assertThat(reused.verify(signer.getKey(), second, signer.sign(second))).isTrue();
      assertThat(reused.verify(Identity.generate().getKey(), first, signer.sign(first))).isFalse();
      assertThat(reused.verify(signer.getKey(), first, signer.sign(second))).isFalse();
    }
  }
}
