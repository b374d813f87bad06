package io.gridcast.protocol.transport;

import io.gridcast.protocol.crypto.LookupLimiter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * The TLS record layer over a non-blocking socket. One thread at a time owns it, and passes its own
 * scratch buffers. A caller of {@link #receive} must call {@link #retainInput} before that thread
 * serves another channel.
 */
final class TlsChannel {
  private static final int RECORD_HEADER_BYTES = 5;

  private final SocketChannel socket;
  private final SSLEngine engine;
  private ByteBuffer input = ScratchBuffers.EMPTY;
  private ByteBuffer unsent = ScratchBuffers.EMPTY;

  // A busy link leaves a remainder at nearly every read and write, so it reuses their buffers.
  private ByteBuffer spareInput = ScratchBuffers.EMPTY;
  private ByteBuffer spareOutput = ScratchBuffers.EMPTY;

  TlsChannel(SocketChannel socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
  }

  SocketChannel getSocket() {
    return socket;
  }

  SSLEngine getEngine() {
    return engine;
  }

  /** Reads from the socket once, and returns the byte count. */
  int receive(ScratchBuffers scratch) throws IOException {
    ByteBuffer records = scratch.receivedRecords.clear();
    if (input.hasRemaining()) {
      records.put(input);
    }
    input = ScratchBuffers.EMPTY;
    int byteCount = scratch.readRecords(socket);
    if (byteCount < 0) {
      throw new EOFException("the peer closed the connection");
    }
    input = records.flip();
    return byteCount;
  }

  void retainInput(ScratchBuffers scratch) {
    input = scratch.retainRemaining(input, spareInput);
    spareInput = input.hasRemaining() ? input : spareInput;
  }

  void releaseSpareBuffers() {
    spareInput = ScratchBuffers.EMPTY;
    spareOutput = ScratchBuffers.EMPTY;
  }

  /** Returns whether a whole record has been received and not yet decrypted. */
  boolean hasRecord() throws SSLException {
    if (input.remaining() < RECORD_HEADER_BYTES) {
      return false;
    }
    int recordBytes = getRecordBytes();
    if (recordBytes > ScratchBuffers.MAX_RECORD_BYTES) {
      throw new SSLException("recordBytes=" + recordBytes + " exceeds the TLS limit");
    }
    return input.remaining() >= recordBytes;
  }

  /** Returns the length of the record that {@link #hasRecord} found. */
  int getRecordBytes() {
    return RECORD_HEADER_BYTES + input.getChar(input.position() + 3);
  }

  /**
   * Decrypts the record that {@link #hasRecord} found, and returns its application data. It fails
   * once the record has cost {@code maxLookupCount} lookups; see {@link LookupLimiter}.
   */
  ByteBuffer unwrapRecord(ScratchBuffers scratch, int maxLookupCount) throws SSLException {
    ByteBuffer plaintext = scratch.receivedPlaintext.clear();
    SSLEngineResult result;
    LookupLimiter.setLimit(maxLookupCount);
    try {
      result = engine.unwrap(input, plaintext);
    } finally {
      LookupLimiter.removeLimit();
    }
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("unwrap status=" + result.getStatus());
    }
    return plaintext.flip();
  }

  /** Appends one record to {@code records}: from {@code plaintext}, or one of the engine's own. */
  void wrapRecord(ByteBuffer plaintext, ByteBuffer records) throws SSLException {
    SSLEngineResult result = engine.wrap(plaintext, records);
    // A server that issues no ticket ends its handshake with an empty wrap.
    boolean progressed =
        result.bytesProduced() > 0
            || result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.FINISHED;
    if (result.getStatus() != SSLEngineResult.Status.OK || !progressed) {
      throw new SSLException("wrap status=" + result.getStatus() + " produced no record");
    }
  }

  /** Returns the buffer for outgoing records. It starts with those that are still unsent. */
  ByteBuffer beginWrite(ScratchBuffers scratch) {
    ByteBuffer records = scratch.outgoingRecords.clear();
    if (unsent.hasRemaining()) {
      records.put(unsent);
    }
    return records;
  }

  /** Writes the buffer of {@link #beginWrite} with one system call, and returns the byte count. */
  int finishWrite(ScratchBuffers scratch) throws IOException {
    ByteBuffer records = scratch.outgoingRecords.flip();
    int byteCount = records.hasRemaining() ? scratch.writeRecords(socket) : 0;
    unsent = scratch.retainRemaining(records, spareOutput);
    spareOutput = unsent.hasRemaining() ? unsent : spareOutput;
    return byteCount;
  }

  int getUnsentBytes() {
    return unsent.remaining();
  }

  int getInputBytes() {
    return input.remaining();
  }

  boolean hasInput() {
    return input.hasRemaining();
  }
}
