package io.gridcast.protocol.transport;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Key;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.net.ssl.SSLSocket;

/** Builds a TLS 1.3 record that the JDK would not send, from a socket's write key. */
final class RecordForger {
  private static final byte HANDSHAKE = 22;
  private static final byte APPLICATION_DATA = 23;
  private static final int TAG_BYTES = 16;

  private RecordForger() {}

  /** Returns the first record after the handshake, with {@code messageCount} key updates. */
  static byte[] createKeyUpdates(SSLSocket socket, int messageCount, boolean requestsUpdate)
      throws ReflectiveOperationException, GeneralSecurityException {
    ByteBuffer plaintext = ByteBuffer.allocate(5 * messageCount + 1);
    for (int index = 0; index < messageCount; index++) {
      plaintext.put(new byte[] {24, 0, 0, 1, (byte) (requestsUpdate ? 1 : 0)});
    }
    plaintext.put(HANDSHAKE);
    int length = plaintext.capacity() + TAG_BYTES;
    byte[] header = {APPLICATION_DATA, 3, 3, (byte) (length >> 8), (byte) length};
    Object writeCipher =
        readField(readField(readField(socket, "conContext"), "outputRecord"), "writeCipher");
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        (Key) readField(writeCipher, "key"),
        new GCMParameterSpec(8 * TAG_BYTES, (byte[]) readField(writeCipher, "iv")));
    cipher.updateAAD(header);
    return ByteBuffer.allocate(header.length + length)
        .put(header)
        .put(cipher.doFinal(plaintext.array()))
        .array();
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field.get(target);
        }
      }
    }
    throw new NoSuchFieldException(name);
  }
}
