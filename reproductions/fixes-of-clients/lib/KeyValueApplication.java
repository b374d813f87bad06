import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;

/** An update stores its payload as a key. A query returns "present" or "absent" for its payload. */
public final class KeyValueApplication implements StateMachine {
  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    transaction.put(message.payload(), new byte[] {1});
    return new byte[0];
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return (state.get(message.payload()) == null ? "absent" : "present")
        .getBytes(java.nio.charset.StandardCharsets.US_ASCII);
  }
}
