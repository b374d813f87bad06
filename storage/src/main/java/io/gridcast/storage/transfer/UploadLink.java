package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.link.Link;
import io.gridcast.storage.blockfile.BlockFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves an administrator's files to one member, which chooses the pieces. */
final class UploadLink extends MemberLink {
  private static final int MAX_CONCURRENT_READS = 2;

  private final TransferContext context;
  private final Function<Digest, @Nullable BlockFile> files;
  private final FrameBuffers buffers;
  private final Deque<PieceRequest> requests = new ArrayDeque<>();
  private int readCount;

  UploadLink(TransferContext context, int slot, Function<Digest, @Nullable BlockFile> files) {
    super(context.ports().network(), slot, LinkRouter.UPLOAD_HELLO, PieceRequest.FRAME_BYTES);
    this.context = context;
    this.files = files;
    buffers = new FrameBuffers(context.format());
  }

  @Override
  void handleFrame(byte[] frame) {
    if (requests.size() == PieceRequest.WINDOW) {
      throw new MalformedDataException("requestCount exceeds window=" + PieceRequest.WINDOW);
    }
    requests.add(Decoder.decode(frame, PieceRequest::readFrom));
  }

  @Override
  void clearState() {
    requests.clear();
  }

  @Override
  void poll(long nowNanos) {
    super.poll(nowNanos);
    Link link = findLink();
    while (link != null
        && !requests.isEmpty()
        && readCount < MAX_CONCURRENT_READS
        && link.getQueuedBytes() <= PieceRequest.WINDOW * context.format().pieceBytes()) {
      startRead(link, requests.remove());
    }
  }

  private void startRead(Link link, PieceRequest piece) {
    FileExporter.Request request =
        new FileExporter.Request(
            piece.requestId(), files.apply(piece.file()), piece.pieceIndex(), true);
    readCount++;
    context
        .tasks()
        .execute(
            () -> {
              FileExporter.Response response = request.readResponse(buffers);
              context.mailbox().postAction(nowNanos -> sendResponse(link, response));
            });
  }

  private void sendResponse(Link link, FileExporter.Response response) {
    readCount--;
    link.sendBuffer(
        response.buffer(), response.frameBytes(), () -> buffers.releaseBuffer(response.buffer()));
  }
}
