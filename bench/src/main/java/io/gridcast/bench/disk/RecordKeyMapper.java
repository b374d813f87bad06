package io.gridcast.bench.disk;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.ForwardingTransaction;
import io.gridcast.protocol.OverwritingTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores the grid's records under each substation's ordinal in its group, instead of its global
 * index. All groups then have the same keys, so their seeded files can be clones. It sits between
 * the application and its transaction, and is the only difference from an unseeded run.
 *
 * <p>It uses no proxy, whose CPU time would count as the replica's.
 */
record RecordKeyMapper(StateMachine application, int groupCount) implements StateMachine {
  // The first byte of a record's keys, which the substation's index follows.
  static final int INDEX_TABLE = 6;
  static final int DATA_TABLE = 7;

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return application.applyUpdate(message, new MappedTransaction(transaction, this));
  }

  /** A replica gives a query a transaction too. */
  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return application.answerQuery(message, new MappedTransaction((Transaction) state, this));
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    application.applyView(membership, new MappedTransaction(transaction, this));
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    application.applyTimer(timer, new MappedTransaction(transaction, this));
  }

  @Override
  public boolean mayFollowGroup(ClientId client) {
    return application.mayFollowGroup(client);
  }

  private record MappedTransaction(Transaction delegate, RecordKeyMapper mapper)
      implements ForwardingTransaction, OverwritingTransaction {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return delegate.get(mapper.mapKey(key));
    }

    /** A scan of records covers one substation, and ends at the first key of the next index. */
    @Override
    public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
      int shift = mapper.computeShift(fromKey);
      List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
      delegate
          .scan(shiftKey(fromKey, shift), shiftKey(toKey, shift), maxCount)
          .forEach(row -> rows.add(Map.entry(shiftKey(row.getKey(), -shift), row.getValue())));
      return rows;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      delegate.put(mapper.mapKey(key), value);
    }

    @Override
    public void overwrite(byte[] key, byte[] value, int previousLength) {
      OverwritingTransaction.overwriteRow(delegate, mapper.mapKey(key), value, previousLength);
    }

    @Override
    public void delete(byte[] key) {
      delegate.delete(mapper.mapKey(key));
    }
  }

  private byte[] mapKey(byte[] key) {
    return shiftKey(key, computeShift(key));
  }

  private int computeShift(byte[] key) {
    if (key.length <= Integer.BYTES || (key[0] != INDEX_TABLE && key[0] != DATA_TABLE)) {
      return 0;
    }
    int substation = ByteBuffer.wrap(key).getInt(1);
    return substation / groupCount - substation;
  }

  private static byte[] shiftKey(byte[] key, int shift) {
    if (shift == 0) {
      return key;
    }
    ByteBuffer shifted = ByteBuffer.wrap(key.clone());
    return shifted.putInt(1, shifted.getInt(1) + shift).array();
  }
}
