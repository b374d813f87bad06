package io.gridcast.gateway;

import java.io.IOException;
import java.nio.ByteBuffer;

/** One non-blocking TCP connection to the outstation at a time. */
public interface OutstationPort {
  /** Starts a connection attempt. */
  void openConnection() throws IOException;

  /** Returns whether the attempt has succeeded, and throws if it has failed. */
  boolean finishConnection() throws IOException;

  /**
   * Returns the number of bytes read, or -1 at the end of the stream.
   *
   * @throws java.net.SocketException if the outstation has reset the connection
   */
  int readBytes(ByteBuffer target) throws IOException;

  /**
   * Writes a whole frame without queueing it. Returns false, having written nothing, if {@code
   * deadlineNanos} has passed.
   */
  boolean writeFrame(ByteBuffer frame, long deadlineNanos) throws IOException;

  /** Sends FIN. The connection stays readable. */
  void shutDownOutput() throws IOException;

  /** Records that the open connection has never worked, so its address is tried last. */
  void recordAddressFailure();

  /** Resets the connection or cancels the attempt, if there is one. Unsent bytes are discarded. */
  void closeConnection();
}
