package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An authorized substation that sends each replica all that it may, and changes its tactic every
 * two seconds. It writes only its own points and raises no alarm. It has no I/O, thread or clock.
 */
public final class HostileClient implements LinkListener {
  /** The ways of abusing a group. */
  public enum Tactic {
    /** Each replica gets other requests as their sole recipient, so that every member proposes. */
    SPREAD,
    /** Each replica gets another body for the same sequence number. */
    EQUIVOCATE,

    /** Within its limits, one request goes to 4 members, so that 3 fetch, and another to 3. */
    SPLIT,
    /** Only 2 members get requests, with wrong signatures, which use up their direct votes. */
    MINORITY,
    /** Wrong signatures, gaps in the sequence, and malformed frames. */
    INVALID,
    /** Requests with the most operations. */
    MANY_OPERATIONS,
    /** Requests of nearly the largest size. */
    LARGE,
    /** A new session for each request, so that each evicts another. */
    NEW_SESSIONS,
    /** Retries, urgent leases, and subscriptions that restart. */
    REPEAT,
    /** Each replica gets other requests to vote for, so that every member hedges. */
    PARTIAL
  }

  /** Hostile replicas recognize an accomplice by sessions from here on. */
  public static final long FIRST_SESSION = 0x3bad_0000_0000_0000L;

  private static final long TACTIC_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ROUND_NANOS = TimeUnit.MICROSECONDS.toNanos(2500);

  /** Keeps both sides together within the client's limits. */
  private static final long SPLIT_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int LARGE_OPERATION_COUNT = 4;
  private static final int POINT_COUNT = 256;

  /** Their requests ask for a proposal at once. */
  private static final Set<Tactic> SOLE_RECIPIENT_TACTICS =
      Set.of(Tactic.SPREAD, Tactic.MANY_OPERATIONS, Tactic.LARGE, Tactic.NEW_SESSIONS);

  private final Credential credential;
  private final Signer signer;
  private final Network network;
  private final SplittableRandom random;
  private final List<Tactic> tactics;
  private final @Nullable Link[] links = new Link[Thresholds.SLOT_COUNT];
  private final long[] dialNanos = new long[Thresholds.SLOT_COUNT];
  private final int[] endpoints = new int[Thresholds.SLOT_COUNT];
  private final long[] sequences = new long[Thresholds.SLOT_COUNT];
  private final long[] openSessions = new long[Thresholds.SLOT_COUNT];
  private final AtomicLong actionCount = new AtomicLong();

  /** Null until a replica announces it. A request signed before then would be invalid. */
  private @Nullable HistoryId historyId;

  private @Nullable View view;
  private int tacticIndex = -1;
  private long firstSession = FIRST_SESSION;
  private long nextTacticNanos = Long.MIN_VALUE;
  private long nextRoundNanos = Long.MIN_VALUE;
  private byte[] lastSubmission = new byte[0];

  /** Creates a client that uses every tactic, in an order that {@code seed} determines. */
  public HostileClient(Credential credential, Signer signer, Network network, long seed) {
    this(credential, signer, network, seed, List.of(Tactic.values()));
  }

  public HostileClient(
      Credential credential, Signer signer, Network network, long seed, List<Tactic> tactics) {
    this.credential = credential;
    this.signer = signer;
    this.network = network;
    this.random = new SplittableRandom(seed + credential.client().index());
    this.tactics = new ArrayList<>(tactics);
    Collections.shuffle(this.tactics, new Random(seed));
    Arrays.fill(dialNanos, Long.MIN_VALUE);
  }

  static boolean isAccomplice(Request request) {
    return request.session() >>> Integer.SIZE == FIRST_SESSION >>> Integer.SIZE;
  }

  /** Returns how many frames it has sent. Thread-safe. */
  public long getActionCount() {
    return actionCount.get();
  }

