package io.gridcast.replica.process.worker;

import io.gridcast.replica.execution.verified.WorkerSession;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A worker's ends of the pipes. They block, and the JVM halts when the replica closes them. */
final class ReplicaChannel implements WorkerSession.Channel {
  private final DataInputStream input;
  private final OutputStream output;
  private final byte[] header = new byte[WorkerFrame.HEADER_BYTES];

  ReplicaChannel() throws IOException {
    input =
        new DataInputStream(
            new BufferedInputStream(
                new FileInputStream("/proc/self/fd/" + WorkerCommand.INPUT_DESCRIPTOR)));
    output = new FileOutputStream("/proc/self/fd/" + WorkerCommand.OUTPUT_DESCRIPTOR);
  }

  /** Reports the load, and waits until the replica is ready for frames. */
  void endPreamble() throws IOException {
    output.write(0);
    input.readByte();
  }

  void reportAbort(String location) {
    byte[] text = location.getBytes(StandardCharsets.US_ASCII);
    int length = Math.min(text.length, WorkerFrame.Type.ABORT.maxBodyBytes);
    writeBytes(new WorkerFrame(WorkerFrame.Type.ABORT, Arrays.copyOf(text, length)).encodeFrame());
  }

  @Override
  public void send(byte[] message) {
    writeBytes(new WorkerFrame(WorkerFrame.Type.MESSAGE, message).encodeFrame());
  }

  @Override
  public byte[] receive() {
    try {
      input.readFully(header);
      byte[] body = WorkerFrame.allocateFrame(header).body();
      input.readFully(body);
      return body;
    } catch (IOException e) {
      throw haltWorker(e);
    }
  }

  /** Has no buffer, in which a stack overflow could leave part of a frame. */
  private synchronized void writeBytes(byte[] bytes) {
    try {
      output.write(bytes);
    } catch (IOException e) {
      throw haltWorker(e);
    }
  }

  /** The application could catch an exception. */
  private static AssertionError haltWorker(IOException cause) {
    Runtime.getRuntime().halt(0);
    return new AssertionError(cause);
  }
}
