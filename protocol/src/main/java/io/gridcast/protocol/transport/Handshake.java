package io.gridcast.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Drives the TLS handshake of one connected socket. */
final class Handshake {
  /**
   * A correct peer sends under 1 KiB in 5 records, or about 2 KiB with a post-quantum key share.
   */
  private static final int MAX_RECEIVED_BYTES = 4096;

  private static final int MAX_RECEIVED_RECORDS = 16;

  /** The record with the peer's Finished message needs about 20, and key updates may follow it. */
  private static final int MAX_LOOKUPS_PER_RECORD = 100;

  private final TlsChannel channel;
  private int recordCount;
  private int receivedBytes;

  Handshake(SocketChannel socket, SSLEngine engine) throws SSLException {
    this.channel = new TlsChannel(socket, engine);
    engine.beginHandshake();
  }

  TlsChannel getChannel() {
    return channel;
  }

  /** Advances until the handshake completes, which returns true, or must wait for {@code key}. */
  boolean advance(SelectionKey key, ScratchBuffers scratch) throws IOException {
    try {
      channel.receive(scratch);
      boolean complete = exchangeRecords(scratch, channel.beginWrite(scratch));
      channel.retainInput(scratch);
      channel.finishWrite(scratch);
      key.interestOps(
          SelectionKey.OP_READ | (channel.getUnsentBytes() > 0 ? SelectionKey.OP_WRITE : 0));
      return complete; // The link writes what is still unsent.
    } catch (RuntimeException | StackOverflowError e) {
      throw new SSLException("the engine failed on the peer's input", e);
    }
  }

  private boolean exchangeRecords(ScratchBuffers scratch, ByteBuffer records) throws SSLException {
    SSLEngine engine = channel.getEngine();
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> channel.wrapRecord(ByteBuffer.allocate(0), records);
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          boolean hasRecord = channel.hasRecord();
          // Before the engine parses it: some JDKs recurse without a limit into a certificate.
          int byteCount =
              receivedBytes + (hasRecord ? channel.getRecordBytes() : channel.getInputBytes());
          if (byteCount > MAX_RECEIVED_BYTES) {
            throw new SSLException("handshakeBytes=" + byteCount + " exceeds the limit");
          }
          if (!hasRecord) {
            return false;
          }
          receivedBytes = byteCount;
          if (++recordCount > MAX_RECEIVED_RECORDS
              || channel.unwrapRecord(scratch, MAX_LOOKUPS_PER_RECORD).hasRemaining()) {
            throw new SSLException("unexpected record number " + recordCount + " in a handshake");
          }
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return true;
        }
      }
    }
  }
}
