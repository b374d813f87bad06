package io.gridcast.gateway;

import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Verifies that data transfer was started at a heartbeat. A predecessor's late STARTDT can stop it,
 * while test frames are still confirmed, so only a later I frame is proof. A quiet outstation gets
 * a test command, whose confirmation or refusal is such a frame.
 */
final class TransferVerifier {
  /** A link that has an I frame within this time after each heartbeat needs no test command. */
  private static final long TEST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final GatewayContext context;
  private final LinkLayer link;
  private final boolean sendsTestCommands;
  private boolean mayBeStopped;
  private long receivedCountAtFirstTest = -1;
  private long verifiedMicros;

  // As of the last heartbeat.
  private long heartbeatMicros;
  private long receivedCount;
  private boolean wasSettled;
  private long testDueNanos = Long.MAX_VALUE;

  /** {@code mayBeStopped} says whether a predecessor's connection may still be open. */
  TransferVerifier(
      GatewayContext context, LinkLayer link, boolean mayBeStopped, boolean sendsTestCommands) {
    this.sendsTestCommands = sendsTestCommands;
    this.context = context;
    this.link = link;
    this.mayBeStopped = mayBeStopped;
  }

  /** Returns the time of the newest verified heartbeat, or 0 if there is none. */
  long recordHeartbeat(long agreedMicros, boolean isSettled) {
    // At most one test command is unanswered.
    if (heartbeatMicros == 0 || link.getReceivedCount() > receivedCount) {
      verifiedMicros = heartbeatMicros;
      mayBeStopped &=
          !wasSettled; // By then the outstation has closed the predecessor's connection.
      testDueNanos = context.getNanos() + TEST_DELAY_NANOS;
    }
    heartbeatMicros = agreedMicros;
    receivedCount = link.getReceivedCount();
    wasSettled = isSettled;
    return mayBeStopped ? verifiedMicros : agreedMicros;
  }

  boolean isFirstTestUnanswered() {
    return link.getReceivedCount() == receivedCountAtFirstTest;
  }

  void sendTestCommand() throws IOException {
    if (mayBeStopped
        && sendsTestCommands
        && context.getNanos() >= testDueNanos
        && link.getReceivedCount() == receivedCount
        && link.canSendAsdu()) {
      testDueNanos = Long.MAX_VALUE;
      if (receivedCountAtFirstTest < 0) {
        receivedCountAtFirstTest = receivedCount;
      }
      link.sendAsdu(
          context.settings().encoder().encodeTestCommand(context.clock().getWallTime()),
          context.getNanos());
    }
  }
}
