package io.gridcast.upgrade;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Lists of byte arrays between the upgrade and its replay process. It depends on the JDK alone. */
final class ReplayChannel {
  /** What the replay process asks for. Only the first four are answered. */
  enum Call {
    NEXT_ENTRY,
    GET,
    SCAN,
    MEMTABLE_BYTES,
    PUT,
    DELETE,
    CHECKPOINT,
    FINISH
  }

  private static final int MAX_FIELD_BYTES = 4 << 20;

  private final DataInputStream input;
  private final DataOutputStream output;

  ReplayChannel(InputStream input, OutputStream output) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.output = new DataOutputStream(new BufferedOutputStream(output));
  }

  void writeFields(List<byte[]> fields) throws IOException {
    output.writeInt(fields.size());
    for (byte[] field : fields) {
      output.writeInt(field.length);
      output.write(field);
    }
  }

  void flushOutput() throws IOException {
    output.flush();
  }

  List<byte[]> readFields(int maxFieldCount) throws IOException {
    flushOutput();
    List<byte[]> fields = new ArrayList<>();
    for (int count = readLength(maxFieldCount); count > 0; count--) {
      byte[] field = new byte[readLength(MAX_FIELD_BYTES)];
      input.readFully(field);
      fields.add(field);
    }
    return fields;
  }

  private int readLength(int maxLength) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > maxLength) {
      throw new IOException("length=" + length + " exceeds maxLength=" + maxLength);
    }
    return length;
  }
}
