package io.gridcast.wormhole.process;

import io.gridcast.wormhole.api.Thresholds;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates control datagrams and rejects replays, with no clock and no stored state.
 *
 * <p>Each process has a random session id and numbers its datagrams. A receiver accepts a new
 * session only from a datagram that echoes its current challenge, which it then replaces, so no
 * datagram of an earlier session, or sent to an earlier receiver, is accepted again. A datagram has
 * a tag for each of its sender's keys, and begins with their count.
 */
final class FrameAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";

  private static final int HEADER_BYTES = 3 + 4 * Long.BYTES;
  private static final int TAG_BYTES = 16;

  /** An authentic datagram. If it is not {@code fresh}, its sender may need the challenge. */
  record Opened(int sender, boolean fresh, byte[] frame) {}

  private final class Peer {
    long sentCount;
    long localChallenge = random.nextLong() | 1;
    long remoteChallenge;
    long session;
    long highestNumber;

    /** Bit i is set if number {@code highestNumber - i} may not be accepted again. */
    long seenBits;
  }

  private final int host;
  private List<Mac> macs = List.of();
  private int rotatedHostMask;
  private final SecureRandom random = new SecureRandom();
  private final long session = random.nextLong() | 1;
  private final Peer[] peers = new Peer[Thresholds.SLOT_COUNT];

  FrameAuthenticator(int host, List<byte[]> keys) {
    this.host = host;
    setKeys(keys);
    Arrays.setAll(peers, index -> new Peer());
  }

  /** Returns the hosts that have used the first of the last call's keys as their own first. */
  int setKeys(List<byte[]> keys) {
    macs = keys.stream().map(FrameAuthenticator::createMac).toList();
    int hostMask = rotatedHostMask;
    rotatedHostMask = 1 << host;
    return hostMask;
  }

  byte[] sealFrame(int receiver, byte[] frame) {
    Peer peer = peers[receiver];
    int tagOffset = HEADER_BYTES + frame.length;
    ByteBuffer datagram = ByteBuffer.allocate(tagOffset + macs.size() * TAG_BYTES);
    datagram.put((byte) macs.size()).put((byte) host).put((byte) receiver);
    datagram.putLong(session).putLong(++peer.sentCount);
    datagram.putLong(peer.localChallenge).putLong(peer.remoteChallenge).put(frame);
    macs.forEach(mac -> datagram.put(computeTag(mac, datagram.array(), tagOffset)));
    return datagram.array();
  }

  /** Returns null unless a wormhole of this cell sealed {@code datagram} for this host. */
  @Nullable Opened openDatagram(byte[] datagram) {
    int tagOffset = datagram.length == 0 ? 0 : datagram.length - (datagram[0] & 3) * TAG_BYTES;
    if (tagOffset < HEADER_BYTES || datagram[2] != host || !verifyTags(datagram, tagOffset)) {
      return null;
    }
    int sender = datagram[1];
    Peer peer = peers[sender];
    ByteBuffer header = ByteBuffer.wrap(datagram).position(3);
    long senderSession = header.getLong();
    long number = header.getLong();
    long challenge = header.getLong();
    long echo = header.getLong();
    boolean knownSession = senderSession == peer.session;
    boolean fresh = knownSession ? markSeen(peer, number) : echo == peer.localChallenge;
    if (fresh && !knownSession) {
      peer.session = senderSession;
      peer.highestNumber = number;
      peer.seenBits = -1;
      peer.localChallenge = random.nextLong() | 1;
    }
    if (fresh || !knownSession) {
      peer.remoteChallenge = challenge;
    }
    return new Opened(sender, fresh, Arrays.copyOfRange(datagram, HEADER_BYTES, tagOffset));
  }

  private static boolean markSeen(Peer peer, long number) {
    long distance = peer.highestNumber - number;
    if (distance < 0) {
      peer.seenBits = (-distance < Long.SIZE ? peer.seenBits << -distance : 0) | 1;
      peer.highestNumber = number;
      return true;
    }
    if (distance >= Long.SIZE || (peer.seenBits >>> distance & 1) == 1) {
      return false;
    }
    peer.seenBits |= 1L << distance;
    return true;
  }

  private boolean verifyTags(byte[] datagram, int tagOffset) {
    for (int keyIndex = 0; keyIndex < macs.size(); keyIndex++) {
      byte[] tag = computeTag(macs.get(keyIndex), datagram, tagOffset);
      for (int offset = tagOffset; offset < datagram.length; offset += TAG_BYTES) {
        if (MessageDigest.isEqual(tag, Arrays.copyOfRange(datagram, offset, offset + TAG_BYTES))) {
          rotatedHostMask |= keyIndex == 0 && offset == tagOffset ? 1 << datagram[1] : 0;
          return true;
        }
      }
    }
    return false;
  }

  private static byte[] computeTag(Mac mac, byte[] datagram, int length) {
    mac.update(datagram, 0, length);
    return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
  }

  private static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
    }
  }
}
