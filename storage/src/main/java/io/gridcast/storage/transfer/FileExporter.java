package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.engine.GroupEngine;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves every verified piece of the groups' files, also of those that are being imported. */
record FileExporter(Map<Integer, GroupEngine> groups, FileImporter importer) implements Exporter {
  @Override
  public int getMaxRequestBytes() {
    return PieceRequest.FRAME_BYTES;
  }

  @Override
  public int getMaxResponseBytes() {
    return importer.getQueue().getMaxResponseBytes();
  }

  @Override
  public Request decodeRequest(byte[] frame) {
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
      return new Response(buffer, PieceResponse.HEADER_BYTES + (isRead ? pieceBytes : 0), 1);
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
