package io.gridcast.gateway.iec104;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Joins consecutive ASDUs of values with equal headers, so that they share a frame. */
public final class AsduPacker {
  /** A frame has 6 further bytes before its ASDU. */
  private static final int MAX_OBJECTS_BYTES = LinkLayer.MAX_FRAME_BYTES - 6 - Asdu.HEADER_BYTES;

  private final Asdu first;
  private final ByteArrayOutputStream objects;
  private int objectCount;

  public AsduPacker(Asdu first) {
    this.first = first;
    objects = new ByteArrayOutputStream(MAX_OBJECTS_BYTES);
    objects.writeBytes(first.objects());
    objectCount = first.getObjectCount();
  }

  public static List<Asdu> packAll(List<Asdu> asdus) {
    List<Asdu> packed = new ArrayList<>();
    for (int index = 0; index < asdus.size(); ) {
      AsduPacker packer = new AsduPacker(asdus.get(index++));
      while (index < asdus.size() && packer.tryAdd(asdus.get(index))) {
        index++;
      }
      packed.add(packer.toAsdu());
    }
    return packed;
  }

  /** No object is so short that the count could exceed its 7 bits. */
  public boolean tryAdd(Asdu next) {
    if (next.typeId() != first.typeId()
        || next.causeOctet() != first.causeOctet()
        || next.originator() != first.originator()
        || next.commonAddress() != first.commonAddress()
        || objects.size() + next.objects().length > MAX_OBJECTS_BYTES
        || MonitorType.findType(next.typeId()) == null) {
      return false;
    }
    objects.writeBytes(next.objects());
    objectCount += next.getObjectCount();
    return true;
  }

  public Asdu toAsdu() {
    return new Asdu(
        first.typeId(),
        objectCount,
        first.causeOctet(),
        first.originator(),
        first.commonAddress(),
        objects.toByteArray());
  }
}
