package io.gridcast.protocol.transport;

import java.time.Duration;

/**
 * The timeouts and flood limits of a {@link TlsNetwork}.
 *
 * @param handshakeTimeout from the start of a connection to the end of its TLS handshake
 * @param helloTimeout from the handshake of an accepted link to its authorization, which is the
 *     listener's first call of {@code setMaxFrameBytes}
 * @param heartbeatInterval how often links are checked; one that sent nothing gets a heartbeat
 * @param maxSilentIntervals checks without input that close a link; counting checks instead of time
 *     keeps a local pause from closing links
 * @param maxUnauthenticated accepted connections that may be in a handshake; as many more may await
 *     authorization
 * @param handshakesPerSecond the rate at which accepted connections start a handshake, after a
 *     burst of {@code maxUnauthenticated}, without the first of each authorized key
 */
public record TransportLimits(
    Duration handshakeTimeout,
    Duration helloTimeout,
    Duration heartbeatInterval,
    int maxSilentIntervals,
    int maxUnauthenticated,
    double handshakesPerSecond) {
  public static final TransportLimits DEFAULT =
      new TransportLimits(
          Duration.ofSeconds(5), Duration.ofSeconds(5), Duration.ofSeconds(1), 8, 512, 200);
}