  /** Does the work that is due, and returns when to poll again. */
  public long poll(long nowNanos) {
    if (nowNanos < nextRoundNanos) {
      return nextRoundNanos;
    }
    if (nowNanos >= nextTacticNanos) {
      nextTacticNanos = nowNanos + TACTIC_NANOS;
      startNextTactic();
    }
    nextRoundNanos =
        nowNanos + (tactics.get(tacticIndex) == Tactic.SPLIT ? SPLIT_ROUND_NANOS : ROUND_NANOS);
    for (int slot = 0; slot < links.length; slot++) {
      Link link = links[slot];
      if (link == null && nowNanos >= dialNanos[slot]) {
        link = network.connect(Member.getAddressIndex(slot, endpoints[slot]), this);
        link.useSparseHeartbeats();
        link.send(new ClientFrame.Hello(credential).encode());
        link.send(
            new ClientFrame.LeaseRequest(Digest.ZERO, true).encode()); // It names the history.
        links[slot] = link;
        openSessions[slot] = 0;
        dialNanos[slot] = nowNanos + REDIAL_NANOS;
      } else if (link != null
          && historyId != null
          && link.getQueuedBytes() == 0
          && isTarget(slot)) {
        sendFrame(link, tactics.get(tacticIndex), slot);
        actionCount.incrementAndGet();
      }
    }
    return nextRoundNanos;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    try {
      ReplicaFrame decoded = Decoder.decode(frame, ReplicaFrame::readFrom);
      if (decoded instanceof ReplicaFrame.LeaseGrant grant) {
        historyId = grant.certificate().historyId();
      } else if (decoded instanceof ReplicaFrame.ViewUpdate update) {
        historyId = update.certificate().historyId();
        View announced = update.certificate().view();
        if (view == null || announced.number() > view.number()) {
          view = announced;
          Arrays.setAll(endpoints, slot -> announced.slots().get(slot).endpoint());
        }
      }
    } catch (MalformedDataException e) {
      // A hostile replica sent it. The other links announce the history.
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    for (int slot = 0; slot < links.length; slot++) {
      if (link.equals(links[slot])) {
        links[slot] = null;
        endpoints[slot] = view == null ? 1 - endpoints[slot] : endpoints[slot];
      }
    }
  }

  /** New links and sessions keep the last tactic's backlog from delaying the next. */
  private void startNextTactic() {
    tacticIndex = (tacticIndex + 1) % tactics.size();
    firstSession += 1 << 16;
    Arrays.fill(sequences, 0);
    for (int slot = 0; slot < links.length; slot++) {
      Link link = links[slot];
      if (link != null) {
        link.close();
      }
      links[slot] = null;
    }
  }

  private boolean isTarget(int slot) {
    return tactics.get(tacticIndex) != Tactic.MINORITY
        || slot >= links.length - Thresholds.MAX_HOSTILE;
  }

  private void sendFrame(Link link, Tactic tactic, int slot) {
    byte[] frame = createFrame(tactic, slot);
    if (SOLE_RECIPIENT_TACTICS.contains(tactic)
        && Decoder.decode(frame, ClientFrame::readFrom) instanceof ClientFrame.Submit submit) {
      long session = submit.request().request().session();
      if (openSessions[slot] != session) {
        openSessions[slot] = session;
        link.send(new ClientFrame.OpenSession(session, 0).encode());
      }
      frame = ClientFrame.CompactSubmit.compress(submit.request(), true).encode();
    }
    link.send(frame);
  }

  private byte[] createFrame(Tactic tactic, int slot) {
    long sequence = ++sequences[slot];
    long session = firstSession + slot;
    return switch (tactic) {
      case SPREAD, PARTIAL -> createSubmission(session, sequence, createUpdates(1, 0));
      case EQUIVOCATE -> createSubmission(firstSession, sequence, createUpdates(1, 0));

      case SPLIT -> createSplitSubmission(sequence, slot < Thresholds.QUORUM ? 0 : 1);
      case MINORITY ->
          Corruption.flipLastBit(
              createSubmission(session + sequence * links.length, 1, createUpdates(1, 0)));
      case INVALID -> createInvalidFrame(session);
      case MANY_OPERATIONS ->
          createSubmission(session, sequence, createUpdates(Limits.MAX_OPERATIONS_PER_REQUEST, 0));
      case LARGE ->
          createSubmission(
              session,
              sequence,
              createUpdates(LARGE_OPERATION_COUNT, GridFormat.MAX_ATTACHMENT_BYTES));
      case NEW_SESSIONS ->
          createSubmission(session + sequence * links.length, 1, createUpdates(1, 0));
      case REPEAT -> createRepeatedFrame(sequence, slot);
    };
  }

  /** Returns the same frame for every slot of one side. */
  private byte[] createSplitSubmission(long sequence, int side) {
    byte[] update = new PointUpdate(PointId.ofNumber(side), (double) sequence).encode();
    return createSubmission(
        firstSession + side, sequence, List.of(new Operation(Operation.Kind.UPDATE, update)));
  }

  private byte[] createInvalidFrame(long session) {
    int choice = random.nextInt(64);
    byte[] frame =
        createSubmission(session, choice == 0 ? 2 + random.nextInt(1000) : 1, createUpdates(1, 0));
    if (choice == 0) {
      return frame;
    }
    return choice == 1
        ? Arrays.copyOf(frame, random.nextInt(frame.length))
        : Corruption.flipLastBit(frame);
  }

  private byte[] createRepeatedFrame(long sequence, int slot) {
    if (sequence == 1) {
      return createSubmission(
          firstSession + slot, 1, createUpdates(Limits.MAX_OPERATIONS_PER_REQUEST, 0));
    }
    return switch (random.nextInt(3)) {
      case 0 -> lastSubmission;
      case 1 -> new ClientFrame.LeaseRequest(new Digest(random.nextLong(), 0, 0, 0), true).encode();
      default ->
          new ClientFrame.Subscribe(
                  StreamId.values()[random.nextInt(StreamId.values().length)], 1, true)
              .encode();
    };
  }

  private byte[] createSubmission(long session, long sequence, List<Operation> operations) {
    Request request =
        new Request(credential, session, sequence, Long.MAX_VALUE, 0, true, operations);

    lastSubmission =
        new ClientFrame.Submit(
                SignedRequest.sign(request, Objects.requireNonNull(historyId), signer))
            .encode();
    return lastSubmission;
  }

  private List<Operation> createUpdates(int count, int attachmentBytes) {
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      PointUpdate update =
          new PointUpdate(PointId.ofNumber(random.nextInt(POINT_COUNT)), random.nextDouble());
      operations.add(
          new Operation(
              Operation.Kind.UPDATE, update.withAttachment(new byte[attachmentBytes]).encode()));
    }
    return operations;
  }
}
