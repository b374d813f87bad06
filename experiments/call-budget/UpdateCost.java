import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.deployment.instrument.JarInstrumenter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.replica.process.ApplicationLoader;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Prints the grid application's CPU time per point update, alternately with and without probes. */
public class UpdateCost implements Transaction {
  private static final int UPDATE_COUNT = 2_000_000;
  private final Map<ByteBuffer, byte[]> rows = new HashMap<>();

  public static void main(String[] arguments) throws Exception {
    Path plainJar = Path.of(arguments[0]);
    Path instrumentedJar = Files.createTempFile("instrumented", ".jar");
    JarInstrumenter.instrumentJar(plainJar, instrumentedJar);
    StateMachine plain = ApplicationLoader.load(plainJar);
    StateMachine instrumented = ApplicationLoader.load(instrumentedJar);
    for (int round = 0; round < 6; round++) {
      System.out.printf(
          "plainNanos=%d instrumentedNanos=%d%n", measureUpdate(plain), measureUpdate(instrumented));
    }
    Files.delete(instrumentedJar);
  }

  private static long measureUpdate(StateMachine application) {
    Message[] messages = new Message[100];
    for (int index = 0; index < messages.length; index++) {
      byte[] payload = new PointUpdate(new PointId(index, ""), index).encode();
      messages[index] = new Message(ClientId.ofSubstation(1), 1, 1, payload);
    }
    Transaction state = new UpdateCost();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < UPDATE_COUNT; index++) {
      application.applyUpdate(messages[index % messages.length], state);
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / UPDATE_COUNT;
  }

  public byte[] get(byte[] key) {
    return rows.get(ByteBuffer.wrap(key));
  }

  public void put(byte[] key, byte[] value) {
    rows.put(ByteBuffer.wrap(key), value);
  }

  public void delete(byte[] key) {
    rows.remove(ByteBuffer.wrap(key));
  }

  public Enrollment getEnrollment(ClientId client) {
    return Enrollment.PROVISIONED;
  }

  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    throw new UnsupportedOperationException();
  }

  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    throw new UnsupportedOperationException();
  }

  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    throw new UnsupportedOperationException();
  }
}
