import io.gridcast.protocol.link.Link;
import io.gridcast.storage.transfer.TransferDecorator;
import io.gridcast.storage.transfer.TransferHandler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Answers until the joiner trusts it with a full window, and then falls silent or sends garbage.
 */
record HostileSource(boolean isSilent) implements TransferDecorator {
  private static final int CORRECT_FRAME_COUNT = 40;

  @Override
  public TransferHandler decorateHandler(TransferHandler handler) {
    Map<Link, Link> wrappers = new HashMap<>();
    return createProxy(
        TransferHandler.class,
        (proxy, method, arguments) -> {
          if (arguments[0] instanceof Link link) {
            arguments[0] = wrappers.computeIfAbsent(link, this::wrapLink);
          }
          return method.invoke(handler, arguments);
        });
  }

  private Link wrapLink(Link link) {
    AtomicInteger frameCount = new AtomicInteger();
    return createProxy(
        Link.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          if (method.getName().equals("sendBuffer")
              && frameCount.incrementAndGet() > CORRECT_FRAME_COUNT) {
            if (isSilent) {
              return null;
            }
            ((byte[]) arguments[0])[(int) arguments[1] - 1] ^= 1;
          }
          return method.invoke(link, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
