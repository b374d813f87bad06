package io.gridcast.bench.disk;

import io.gridcast.api.StateMachine;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.process.ReplicaAssembly;
import io.gridcast.replica.process.ReplicaMain;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** The replica that the workload would run anyway, with a {@link RecordKeyMapper}. */
public final class SeededReplicaMain {
  static final String GROUP_COUNT_PROPERTY = "gridcast.bench.groupCount";
  static final String HOSTILE_PROPERTY = "gridcast.bench.hostile";

  private SeededReplicaMain() {}

  public static void main(String[] arguments) {
    ReplicaMain.startReplica(
        arguments,
        process ->
            wrapAssembly(
                Boolean.getBoolean(HOSTILE_PROPERTY)
                    ? HostileReplicaMain.createAssembly(process)
                    : ReplicaCore::new));
  }

  private static ReplicaAssembly wrapAssembly(ReplicaAssembly assembly) {
    return createProxy(
        ReplicaAssembly.class,
        (proxy, method, arguments) -> {
          for (int index = 0; arguments != null && index < arguments.length; index++) {
            if (arguments[index] instanceof Applications applications) {
              arguments[index] = wrapApplications(applications);
            }
          }
          return invokeMethod(assembly, method, arguments);
        });
  }

  private static Applications wrapApplications(Applications applications) {
    int groupCount = Integer.getInteger(GROUP_COUNT_PROPERTY);
    return createProxy(
        Applications.class,
        (proxy, method, arguments) -> {
          Object result = invokeMethod(applications, method, arguments);
          return result instanceof StateMachine direct
              ? new RecordKeyMapper(direct, groupCount)
              : result;
        });
  }

  /** A proxy also forwards the default methods of {@code type}. */
  static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object invokeMethod(
      Object target, Method method, Object @Nullable [] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
