package io.gridcast.replica.process.training;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Plays the wormholes for the replicas of a {@link TrainingRun}. It trusts them and stores nothing,
 * and only drives them through the notices that a real cell sends.
 */
final class TrainingWormhole {
  private final Identity identity = Identity.generate();
  private final Map<Integer, SocketChannel> socketsBySlot = new TreeMap<>();
  private final Map<WormholeCall, Set<Integer>> votersByVote = new HashMap<>();
  private final List<LogEntry> log = new ArrayList<>();

  private final long startNanos = BootClock.getNanos();
  private final Digest application;
  private View view = View.INITIAL;
  private Checkpoint checkpoint = Checkpoint.INITIAL;

  TrainingWormhole(Digest application) {
    this.application = application;
  }

  VerificationKey getKey() {
    return identity.getKey();
  }

  synchronized boolean isMember(int slot) {
    return view.isMember(slot);
  }

  synchronized boolean hasCheckpoint() {
    return checkpoint.index() > 0;
  }

  /** Binds {@code path}, and returns the task that serves the replica that connects to it. */
  TrainingRun.Task listen(int slot, Path path) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(path));
    return () -> {
      try (server;
          SocketChannel socket = server.accept()) {
        socket.write(ByteBuffer.wrap(IncarnationKey.generateKey().encode()));
        ByteBuffer frame = ByteBuffer.allocate(WormholeCall.FRAME_BYTES);
        while (socket.read(frame) >= 0) {
          if (!frame.hasRemaining()) {
            handleCall(slot, socket, WormholeCall.readFrom(new Decoder(frame.array())));
            frame.clear();
          }
        }
      }
    };
  }

  private synchronized void handleCall(int slot, SocketChannel socket, WormholeCall call)
      throws IOException {
    if (call instanceof WormholeCall.Hello hello) {
      commitView(slot, new Member(Member.State.JOINING, 1, hello.key()));
      sendNotice(
          socket,
          new WormholeNotice.Welcome(
              HistoryId.UPGRADED, view, log.size(), checkpoint, application));
      for (LogEntry entry : log.subList((int) checkpoint.index(), log.size())) {
        sendNotice(socket, entry);
      }
      socketsBySlot.put(slot, socket);
    } else if (call instanceof WormholeCall.Synced && !view.isMember(slot)) {
      commitView(slot, new Member(Member.State.MEMBER, 1, view.slots().get(slot).key()));
    } else if (call instanceof WormholeCall.CertificateRequest request) {
      ViewCertificate certificate =
          new ViewCertificate(
              HistoryId.UPGRADED,
              0,
              view,
              log.size(),
              getTimestampMicros(),
              0,
              List.of(),
              request.nonceRoot(),
              slot,
              new byte[0]);
      sendNotice(socket, new WormholeNotice.Certificate(certificate.signWith(identity)));
    } else if (call instanceof WormholeCall.Vote vote) {
      if (vote.viewNumber() == view.number()
          && vote.checkpointIndex() == checkpoint.index()
          && addVote(slot, vote)) {
        votersByVote.remove(vote);

        commitEntry(
            new LogEntry.BatchCommitted(log.size() + 1L, getTimestampMicros(), vote.digest()));
      }
    } else if (call instanceof WormholeCall.CheckpointVote vote
        && addVote(slot, vote)
        && vote.checkpoint().index() > checkpoint.index()) {
      checkpoint = vote.checkpoint();
      commitEntry(
          new LogEntry.CheckpointCommitted(log.size() + 1L, getTimestampMicros(), checkpoint));
    }
  }

  private boolean addVote(int slot, WormholeCall vote) {
    Set<Integer> voters = votersByVote.computeIfAbsent(vote, unused -> new HashSet<>());
    voters.add(slot);
    return voters.size() >= Thresholds.QUORUM;
  }

  private void commitView(int slot, Member member) throws IOException {
    view = view.replaceSlot(slot, member);

    commitEntry(new LogEntry.ViewCommitted(log.size() + 1L, getTimestampMicros(), 0, view, 0));
  }

  private void commitEntry(LogEntry entry) throws IOException {
    log.add(entry);
    for (SocketChannel socket : socketsBySlot.values()) {
      sendNotice(socket, entry);
    }
  }

  private long getTimestampMicros() {
    return TimeUnit.NANOSECONDS.toMicros(BootClock.getNanos() - startNanos);
  }

  private static void sendNotice(SocketChannel socket, WormholeNotice notice) throws IOException {
    socket.write(ByteBuffer.wrap(new Encoder(128).putBytes(notice.encode()).toBytes()));
  }
}
