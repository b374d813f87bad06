package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.engine.GroupEngine;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves every verified piece of the groups' files, also of those that are being imported. */
record FileExporter(Map<Integer, GroupEngine> groups, FileImporter importer) {
  /** A decoded request. */
  interface Request {
    /** Runs on a worker. */
    Response readResponse(FrameBuffers buffers);
  }

  record Response(byte[] buffer, int frameBytes) {}

  /** Runs on the transfer thread, and throws {@link MalformedDataException}. */
  Request decodeRequest(byte[] frame) {
    PieceRequest request = Decoder.decode(frame, PieceRequest::readFrom);
    BlockFile file = findFile(request);
    return buffers -> {
      int pieceBytes = file == null ? 0 : file.getStoredPieceBytes(request.pieceIndex());
      byte[] buffer = buffers.takeBuffer(PieceResponse.HEADER_BYTES + pieceBytes);
      PieceResponse.writeHeader(buffer, request.requestId());
      boolean isRead =
          file != null
              && pieceBytes > 0
              && file.tryExportPiece(request.pieceIndex(), buffer, PieceResponse.HEADER_BYTES);
      return new Response(buffer, PieceResponse.HEADER_BYTES + (isRead ? pieceBytes : 0));
    };
  }

  private @Nullable BlockFile findFile(PieceRequest request) {
    GroupEngine group = groups.get(request.group());
    if (group == null) {
      return null;
    }
    BlockFile file = group.getDirectory().getCatalog().findFile(request.file());
    return file != null ? file : importer.findPartialFile(group, request.file());
  }
}
