import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Prints the grid application's CPU time and bytes for one frame of 127 single points, and for one
 * ordinary point update, on a sorted map.
 *
 * <p>Usage: java -cp 'cli/target/lib/*' experiments/frame-cost/FrameCost.java
 */
public class FrameCost implements Transaction {
  private static final int FRAME_SIZE = 127;
  private static final int DISTINCT_FRAME_COUNT = 48;

  private final GridStateMachine application = new GridStateMachine();
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  public static void main(String[] arguments) {
    for (int round = 0; round < 4; round++) {
      measureCost("frame", 5000, index -> encodeFrame(index, false));
      measureCost("alarms", 5000, index -> encodeFrame(index, true));
      measureCost(
          "update",
          1_000_000,
          index -> List.of(new PointUpdate(PointId.ofNumber(index % 6000), index).encode()));
    }
  }

  private static List<byte[]> encodeFrame(int index, boolean isAlarm) {
    List<PointUpdate> objects = new ArrayList<>();
    for (int offset = 0; offset < FRAME_SIZE; offset++) {
      PointId point = PointId.ofNumber(1 + index % DISTINCT_FRAME_COUNT * FRAME_SIZE + offset);
      objects.add(new PointUpdate(point, 1).withType(PointType.SINGLE).withAlarm(isAlarm));
    }
    Evidence evidence = isAlarm ? Evidence.REPORT : Evidence.INTERROGATION;
    ConnectionRecord record = new ConnectionRecord.Values(evidence, false, objects);
    return List.of(new ConnectionAppend(1, 1, index, index, List.of(record)).encode());
  }

  private static void measureCost(String name, int count, IntFunction<List<byte[]>> encoder) {
    List<byte[]> payloads = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      payloads.addAll(encoder.apply(index));
    }
    FrameCost state = new FrameCost();
    state.applyPayload(new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 1).encode());
    long requestBytes = 0;
    long resultBytes = 0;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (byte[] payload : payloads) {
      requestBytes += payload.length;
      resultBytes += state.applyPayload(payload).length;
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "%s: cpuNanos=%d requestBytes=%d resultBytes=%d%n",
        name, cpuNanos / count, requestBytes / count, resultBytes / count);
  }

  private byte[] applyPayload(byte[] payload) {
    return application.applyUpdate(new Message(ClientId.ofSubstation(1), 1, 1, payload), this);
  }

  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return rows.subMap(fromKey, toKey).entrySet().stream().limit(maxCount).toList();
  }

  public Enrollment getEnrollment(ClientId client) {
    return Enrollment.PROVISIONED;
  }

  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  public void delete(byte[] key) {
    rows.remove(key);
  }

  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    return true;
  }

  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {}
}
