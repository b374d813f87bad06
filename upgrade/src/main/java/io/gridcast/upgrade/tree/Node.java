package io.gridcast.upgrade.tree;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable node of the Merkle B+tree: sorted entries, searched in their encoding. A leaf has
 * level 0. A branch's entry holds a child's first key and its {@link NodeRef}.
 */
public final class Node {
  /** Version, level and entry count. */
  static final int HEADER_BYTES = 6;

  /** The largest node: a leaf with one entry of the largest size. */
  static final int MAX_BYTES = HEADER_BYTES + 2 * Integer.BYTES + 320 + 544 * 1024;

  private static final int VERSION = 1;

  private final byte[] bytes;

  private final int level;
  private final int[] entryOffsets;

  /** A key and its value, or a child's first key and its encoded reference. */
  record Entry(byte[] key, byte[] value) {
    int getEncodedBytes() {
      return 2 * Integer.BYTES + key.length + value.length;
    }
  }

  /** Indexes {@code bytes}, which must match a digest under a trusted root. */
  public Node(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    decoder.expectVersion("state node", VERSION);
    this.bytes = bytes;

    level = decoder.getByte();
    entryOffsets = new int[decoder.getBoundedInt("entryCount", bytes.length)];
    int offset = HEADER_BYTES;
    for (int index = 0; index < entryOffsets.length; index++) {
      entryOffsets[index] = offset;
      offset = skipField(skipField(offset));
    }
  }

  private int skipField(int offset) {
    int maxLength = bytes.length - offset - Integer.BYTES;
    if (maxLength < 0 || Integer.compareUnsigned(getFieldLength(offset), maxLength) > 0) {
      throw new MalformedDataException(
          "the field at offset=" + offset + " exceeds nodeBytes=" + bytes.length);
    }
    return getFieldEnd(offset);
  }

  static byte[] encode(int level, List<Entry> entries, int nodeBytes) {
    Encoder encoder = new Encoder(nodeBytes).putByte(VERSION).putByte(level).putInt(entries.size());
    for (Entry entry : entries) {
      encoder.putBytes(entry.key()).putBytes(entry.value());
    }
    return encoder.toBytes();
  }

  int getByteCount() {
    return bytes.length;
  }

  /** Returns the references of a branch in key order, and none for a leaf. */
  public List<NodeRef> getChildren() {
    List<NodeRef> children = new ArrayList<>();
    for (int index = 0; level > 0 && index < entryOffsets.length; index++) {
      children.add(getChild(index));
    }
    return children;
  }

  /** Returns the reference to this node, whose digest is {@code digest}. */
  public NodeRef createRef(Digest digest) {
    long treeBytes = bytes.length;
    for (NodeRef child : getChildren()) {
      treeBytes += child.treeBytes();
    }
    return new NodeRef(digest, bytes.length, treeBytes);
  }

  int getLevel() {
    return level;
  }

  int getEntryCount() {
    return entryOffsets.length;
  }

  byte[] getKey(int index) {
    return copyField(entryOffsets[index]);
  }

  byte[] getValue(int index) {
    return copyField(getFieldEnd(entryOffsets[index]));
  }

  NodeRef getChild(int index) {
    return Decoder.decode(getValue(index), NodeRef::readFrom);
  }

  /** Compares the key at {@code index} with {@code key}, as unsigned bytes. */
  int compareKey(int index, byte[] key) {
    int keyLength = getFieldLength(entryOffsets[index]);
    int keyOffset = entryOffsets[index] + Integer.BYTES;
    int commonLength = Math.min(keyLength, key.length);
    for (int position = 0; position < commonLength; position++) {
      int difference = (bytes[keyOffset + position] & 0xff) - (key[position] & 0xff);
      if (difference != 0) {
        return difference;
      }
    }
    return keyLength - key.length;
  }

  /** Returns the index of the last entry whose key is at most {@code key}, or -1. */
  int findFloor(byte[] key) {
    int low = 0;
    int high = entryOffsets.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) <= 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private int getFieldEnd(int offset) {
    return offset + Integer.BYTES + getFieldLength(offset);
  }

  // Here and in compareKey, the JDK's methods are several calls deep, which C1 does not flatten.
  private int getFieldLength(int offset) {
    return bytes[offset] << 24
        | (bytes[offset + 1] & 0xff) << 16
        | (bytes[offset + 2] & 0xff) << 8
        | (bytes[offset + 3] & 0xff);
  }

  private byte[] copyField(int offset) {
    return Arrays.copyOfRange(bytes, offset + Integer.BYTES, getFieldEnd(offset));
  }
}
