package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.worker.budget.CallBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.rmi.MarshalledObject;
import java.security.InvalidKeyException;
import java.security.Key;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignedObject;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.SealedObject;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each row is what a release serialized for {@code new Random()} after {@code setSeed(7)}. */
class SerializedRandomTest {
  private static final String ROW_OF_RELEASE_020 =
      "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbQHEMwG3b7j0AgAB"
          + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
          + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==";

  private static final String CIPHER = "AES/CBC/PKCS5Padding";

  @TempDir Path directory;

  /** Reads a row as an application does, and through a subclass as libraries do. */
  public static final class RowReader extends ObjectInputStream {
    private RowReader(byte[] row) throws IOException {
      super(new ByteArrayInputStream(row));
    }

    public static List<Object> readRow(byte[] row) throws Exception {
      return List.of(
          new ObjectInputStream(new ByteArrayInputStream(row)).readObject(),
          new RowReader(row).readObject());
    }

    @Override
    protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
      return Objects.requireNonNull(super.readClassDescriptor());
    }
  }

  @Test
  void readsTheRowOfRelease030() throws Exception {
    assertReadsRow(
        "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbWvCDYJOm7UqAgAB"
            + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
            + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==");
  }

  @Test
  void readsTheRowOfRelease020() throws Exception {
    assertReadsRow(ROW_OF_RELEASE_020);
  }

  /** Unwraps rows as an application does. */
  public static final class WrappedRowReader {
    private WrappedRowReader() {}

    public static List<Object> readRow(
        SealedObject sealed, SignedObject signed, MarshalledObject<?> marshalled, Key key)
        throws Exception {
      Cipher cipher = Cipher.getInstance(CIPHER);
      cipher.init(Cipher.DECRYPT_MODE, key, new IvParameterSpec(new byte[16]));
      return List.of(
          sealed.getObject(key),
          sealed.getObject(cipher),
          sealed.getObject(key, "SunJCE"),
          signed.getObject(),
          marshalled.get());
    }
  }

  @Test
  void readsTheSealedRowOfRelease020() throws Exception {
    byte[] row = Base64.getDecoder().decode(ROW_OF_RELEASE_020);
    // A wrapper takes no serialized bytes, so the row overwrites an array with a 27-byte header.
    byte[] placeholder = new byte[row.length - 27];
    Key key = new SecretKeySpec(new byte[16], "AES");
    Cipher cipher = Cipher.getInstance(CIPHER);
    cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(new byte[16]));
    Object sealed =
        replaceContent(
            new SealedObject(placeholder, cipher),
            cipher.doFinal(serializeObject(placeholder)),
            cipher.doFinal(row));
    PrivateKey signer = KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate();
    Object signed =
        replaceContent(
            new SignedObject(placeholder, signer, Signature.getInstance("Ed25519")),
            serializeObject(placeholder),
            row);
    Object marshalled =
        replaceContent(new MarshalledObject<>(placeholder), serializeObject(placeholder), row);
    Method readRow =
        loadInstrumentedClass(WrappedRowReader.class)
            .getMethod(
                "readRow",
                SealedObject.class,
                SignedObject.class,
                MarshalledObject.class,
                Key.class);

    assertGenerators(readRow.invoke(null, sealed, signed, marshalled, key), 5);
    assertThatThrownBy(
            () ->
                readRow.invoke(
                    null, sealed, signed, marshalled, new SecretKeySpec(new byte[32], "AES")))
        .hasCauseInstanceOf(InvalidKeyException.class);
  }

  /** Constructs its streams without {@code new}. */
  public static final class ReflectiveRowReader {
    private ReflectiveRowReader() {}

    public static List<Object> readRow(byte[] row) throws Throwable {
      Constructor<ObjectInputStream> constructor =
          ObjectInputStream.class.getConstructor(InputStream.class);
      MethodHandles.Lookup lookup = MethodHandles.publicLookup();
      MethodHandle found =
          lookup.findConstructor(
              ObjectInputStream.class, MethodType.methodType(void.class, InputStream.class));
      MethodHandle unreflected = lookup.unreflectConstructor(constructor);
      InputStream input =
          ByteArrayInputStream.class.getConstructor(byte[].class).newInstance((Object) row);
      return List.of(
          constructor.newInstance(input).readObject(),
          ((ObjectInputStream) found.invokeExact((InputStream) new ByteArrayInputStream(row)))
              .readObject(),
          ((ObjectInputStream) unreflected.invoke(new ByteArrayInputStream(row))).readObject());
    }
  }

  @Test
  void readsTheRowOfRelease020ByReflection() throws Exception {
    assertGenerators(
        loadInstrumentedClass(ReflectiveRowReader.class)
            .getMethod("readRow", byte[].class)
            .invoke(null, (Object) Base64.getDecoder().decode(ROW_OF_RELEASE_020)),
        3);
  }

  private static Object replaceContent(Object wrapper, byte[] oldContent, byte[] newContent)
      throws Exception {
    byte[] bytes = serializeObject(wrapper);
    int offset = new String(bytes, ISO_8859_1).indexOf(new String(oldContent, ISO_8859_1));
    System.arraycopy(newContent, 0, bytes, offset, oldContent.length);
    return new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject();
  }

  private static byte[] serializeObject(Object object) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(object);
    }
    return bytes.toByteArray();
  }

  private void assertReadsRow(String base64) throws Exception {
    assertGenerators(
        loadInstrumentedClass(RowReader.class)
            .getMethod("readRow", byte[].class)
            .invoke(null, (Object) Base64.getDecoder().decode(base64)),
        2);
  }

  private static void assertGenerators(Object generators, int expectedCount) {
    assertThat((List<?>) generators)
        .map(random -> ((Random) random).nextLong())
        .isEqualTo(Collections.nCopies(expectedCount, new Random(7).nextLong()));
  }

  private Class<?> loadInstrumentedClass(Class<?> type) throws Exception {
    String entry = type.getName().replace('.', '/') + ".class";
    Path source = directory.resolve("source.jar");
    Path target = directory.resolve("instrumented.jar");
    try (InputStream input = ClassLoader.getSystemResourceAsStream(entry)) {
      Jars.writeEntries(Map.of(entry, input.readAllBytes()), source);
    }
    JarInstrumenter.instrumentJar(source, target);
    Map<String, byte[]> entries = Jars.readEntries(target);
    WrappedRowCalls.replaceCalls(entries);
    CallBudget.INSTANCE.startInitializer();
    return MethodHandles.lookup().defineHiddenClass(entries.get(entry), true).lookupClass();
  }
}
