package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/** An entry of the log that a gateway keeps for one connection to its outstation. */
public sealed interface ConnectionRecord extends Encodable {
  /** The first byte of a record. The ordinal is the wire code. */
  enum Type {
    VALUES,
    HEARTBEAT,
    INTERROGATION_END,
    DATA_LOSS,
    END
  }

  default int getObjectCount() {
    return 0;
  }

  /**
   * The information objects of one frame.
   *
   * @param hasTimeTag whether the frame's type has a time tag, even if it gives no source time
   * @param objects of one type. The point is the address, and {@code alarm} says whether that is an
   *     alarm address.
   */
  record Values(Evidence evidence, boolean hasTimeTag, List<PointUpdate> objects)
      implements ConnectionRecord {
    public static final int MAX_OBJECT_COUNT = 127;

    public Values {
      objects = List.copyOf(objects);
      GridFormat.checkRange("objectCount", objects.size(), 1, MAX_OBJECT_COUNT);
      FrameObjects.checkObjects(objects);
    }

    @Override
    public int getObjectCount() {
      return objects.size();
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(Type.VALUES).putEnum(evidence).putBoolean(hasTimeTag);
      FrameObjects.writeObjects(encoder, objects);
    }
  }

  /**
   * States that the earlier records hold all that the outstation had queued at some time.
   *
   * @param timeMicros a lower bound of that agreed time
   */
  record Heartbeat(long timeMicros) implements ConnectionRecord {
    public Heartbeat {
      GridFormat.checkCounter("timeMicros", timeMicros);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(Type.HEARTBEAT).putLong(timeMicros);
    }
  }

  /** The outstation has terminated a station interrogation. */
  record InterrogationEnd() implements ConnectionRecord {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(Type.INTERROGATION_END);
    }
  }

  /**
   * Values may be missing, since the outstation has restarted or sent a malformed frame.
   *
   * @param mayHideChange false if only polled values are missing. Otherwise each point is not
   *     topical until its next value.
   */
  record DataLoss(boolean mayHideChange) implements ConnectionRecord {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(Type.DATA_LOSS).putBoolean(mayHideChange);
    }
  }

  /**
   * The last record. It releases the lease.
   *
   * @param isClean whether the outstation is known to have seen the connection close
   */
  record End(boolean isClean, DisconnectCause cause) implements ConnectionRecord {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(Type.END).putBoolean(isClean).putEnum(cause);
    }
  }

  static ConnectionRecord decode(byte[] bytes) {
    return GridFormat.decode(bytes, ConnectionRecord::readFrom);
  }

  static ConnectionRecord readFrom(Decoder decoder) {
    return switch (decoder.getEnum(Type.values())) {
      case VALUES ->
          new Values(
              decoder.getEnum(Evidence.values()),
              decoder.getBoolean(),
              FrameObjects.readObjects(decoder));
      case HEARTBEAT -> new Heartbeat(decoder.getCounter());
      case INTERROGATION_END -> new InterrogationEnd();
      case DATA_LOSS -> new DataLoss(decoder.getBoolean());
      case END -> new End(decoder.getBoolean(), decoder.getEnum(DisconnectCause.values()));
    };
  }
}
