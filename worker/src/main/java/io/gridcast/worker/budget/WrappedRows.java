package io.gridcast.worker.budget;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.rmi.MarshalledObject;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.SignedObject;
import java.util.HexFormat;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.SealedObject;
import org.jspecify.annotations.Nullable;

/**
 * Opens a {@link RowInputStream} where reflection or the wrapper of a serialized object would
 * construct the JDK's stream. The application's code reads from it, so that its class loader
 * resolves the classes.
 */
public final class WrappedRows {
  private static final byte[] SERIALIZED_NULL = HexFormat.of().parseHex("aced000570");

  private WrappedRows() {}

  public static ObjectInputStream openStream(SignedObject signed) throws IOException {
    return openBytes((byte[]) readField(SignedObject.class, signed, "content"));
  }

  public static ObjectInputStream openStream(MarshalledObject<?> marshalled) throws IOException {
    byte[] content = (byte[]) readField(MarshalledObject.class, marshalled, "objBytes");
    return openBytes(content == null ? SERIALIZED_NULL : content);
  }

  public static ObjectInputStream openStream(SealedObject sealed, Cipher cipher)
      throws IOException, GeneralSecurityException {
    return openBytes(
        cipher.doFinal((byte[]) readField(SealedObject.class, sealed, "encryptedContent")));
  }

  public static ObjectInputStream openStream(SealedObject sealed, Key key)
      throws IOException, GeneralSecurityException, ClassNotFoundException {
    try {
      return openStream(sealed, createCipher(sealed, key, null));
    } catch (GeneralSecurityException | RuntimeException e) {
      sealed.getObject(key); // Throws the exception that its callers expect.
      throw e;
    }
  }

  public static ObjectInputStream openStream(SealedObject sealed, Key key, String provider)
      throws IOException, GeneralSecurityException, ClassNotFoundException {
    try {
      return openStream(sealed, createCipher(sealed, key, Objects.requireNonNull(provider)));
    } catch (GeneralSecurityException | RuntimeException e) {
      sealed.getObject(key, provider);
      throw e;
    }
  }

  /** Returns {@code constructor}, unless it is the public one of {@link ObjectInputStream}. */
  public static Constructor<?> replaceConstructor(Constructor<?> constructor)
      throws NoSuchMethodException {
    return constructor.getDeclaringClass() == ObjectInputStream.class
            && constructor.getParameterCount() == 1
        ? RowInputStream.class.getConstructor(InputStream.class)
        : constructor;
  }

  /** Keeps the type of {@code constructor}, on which {@code invokeExact} depends. */
  public static MethodHandle replaceConstructor(MethodHandle constructor)
      throws ReflectiveOperationException {
    MethodType type = constructor.type();
    return type.equals(MethodType.methodType(ObjectInputStream.class, InputStream.class))
        ? MethodHandles.lookup()
            .findConstructor(RowInputStream.class, type.changeReturnType(void.class))
            .asType(type)
        : constructor;
  }

  private static Cipher createCipher(SealedObject sealed, Key key, @Nullable String provider)
      throws IOException, GeneralSecurityException {
    Cipher cipher =
        provider == null
            ? Cipher.getInstance(sealed.getAlgorithm())
            : Cipher.getInstance(sealed.getAlgorithm(), provider);
    byte[] encodedParameters = (byte[]) readField(SealedObject.class, sealed, "encodedParams");
    if (encodedParameters == null) {
      cipher.init(Cipher.DECRYPT_MODE, key);
      return cipher;
    }
    String algorithm = (String) readField(SealedObject.class, sealed, "paramsAlg");
    AlgorithmParameters parameters =
        provider == null
            ? AlgorithmParameters.getInstance(algorithm)
            : AlgorithmParameters.getInstance(algorithm, provider);
    parameters.init(encodedParameters);
    cipher.init(Cipher.DECRYPT_MODE, key, parameters);
    return cipher;
  }

  private static ObjectInputStream openBytes(byte @Nullable [] bytes) throws IOException {
    return new RowInputStream(new ByteArrayInputStream(bytes));
  }

  /** The field is part of its class's serialized form, so every JDK has it. */
  private static @Nullable Object readField(Class<?> type, Object owner, String name) {
    try {
      Field field = type.getDeclaredField(name);
      JdkFields.setAccessible(field, true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read field=" + name + " of " + type, e);
    }
  }
}
