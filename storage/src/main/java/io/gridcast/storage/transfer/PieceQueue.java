package io.gridcast.storage.transfer;

import io.gridcast.storage.blockfile.FileImport;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pieces that the imports of all groups lack, in the order in which they are asked for. */
final class PieceQueue {
  /** Another file is begun below this many pieces, which is twice what can be requested at once. */
  private static final int MIN_FETCHABLE_PIECES = 128;

  /** Requests alternate between this many files, since Linux serializes the writes to a new one. */
  private static final int INTERLEAVED_FILE_COUNT = 4;

  private final Queue<FileImport> recentFiles = new ArrayDeque<>();
  private final Set<MissingPiece> digestLists = new LinkedHashSet<>();
  private final Set<MissingPiece> pieces = new LinkedHashSet<>();

  void addPiece(MissingPiece piece) {
    (piece.isDigestList() ? digestLists : pieces).add(piece);
  }

  void removePiece(MissingPiece piece) {
    (piece.isDigestList() ? digestLists : pieces).remove(piece);
  }

  boolean hasMissingPieces() {
    return !digestLists.isEmpty() || !pieces.isEmpty();
  }

  void forEachMissingPiece(Consumer<MissingPiece> action) {
    digestLists.forEach(action);
    pieces.forEach(action);
  }

  /** Returns the piece to request next, or null. */
  @Nullable MissingPiece selectPiece(Predicate<MissingPiece> isEligible) {
    int fetchableCount = 0;
    for (MissingPiece piece : pieces) {
      fetchableCount += piece.isUnsupplied() ? 0 : 1;
    }
    MissingPiece digestList =
        fetchableCount < MIN_FETCHABLE_PIECES ? findFirst(digestLists, isEligible) : null;
    MissingPiece piece = findFirst(pieces, isEligible);
    MissingPiece selected =
        digestList == null || (digestList.isUnsupplied() && piece != null) ? piece : digestList;
    if (selected != null && !selected.isDigestList()) {
      recentFiles.add(selected.getFile());
      if (recentFiles.size() == INTERLEAVED_FILE_COUNT) {
        recentFiles.remove();
      }
    }
    return selected;
  }

  /**
   * Prefers a file that has had none of the latest requests. What the peers have lacked comes last,
   * so that retries cannot crowd out the other items.
   */
  private @Nullable MissingPiece findFirst(
      Set<MissingPiece> candidates, Predicate<MissingPiece> isEligible) {
    MissingPiece first = null;
    MissingPiece unsupplied = null;
    for (MissingPiece candidate : candidates) {
      if (!isEligible.test(candidate)) {
        continue;
      }
      if (candidate.isUnsupplied()) {
        unsupplied =
            unsupplied == null || candidate.wasRequestedBefore(unsupplied) ? candidate : unsupplied;
      } else if (!recentFiles.contains(candidate.getFile())) {
        return candidate;
      } else if (first == null) {
        first = candidate;
      }
    }
    return first == null ? unsupplied : first;
  }
}
