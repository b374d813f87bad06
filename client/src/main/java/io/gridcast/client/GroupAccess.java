package io.gridcast.client;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/** What a client needs in one group: its credential, and the group's addresses and keys. */
public record GroupAccess(Credential credential, GroupDescriptor descriptor) implements Encodable {
  private static final int MAX_HOST_BYTES = 255;
  private static final int MAX_PORT = 65_535;

  public GroupAccess {
    if (credential.group() != descriptor.group()) {
      throw new IllegalArgumentException(
          "credential group="
              + credential.group()
              + " differs from descriptor group="
              + descriptor.group());
    }
    if (descriptor.addresses().size() != Thresholds.SLOT_COUNT
        || descriptor.wormholeKeys().size() != Thresholds.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "group="
              + descriptor.group()
              + " needs "
              + Thresholds.SLOT_COUNT
              + " addresses and wormhole keys");
    }
  }

  public int getGroup() {
    return descriptor.group();
  }

  /** Returns 16 hexadecimal digits that identify the deployment by its authority's initial key. */
  public String getDeploymentId() {
    return Digest.compute(descriptor.authorityKey().encode()).toString().substring(0, 16);
  }

  public void checkKey(VerificationKey key) {
    if (!credential.key().equals(key)) {
      throw new IllegalArgumentException(
          "the credential of " + credential.client() + " is for another key");
    }
  }

  public boolean isInCellOf(GroupAccess other) {
    return descriptor.wormholeKeys().equals(other.descriptor.wormholeKeys())
        && descriptor.authorityKey().equals(other.descriptor.authorityKey());
  }

  static GroupAccess readFrom(Decoder decoder, int bundleVersion) {
    Credential credential = Credential.readFrom(decoder);
    return new GroupAccess(
        credential,
        new GroupDescriptor(
            credential.group(),
            decoder.getList(Thresholds.SLOT_COUNT, GroupAccess::readAddress),
            decoder.getList(Thresholds.SLOT_COUNT, VerificationKey::readFrom),
            VerificationKey.readFrom(decoder),
            bundleVersion == 1 ? CellKeys.INITIAL : CellKeys.readFrom(decoder)));
  }

  @Override
  public void writeTo(Encoder encoder) {
    writeInitialFields(encoder).put(descriptor.rotatedKeys());
  }

  /** Writes the fields of a bundle with version 1, which has no rotated keys. */
  Encoder writeInitialFields(Encoder encoder) {
    encoder.put(credential).putInt(descriptor.addresses().size());
    for (InetSocketAddress address : descriptor.addresses()) {
      encoder.putBytes(address.getHostString().getBytes(StandardCharsets.UTF_8));
      encoder.putInt(address.getPort());
    }
    return encoder.putList(descriptor.wormholeKeys()).put(descriptor.authorityKey());
  }

  private static InetSocketAddress readAddress(Decoder decoder) {
    return InetSocketAddress.createUnresolved(
        new String(decoder.getBytes(MAX_HOST_BYTES), StandardCharsets.UTF_8),
        decoder.getBoundedInt("port", MAX_PORT));
  }
}
