package io.gridcast.bench.disk;

import io.gridcast.api.StateMachine;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.process.ReplicaAssembly;
import io.gridcast.replica.process.ReplicaMain;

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
    return RecordKeyMapper.createProxy(
        ReplicaAssembly.class,
        (proxy, method, arguments) -> {
          for (int index = 0; arguments != null && index < arguments.length; index++) {
            if (arguments[index] instanceof Applications applications) {
              arguments[index] = wrapApplications(applications);
            }
          }
          return RecordKeyMapper.invokeMethod(assembly, method, arguments);
        });
  }

  private static Applications wrapApplications(Applications applications) {
    RecordKeyMapper mapper = new RecordKeyMapper(Integer.getInteger(GROUP_COUNT_PROPERTY));
    return RecordKeyMapper.createProxy(
        Applications.class,
        (proxy, method, arguments) -> {
          Object result = RecordKeyMapper.invokeMethod(applications, method, arguments);
          return result instanceof StateMachine direct ? mapper.wrapApplication(direct) : result;
        });
  }
}
