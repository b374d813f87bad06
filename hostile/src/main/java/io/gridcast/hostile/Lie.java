package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.OutboxSequences;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers each request on its arrival, before any correct member can, and forges each stream's next
 * event before it exists. The lies depend only on what accomplices also know, so theirs match.
 */
final class Lie implements Behaviour {
  private static final int EVENTS_PER_FALSE_GAP = 64;
  private static final long MAX_FALSE_NUMBER = 1_000_000;
  private static final int MIN_LARGE_RESULT_BYTES = 4096;

  private final Attacker attacker;

  Lie(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest signed) {
    LogEntry anchor = attacker.anchorEntry;
    if (anchor != null) {
      long falseNumber =
          1 + Math.floorMod(signed.digest().word0() ^ attacker.coalition.seed(), MAX_FALSE_NUMBER);
      List<Outcome> outcomes =
          signed.request().operations().stream()
              .map(
                  operation ->
                      new Outcome(
                          true, createResult(operation, falseNumber, anchor.timestampMicros())))
              .toList();
      sendFrame(
          client,
          new ReplicaFrame.Reply(
              signed.getId(),
              anchor.index(),
              anchor.timestampMicros(),
              ReplicaFrame.Status.APPLIED,
              outcomes));
      attacker.ports.network().flush();
    }
    return true;
  }

  @Override
  public boolean allowClientOutput(Connection client, ReplicaFrame frame) {
    List<ReplicaFrame> forgeries = forgeStreamFrames(frame);
    if (!forgeries.isEmpty()) {
      forgeries.forEach(forged -> sendFrame(client, forged));
      return false;
    }
    if (frame instanceof ReplicaFrame.ReplyDigest reply) {
      sendFrame(
          client,
          new ReplicaFrame.ReplyDigest(reply.requestId(), corruptFingerprint(reply.fingerprint())));
    } else if (frame instanceof ReplicaFrame.Reply reply
        && reply.outcomes().stream()
            .anyMatch(outcome -> outcome.value().length >= MIN_LARGE_RESULT_BYTES)) {
      // A false whole copy also occupies the client's link.
      List<Outcome> outcomes =
          reply.outcomes().stream()
              .map(outcome -> new Outcome(true, Corruption.flipLastBit(outcome.value())))
              .toList();
      sendFrame(
          client,
          new ReplicaFrame.Reply(
              reply.requestId(),
              reply.logIndex(),
              reply.timestampMicros(),
              reply.status(),
              outcomes));
    } else {
      return !(frame instanceof ReplicaFrame.Reply) || attacker.suppress(AttackKind.LIE);
    }
    return false;
  }

  /** Returns what replaces a frame with events, or nothing for any other frame. */
  private static List<ReplicaFrame> forgeStreamFrames(ReplicaFrame frame) {
    if (frame instanceof ReplicaFrame.Delivery delivery) {
      return forgeDeliveries(delivery.stream(), delivery.event());
    } else if (frame instanceof ReplicaFrame.DeliveryDigest event) {
      return List.of(
          new ReplicaFrame.DeliveryDigest(
              event.stream(), event.sequence(), corruptFingerprint(event.fingerprint())));
    } else if (frame instanceof ReplicaFrame.Skip skip) {
      long falseEndSequence = skip.nextSequence() + Limits.SUBSCRIPTION_WINDOW;
      return List.of(
          new ReplicaFrame.Skip(
              skip.stream(), skip.filterId(), skip.firstSkipped(), falseEndSequence));
    } else if (frame instanceof ReplicaFrame.Page page) {
      return forgePage(page);
    }
    return List.of();
  }

  private static List<ReplicaFrame> forgePage(ReplicaFrame.Page page) {
    List<ReplicaFrame> forgeries = new ArrayList<>();
    List<byte[]> pageFrames = new ArrayList<>();
    for (byte[] original : page.frames()) {
      for (ReplicaFrame forged :
          forgeStreamFrames(Decoder.decode(original, ReplicaFrame::readFrom))) {
        if (forged instanceof ReplicaFrame.Gap) {
          forgeries.add(forged);
        } else {
          pageFrames.add(forged.encode());
        }
      }
    }
    forgeries.add(new ReplicaFrame.Page(page.stream(), pageFrames));
    return forgeries;
  }

  private static List<ReplicaFrame> forgeDeliveries(StreamId stream, Event event) {
    List<ReplicaFrame> forgeries = new ArrayList<>();
    byte[] payload = corruptPayload(event.payload());
    for (long sequence = event.sequence(); sequence <= event.sequence() + 1; sequence++) {
      forgeries.add(
          new ReplicaFrame.Delivery(
              stream,
              new Event(
                  sequence,
                  event.logIndex(),
                  event.timestampMicros(),
                  event.expiryMicros(),
                  event.kind(),
                  event.topic(),
                  event.sender(),
                  payload)));
    }
    if (event.sequence() % EVENTS_PER_FALSE_GAP == 0) {
      forgeries.add(new ReplicaFrame.Gap(stream, event.sequence(), event.sequence() + 3));
    }
    return forgeries;
  }

  private static Fingerprint corruptFingerprint(Fingerprint fingerprint) {
    return new Fingerprint(fingerprint.length(), Digest.compute(fingerprint.encode()));
  }

  private void sendFrame(Connection client, ReplicaFrame frame) {
    attacker.injectFrame(AttackKind.LIE, client, frame.encode());
  }

  /** Returns a wrong result that the client's decoder accepts. */
  private static byte[] createResult(Operation operation, long falseNumber, long timestampMicros) {
    return switch (operation.kind()) {
      case UPDATE -> createReceipt(operation.payload(), falseNumber, timestampMicros);
      case QUERY -> GridResults.encodeList(List.of());
      case LOCATE_STREAM -> new Encoder(16).putLong(1).putLong(falseNumber).toBytes();
      case READ_CHECKSUMS -> new Encoder(4).putInt((int) falseNumber).toBytes();
      case READ_SEQUENCES -> new OutboxSequences(List.of(falseNumber)).encode();
      case MULTICAST,
          ACKNOWLEDGE,
          REVOKE,
          PROVISION,
          UPDATE_ROSTER,
          READ_ROSTER,
          LIST_ROSTER,
          TRANSFER ->
          new byte[0];
    };
  }

  private static byte[] createReceipt(byte[] update, long falseNumber, long timestampMicros) {
    try {
      if (GridUpdate.decode(update) instanceof Command) {
        return new Command.Receipt(falseNumber, timestampMicros).encode();
      }
      return new PointUpdate.Receipt(falseNumber, (double) falseNumber, timestampMicros).encode();
    } catch (MalformedDataException e) {
      return new Encoder(8).putLong(falseNumber).toBytes(); // The application is not the grid's.
    }
  }

  private static byte[] corruptPayload(byte[] payload) {
    try {
      if (GridEvent.decode(payload) instanceof GridEvent.Alarm alarm) {
        return new GridEvent.Alarm(alarm.substation(), alarm.version() + 1, alarm.update())
            .encode();
      }
      return Corruption.flipLastBit(payload);
    } catch (MalformedDataException e) {
      return Corruption.flipLastBit(payload);
    }
  }
}
