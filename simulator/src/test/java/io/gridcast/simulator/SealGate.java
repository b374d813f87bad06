package io.gridcast.simulator;

import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Keeps {@code group} from starting a checkpoint unless {@code isOpen}, as unwritten tables do. */
record SealGate(int group, BooleanSupplier isOpen) implements ReplicaWrapper {
  @Override
  public ReplicaHandler createCore(
      ReplicaSettings settings,
      ReplicaPorts ports,
      Function<ReplicaPorts, ReplicaHandler> factory) {
    StateStore original = ports.shardStore().getGroupStore(group);
    StateStore gated =
        mapResult(
            StateStore.class,
            original,
            "canStartCheckpoint",
            result -> (boolean) result && isOpen.getAsBoolean());
    ShardStore store =
        mapResult(
            ShardStore.class,
            ports.shardStore(),
            "getGroupStore",
            result -> result.equals(original) ? gated : result);
    return factory.apply(
        new ReplicaPorts(
            ports.key(),
            ports.network(),
            ports.wormhole(),
            ports.batchLog(),
            store,
            ports.verifier(),
            ports.backgroundExecutor(),
            ports.clock(),
            ports.threadClock(),
            ports.random(),
            ports.host()));
  }

  private static <T> T mapResult(
      Class<T> type, T target, String methodName, UnaryOperator<Object> mapper) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            Object result = method.invoke(target, arguments);
            return method.getName().equals(methodName) ? mapper.apply(result) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
