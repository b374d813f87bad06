package io.gridcast.worker.budget;

import java.lang.reflect.InvocationTargetException;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JVM's list of security providers, which the replica's TLS and other instances of the
 * application use too. Each instance has its own copy of this class, as of {@link Probes}.
 */
public final class SecurityProviders {
  /** The application's providers that are searched before the JVM's, and those after. */
  private static final List<Provider> PREFERRED = new ArrayList<>();

  private static final List<Provider> APPENDED = new ArrayList<>();

  private SecurityProviders() {}

  public static int addProvider(Provider provider) {
    return insertProviderAt(provider, 0);
  }

  /** The JVM's providers differ between hosts, so the result counts only the application's. */
  public static int insertProviderAt(Provider provider, int position) {
    ForwardingProvider.registerProvider();
    if (findOwnProvider(provider.getName()) != null) {
      return -1;
    } else if (position < 1 || position > PREFERRED.size() + 1) {
      APPENDED.add(provider);
      return PREFERRED.size() + APPENDED.size();
    }
    PREFERRED.add(position - 1, provider);
    return position;
  }

  public static void removeProvider(String name) {
    PREFERRED.removeIf(provider -> provider.getName().equals(name));
    APPENDED.removeIf(provider -> provider.getName().equals(name));
  }

  public static @Nullable Provider getProvider(String name) {
    Provider own = findOwnProvider(name);
    return own != null ? own : Security.getProvider(name);
  }

  public static Provider[] getProviders() {
    return Stream.of(PREFERRED, List.of(Security.getProviders()), APPENDED)
        .flatMap(List::stream)
        .filter(provider -> !(provider instanceof ForwardingProvider))
        .toArray(Provider[]::new);
  }

  /** Replaces {@code type.getInstance(algorithm, providerName)}. */
  public static Object createNamedService(String algorithm, String providerName, String type)
      throws Throwable {
    Provider own = findOwnProvider(providerName);
    return own != null
        ? callFactory(type, List.of(String.class, Provider.class), algorithm, own)
        : callFactory(type, List.of(String.class, String.class), algorithm, providerName);
  }

  /** Replaces {@code type.getInstance(algorithm)}. */
  public static Object createService(String algorithm, String type) throws Throwable {
    Object service = findPreferredService(algorithm, type);
    return service != null ? service : callFactory(type, List.of(String.class), algorithm);
  }

  /** {@link ForwardingProvider} calls this by its name. */
  public static Provider.@Nullable Service findOwnService(String type, String algorithm) {
    return Stream.concat(PREFERRED.stream(), APPENDED.stream())
        .map(provider -> provider.getService(type, algorithm))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Provider findOwnProvider(String name) {
    return Stream.concat(PREFERRED.stream(), APPENDED.stream())
        .filter(provider -> provider.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Object findPreferredService(String algorithm, String type)
      throws Throwable {
    for (Provider provider : PREFERRED) {
      try {
        return callFactory(type, List.of(String.class, Provider.class), algorithm, provider);
      } catch (GeneralSecurityException ignored) {
        // This provider lacks the algorithm.
      }
    }
    return null;
  }

  private static Object callFactory(String type, List<Class<?>> parameters, Object... arguments)
      throws Throwable {
    try {
      return Class.forName(type)
          .getMethod("getInstance", parameters.toArray(Class<?>[]::new))
          .invoke(null, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
