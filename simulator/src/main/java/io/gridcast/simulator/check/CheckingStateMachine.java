package io.gridcast.simulator.check;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/**
 * An application whose every result depends on all earlier messages and views, through a hash
 * chain. A lost, repeated or reordered message, or a wrong stored value, changes later results.
 */
public final class CheckingStateMachine implements StateMachine {
  /** Events go to the substations with an index below this. */
  public static final int RECIPIENT_COUNT = 2;

  /** The result of a query of this key is padded to {@link #LARGE_RESULT_BYTES}. */
  public static final int LARGE_RESULT_KEY = TestMessage.KEY_COUNT - 1;

  public static final int LARGE_RESULT_BYTES = 64 * 1024;

  private static final byte[] CHAIN_KEY = {(byte) 0xff};
  private static final long EVENT_LIFETIME_MICROS = 500_000;
  private static final int SCAN_LENGTH = 16;

  private final Digest version;

  /** Every link of the chain depends on {@code version}, so two versions never agree. */
  public CheckingStateMachine(Digest version) {
    this.version = version;
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    TestMessage update = TestMessage.decode(message.payload());
    byte[] key = {(byte) update.key()};
    byte[] result =
        extendChain(
            transaction,
            ClientIds.write(new Encoder(256), message.sender())
                .putLong(message.logIndex())
                .putLong(message.timestampMicros())
                .putLong(update.id())
                .putBytes(readValue(transaction, key)));
    ClientId recipient = ClientId.ofSubstation(update.key() % RECIPIENT_COUNT);
    TestTimer.applyPadding(update.padding(), message.timestampMicros(), transaction);
    switch (update.action()) {
      case PUT -> transaction.put(key, message.payload());
      case DELETE -> transaction.delete(key);
      case SEND_EVENT -> transaction.sendEvent(recipient, result, Transaction.NO_EXPIRY);
      case SEND_EXPIRING_EVENT ->
          transaction.sendEvent(
              recipient, result, message.timestampMicros() + EVENT_LIFETIME_MICROS);
      case BROADCAST_EVENT ->
          transaction.broadcastEvent(Role.CONSOLE, result, Transaction.NO_EXPIRY);
      case REJECT, THROW -> {
        transaction.put(key, result);
        transaction.sendEvent(recipient, result, Transaction.NO_EXPIRY);
        throw update.action() == TestMessage.Action.REJECT
            ? new RejectedMessageException("rejected id=" + update.id())
            : new IllegalStateException("failed id=" + update.id());
      }
    }
    return result;
  }

  /**
   * The same for a call whose effects depend on {@code choice}. Unless that is 0, the result ends
   * with it.
   */
  public byte[] applyUpdate(Message message, Transaction transaction, long choice) {
    if (choice == 0) {
      return applyUpdate(message, transaction);
    }
    Digest variant = new Encoder(64).put(version).putLong(choice).computeDigest();
    byte[] result = new CheckingStateMachine(variant).applyUpdate(message, transaction);
    return new Encoder(64).putFixedBytes(result).putLong(choice).toBytes();
  }

  static long getChoice(byte[] result) {
    return result.length == Digest.BYTES + Long.BYTES
        ? ByteBuffer.wrap(result).getLong(Digest.BYTES)
        : 0;
  }

  /** Returns a digest of the chain and of a range of entries. */
  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    int key = TestMessage.decode(message.payload()).key();
    byte[] fromKey = {(byte) key};
    Encoder encoder = new Encoder(1024).putBytes(readValue(state, CHAIN_KEY));
    for (Map.Entry<byte[], byte[]> entry : state.scan(fromKey, CHAIN_KEY, SCAN_LENGTH)) {
      encoder.putBytes(entry.getKey()).putBytes(entry.getValue());
    }
    byte[] result = Digest.compute(encoder.toBytes()).encode();
    return key == LARGE_RESULT_KEY ? Arrays.copyOf(result, LARGE_RESULT_BYTES) : result;
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    Encoder encoder =
        new Encoder(128).putLong(membership.viewNumber()).putLong(membership.logIndex());
    membership.incarnations().forEach(encoder::putLong);
    extendChain(transaction, encoder);
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    Encoder link = new Encoder(128).putBytes(timer.key()).putLong(timer.timestampMicros());
    TestTimer.decodeKey(timer.key())
        .applyBehavior(timer, extendChain(transaction, link), transaction);
  }

  private byte[] extendChain(Transaction transaction, Encoder link) {
    byte[] chain =
        Digest.compute(link.put(version).putBytes(readValue(transaction, CHAIN_KEY)).toBytes())
            .encode();
    transaction.put(CHAIN_KEY, chain);
    return chain;
  }

  private static byte[] readValue(StateReader state, byte[] key) {
    return Objects.requireNonNullElse(state.get(key), new byte[0]);
  }
}
