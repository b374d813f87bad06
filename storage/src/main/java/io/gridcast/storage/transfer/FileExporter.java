package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.engine.ImportTarget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves every verified piece of a shard's files, also of those that are being imported. */
record FileExporter(List<ImportTarget> targets, FileImporter importer) {
  /** A decoded request. */
  record Request(int requestId, @Nullable BlockFile file, int pieceIndex) {
    /** Runs on a worker. */
    Response readResponse(FrameBuffers buffers) {
      int pieceBytes = file == null ? 0 : file.getStoredPieceBytes(pieceIndex);
      byte[] buffer = buffers.takeBuffer(PieceResponse.HEADER_BYTES + pieceBytes);
      PieceResponse.writeHeader(buffer, requestId);
      boolean isRead =
          file != null
              && pieceBytes > 0
              && file.tryExportPiece(pieceIndex, buffer, PieceResponse.HEADER_BYTES, pieceBytes);
      return new Response(buffer, PieceResponse.HEADER_BYTES + (isRead ? pieceBytes : 0));
    }
  }

  record Response(byte[] buffer, int frameBytes) {}

  /** Runs on the transfer thread, and throws {@link MalformedDataException}. */
  Request decodeRequest(byte[] frame) {
    PieceRequest request = Decoder.decode(frame, PieceRequest::readFrom);
    return new Request(request.requestId(), findFile(request), request.pieceIndex());
  }

  private @Nullable BlockFile findFile(PieceRequest request) {
    BlockFile partialFile = null;
    for (ImportTarget target : targets) {
      BlockFile file = target.getFiles().getCatalog().findFile(request.file());
      if (file != null) {
        return file;
      }
      partialFile =
          partialFile == null ? importer.findPartialFile(target, request.file()) : partialFile;
    }
    return partialFile;
  }
}
