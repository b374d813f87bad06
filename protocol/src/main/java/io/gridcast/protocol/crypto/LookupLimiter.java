package io.gridcast.protocol.crypto;

import java.security.Provider;
import java.security.ProviderException;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work of one call into the JDK's TLS engine. One record can hold thousands of key
 * updates or tickets, its type is encrypted, and the engine has no limit or callback for them. But
 * it looks up algorithms for each, and a lookup asks this provider first. It supplies no algorithm,
 * and fails the lookups beyond the calling thread's limit.
 */
public final class LookupLimiter extends Provider {
  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final ThreadLocal<long[]> REMAINING_COUNT =
      ThreadLocal.withInitial(() -> new long[] {UNLIMITED});

  private LookupLimiter() {
    super("GridcastLookupLimiter", "1", "supplies no algorithm");
  }

  static void install() {
    Security.insertProviderAt(new LookupLimiter(), 1);
  }

  /** Allows this thread {@code lookupCount} lookups until {@link #removeLimit}. */
  public static void setLimit(long lookupCount) {
    REMAINING_COUNT.get()[0] = lookupCount;
  }

  public static void removeLimit() {
    setLimit(UNLIMITED);
  }

  @Override
  public @Nullable Service getService(String type, String algorithm) {
    if (--REMAINING_COUNT.get()[0] < 0) {
      throw new ProviderException("one TLS record needs too many lookups, at type=" + type);
    }
    return null;
  }
}
