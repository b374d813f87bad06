import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.util.Arrays;

/** A payload begins with its key. An update stores it, and each call returns the earlier value. */
public final class KeyValueApplication implements StateMachine {
  private static final int KEY_BYTES = 8;

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    byte[] previous = answerQuery(message, transaction);
    transaction.put(Arrays.copyOf(message.payload(), KEY_BYTES), message.payload());
    return previous;
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    byte[] value = state.get(Arrays.copyOf(message.payload(), KEY_BYTES));
    return value == null ? new byte[0] : value;
  }
}
