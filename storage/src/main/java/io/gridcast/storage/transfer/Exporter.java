package io.gridcast.storage.transfer;

import io.gridcast.base.MalformedDataException;

/** What a {@link TransferServer} serves, and in which frames. */
interface Exporter {
  /** A decoded request. */
  interface Request {
    /** Runs on a worker. */
    Response readResponse(FrameBuffers buffers);
  }

  /** A frame, and the number of items that were asked for. */
  record Response(byte[] buffer, int frameBytes, int itemCount) {}

  int getMaxRequestBytes();

  int getMaxResponseBytes();

  /** Runs on the transfer thread, and throws {@link MalformedDataException}. */
  Request decodeRequest(byte[] frame);
}
