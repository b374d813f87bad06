package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Reports;
import io.gridcast.wormhole.log.ControlMessage.ReportsLost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries reports to the leader. The application repeats them too, but too slowly for the hundreds
 * of votes that a short outage of a link loses.
 */
final class ReportChannel {
  /** About an election's duration, at a frame or two each millisecond. */
  private static final int WINDOW_FRAMES = 256;

  private record EarlyReports(int sender, long term, byte[] bytes) {}

  private final LogApplication application;
  private final BiConsumer<Integer, ControlMessage> transmitter;
  private final @Nullable Reports[] sentReports = new Reports[WINDOW_FRAMES];

  /** From hosts that voted for this one while it was not their term's leader. */
  private final List<EarlyReports> earlyReports = new ArrayList<>();

  private long firstNumber = 1;
  private long sentNumber;

  ReportChannel(LogApplication application, BiConsumer<Integer, ControlMessage> transmitter) {
    this.application = application;
    this.transmitter = transmitter;
  }

  void sendReports(int leaderHost, byte[] bytes) {
    Reports reports = new Reports(firstNumber, ++sentNumber, bytes);
    sentReports[(int) (sentNumber % WINDOW_FRAMES)] = reports;
    transmitter.accept(leaderHost, reports);
  }

  /** Asks once for the frames that {@code reports} shows to be lost. */
  void onReports(int sender, Peers.Peer peer, long senderTerm, boolean isLeader, Reports reports) {
    long startNumber = Math.max(reports.firstNumber(), peer.reportNumber + 1);
    if (reports.number() > startNumber) {
      peer.lossCount++;
      transmitter.accept(sender, new ReportsLost(startNumber, reports.number()));
    }
    peer.reportNumber = Math.max(peer.reportNumber, reports.number());
    if (isLeader) {
      application.onReports(sender, reports.bytes());
    } else if (earlyReports.size() < Thresholds.SLOT_COUNT * WINDOW_FRAMES) {
      earlyReports.add(new EarlyReports(sender, senderTerm, reports.bytes()));
    }
  }

  void onReportsLost(int leaderHost, ReportsLost lost) {
    long endNumber = Math.min(lost.endNumber(), sentNumber + 1);
    for (long number = Math.max(lost.startNumber(), sentNumber - WINDOW_FRAMES + 1);
        number < endNumber;
        number++) {
      transmitter.accept(
          leaderHost, Objects.requireNonNull(sentReports[(int) (number % WINDOW_FRAMES)]));
    }
  }

  void onLeaderChanged(long term, boolean isLeader) {
    firstNumber = sentNumber + 1;
    application.onCoordinatorChanged();
    earlyReports.removeIf(early -> early.term < term);
    if (isLeader) {
      for (EarlyReports early : earlyReports) {
        application.onReports(early.sender, early.bytes);
      }
      earlyReports.clear();
    }
  }
}
