package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.engine.ImportTarget;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves every verified piece of a shard's files, also of those that are being imported. */
record FileExporter(List<ImportTarget> targets, FileImporter importer) {
  /** A decoded request. */
  record Request(int requestId, @Nullable BlockFile file, int pieceIndex, boolean isStaged) {
    /** Runs on a worker. */
    Response readResponse(FrameBuffers buffers) {
      int pieceBytes = file == null ? 0 : file.getStoredPieceBytes(pieceIndex);
      byte[] buffer = buffers.takeBuffer(PieceResponse.HEADER_BYTES + pieceBytes);
      PieceResponse.writeHeader(buffer, requestId);
      boolean isRead =
          file != null
              && pieceBytes > 0
              && file.tryExportPiece(pieceIndex, buffer, PieceResponse.HEADER_BYTES, pieceBytes);
      return new Response(buffer, PieceResponse.HEADER_BYTES + (isRead ? pieceBytes : 0), isStaged);
    }
  }

  /** {@code isStaged} is true for a piece that correct members may lack too. */
  record Response(byte[] buffer, int frameBytes, boolean isStaged) {}

  /** Returns an exporter of the groups that the administrator with {@code key} may read. */
  FileExporter restrictTo(VerificationKey key) {
    return new FileExporter(
        targets.stream().filter(target -> target.hasGrant(key)).toList(), importer);
  }

  /** Runs on the transfer thread, and throws {@link MalformedDataException}. */
  Request decodeRequest(byte[] frame) {
    PieceRequest request = Decoder.decode(frame, PieceRequest::readFrom);
    boolean isStaged = targets.stream().anyMatch(target -> target.isStaged(request.file()));
    return new Request(request.requestId(), findFile(request), request.pieceIndex(), isStaged);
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
