package io.gridcast.simulator.check;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The payload of a message to the {@link CheckingStateMachine}.
 *
 * @param id unique in a run, and increasing for each client
 * @param key the key that is read or written; also selects the recipient of an event
 * @param padding makes sizes vary
 */
public record TestMessage(Action action, long id, int key, byte[] padding) implements Encodable {
  public static final int KEY_COUNT = 128;
  private static final Action[] ACTIONS = Action.values();

  /** What an update does besides extending the hash chain. */
  public enum Action {
    PUT,
    DELETE,
    SEND_EVENT,
    SEND_EXPIRING_EVENT,
    BROADCAST_EVENT,
    /** Writes and sends an event, then refuses the message, so that both must be discarded. */
    REJECT,
    /** The same with an unexpected exception. */
    THROW
  }

  public static TestMessage decode(byte[] payload) {
    return Decoder.decode(
        payload,
        decoder ->
            new TestMessage(
                decoder.getEnum(ACTIONS),
                decoder.getLong(),
                decoder.getBoundedInt("key", KEY_COUNT - 1),
                decoder.getBytes(StateMachine.MAX_PAYLOAD_BYTES)));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(action).putLong(id).putInt(key).putBytes(padding);
  }
}
