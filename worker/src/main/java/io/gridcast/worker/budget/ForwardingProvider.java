package io.gridcast.worker.budget;

import java.lang.reflect.InvocationTargetException;
import java.security.Provider;
import java.security.Security;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last of the JVM's providers. It offers the services of the application instance that is on
 * the caller's stack, and none to the replica. The JDK searches only the JVM's list when it selects
 * a provider by the key, as in {@code Signature.initVerify}.
 */
public final class ForwardingProvider extends Provider {
  private static final long serialVersionUID = 1;

  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private ForwardingProvider() {
    super("GridcastApplication", "1", "the calling application's providers");
  }

  /** Has no effect after the first call. */
  public static void registerProvider() {
    Security.addProvider(new ForwardingProvider());
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  public @Nullable Service getService(String type, String algorithm) {
    return STACK_WALKER
        .walk(
            frames ->
                frames
                    .map(frame -> frame.getDeclaringClass().getClassLoader())
                    .filter(loader -> loader instanceof Supplier)
                    .findFirst())
        .map(loader -> findService(loader, type, algorithm))
        .orElse(null);
  }

  private static @Nullable Service findService(ClassLoader loader, String type, String algorithm) {
    try {
      return (Service)
          loader
              .loadClass(SecurityProviders.class.getName())
              .getMethod("findOwnService", String.class, String.class)
              .invoke(null, type, algorithm);
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("a provider failed for algorithm=" + algorithm, e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new InternalError("cannot search the providers for algorithm=" + algorithm, e);
    }
  }
}
