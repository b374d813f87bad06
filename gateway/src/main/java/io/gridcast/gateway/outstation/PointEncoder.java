package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.TimeTag;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes point values as ASDUs. Time tags are in UTC. */
record PointEncoder(int commonAddress) {
  /** An ASDU has at most 249 octets, of which the header takes 6. */
  private static final int MAX_OBJECTS_BYTES = 243;

  private static final int MAX_OBJECT_COUNT = 127;
  private static final int SEQUENCE_BIT = 0x80;

  Asdu encodeValue(PointValue value, int cause, @Nullable Instant timeTag) {
    return encodeSequence(List.of(value), cause, timeTag);
  }

  /** Packs each run of values with one type and consecutive addresses into sequences. */
  List<Asdu> encodeValues(List<PointValue> values, int cause) {
    List<Asdu> asdus = new ArrayList<>();
    int startIndex = 0;
    while (startIndex < values.size()) {
      PointValue first = values.get(startIndex);
      int maxCount =
          Math.min(
              MAX_OBJECT_COUNT,
              (MAX_OBJECTS_BYTES - Asdu.ADDRESS_BYTES) / first.type().elementBytes);
      int count = 1;
      while (count < maxCount
          && startIndex + count < values.size()
          && values.get(startIndex + count).type() == first.type()
          && values.get(startIndex + count).address() == first.address() + count) {
        count++;
      }
      asdus.add(encodeSequence(values.subList(startIndex, startIndex + count), cause, null));
      startIndex += count;
    }
    return asdus;
  }

  private Asdu encodeSequence(List<PointValue> values, int cause, @Nullable Instant timeTag) {
    PointValue first = values.get(0);
    ByteBuffer objects = ByteBuffer.allocate(MAX_OBJECTS_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    objects.putShort((short) first.address()).put((byte) (first.address() >> 16));
    values.forEach(value -> value.writeElement(objects));
    if (timeTag != null) {
      TimeTag.writeTime(objects, timeTag, ZoneOffset.UTC);
    }
    return new Asdu(
        timeTag == null ? first.type().untaggedTypeId : first.type().taggedTypeId,
        values.size() == 1 ? 1 : SEQUENCE_BIT | values.size(),
        cause,
        commonAddress,
        Arrays.copyOf(objects.array(), objects.position()));
  }
}
