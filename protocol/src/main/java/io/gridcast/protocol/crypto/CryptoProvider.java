package io.gridcast.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes Amazon Corretto Crypto Provider the JVM's preferred security provider. The JDK's TLS stack
 * takes its primitives from the preferred provider, and has no per-context setting for that. Where
 * the native library does not load, the JDK's slower providers stay in use.
 */
public final class CryptoProvider {
  static {
    ProviderFiles.preferUnpackedLibrary();
    if (getLoadingError() == null) {
      // Waits for the self-tests. While they run, lookups can fall through to the JDK.
      AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
      AmazonCorrettoCryptoProvider.install();
    }
    LookupLimiter.install();
  }

  private CryptoProvider() {}

  /** Installs the provider once. Hashers that were created earlier keep their provider. */
  public static void install() {
    // Class initialization does the work.
  }

  /** Returns why the native provider is not in use, or null if it is. */
  public static @Nullable Throwable getLoadingError() {
    return AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
  }
}
