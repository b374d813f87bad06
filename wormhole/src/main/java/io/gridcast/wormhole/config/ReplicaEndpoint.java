package io.gridcast.wormhole.config;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Member;

/**
 * One of the two sets of resources that a host has for a shard's replicas: a socket, a directory, a
 * user, ports and control groups. A successor uses the set that its predecessor does not.
 */
public record ReplicaEndpoint(int shard, int index) implements Encodable {
  public static ReplicaEndpoint readFrom(Decoder in) {
    return new ReplicaEndpoint(in.getInt(), readIndex(in));
  }

  public static int readIndex(Decoder in) {
    return Decoder.checkRange("endpoint", in.getByte(), Member.ENDPOINT_COUNT - 1);
  }

  public String getDirectoryName() {
    return "shard-" + shard + (index == 0 ? "" : "_" + index);
  }

  public ReplicaEndpoint getOther() {
    return new ReplicaEndpoint(shard, 1 - index);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(shard).putByte(index);
  }

  @Override
  public String toString() {
    return shard + "_" + index;
  }
}
