package io.gridcast.protocol.crypto;

import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Signer;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;

/**
 * The X.509 certificate that carries an identity's key through a TLS handshake. Peers read only the
 * key, so every other field is a constant, and so is every DER length.
 */
final class SelfSignedCertificate {
  private static final String ALGORITHM = "300506032b6570";
  private static final String NAME = "30133111300f06035504030c08" + toHex("gridcast");
  private static final String VALIDITY =
      "3020170d" + toHex("700101000000Z") + "180f" + toHex("99991231235959Z");

  /** A sequence of 130 bytes: serial number 1, algorithm, issuer, validity, subject and key. */
  private static final byte[] BODY_PREFIX =
      HexFormat.of().parseHex("308182" + "020101" + ALGORITHM + NAME + VALIDITY + NAME);

  /** A sequence of 207 bytes: body, algorithm and signature. */
  private static final byte[] HEADER = HexFormat.of().parseHex("3081cf");

  private static final byte[] SIGNATURE_PREFIX = HexFormat.of().parseHex(ALGORITHM + "034100");

  private SelfSignedCertificate() {}

  static X509Certificate create(Signer signer) throws CertificateException {
    byte[] body =
        new Encoder(133)
            .putFixedBytes(BODY_PREFIX)
            .putFixedBytes(Ed25519Keys.encodeKeyInfo(signer.getKey()))
            .toBytes();
    byte[] encoded =
        new Encoder(210)
            .putFixedBytes(HEADER)
            .putFixedBytes(body)
            .putFixedBytes(SIGNATURE_PREFIX)
            .putFixedBytes(signer.sign(body))
            .toBytes();
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  private static String toHex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.US_ASCII));
  }
}
