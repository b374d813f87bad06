package io.gridcast.wormhole.tools;

import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.core.StatusBuilder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Calls a wormhole on its admin socket, one connection per call. Every method throws {@link
 * IOException} if the wormhole is down or does not answer within {@code timeout}, and {@link
 * RefusedException} if it refuses.
 */
public record AdminClient(SocketAddress socket, Duration timeout) {
  public AdminClient(Path socket, Duration timeout) {
    this(UnixDomainSocketAddress.of(socket), timeout);
  }

  /** Returns what {@link #getStatus} interprets. */
  public WormholeExport exportState() throws IOException {
    return sendRequest(
        new AdminRequest(AdminRequest.Operation.GET_STATUS, 0, 0, false, Image.NONE),
        WormholeExport.class);
  }

  public WormholeStatus getStatus() throws IOException {
    WormholeStatus status = StatusBuilder.buildStatus(exportState());
    return Alarms.addAlarms(status, Alarms.listAlarms(status.cell()));
  }

  /**
   * Orders a rebuild, which waits for the shard's rebuild position and the host's transfer limit.
   *
   * @param queueIfUnsafe whether to wait, instead of refusing, when too few other members remain
   * @return the slot's {@code rebuildCount} before this rebuild, which may be one that an earlier
   *     order has started; the rebuild is done when the slot is a member with a higher count and is
   *     no longer {@code ordered}
   */
  public long orderRebuild(int shard, int slot, boolean queueIfUnsafe) throws IOException {
    return sendRequest(
        new AdminRequest(
            AdminRequest.Operation.ORDER_REBUILD, shard, slot, queueIfUnsafe, Image.NONE),
        Long.class);
  }

  /**
   * Proposes the image that each slot gets at its next rebuild. {@link RolloutStatus} has the
   * outcome.
   *
   * @param ignoresFailures whether 2 hosts may fail their check, and the rollout continues after a
   *     slot has failed on the image
   * @return the cell's {@code pinCount} once the proposal is committed
   */
  public long pinImage(Image image, boolean ignoresFailures) throws IOException {
    return sendRequest(
        new AdminRequest(AdminRequest.Operation.PIN_IMAGE, 0, 0, ignoresFailures, image),
        Long.class);
  }

  /**
   * Restarts the shard on the pinned image, whose application applies every entry after the last
   * committed checkpoint again. Results that clients have accepted may change.
   */
  public void orderReplay(int shard) throws IOException {
    sendRequest(
        new AdminRequest(AdminRequest.Operation.ORDER_REPLAY, shard, 0, false, Image.NONE),
        Long.class);
  }

  /** Starts the cell from the reachable hosts' best log. Committed entries may be lost. */
  public void forceColdStart() throws IOException {
    sendRequest(
        new AdminRequest(AdminRequest.Operation.FORCE_COLD_START, 0, 0, false, Image.NONE),
        Long.class);
  }

  /**
   * Returns the next step for a shard whose committed data no running replica supplies. With {@code
   * acceptsDataLoss} it also orders that step, which lapses if the shard's view changes first.
   */
  public ShardRecovery recoverShard(int shard, boolean acceptsDataLoss) throws IOException {
    return sendRequest(
        new AdminRequest(
            AdminRequest.Operation.RECOVER_SHARD, shard, 0, acceptsDataLoss, Image.NONE),
        ShardRecovery.class);
  }

  /** Disconnects the wormhole's host and refuses it, also after a restart, or ends that. */
  public void setFence(boolean isFenced) throws IOException {
    sendRequest(
        new AdminRequest(AdminRequest.Operation.SET_FENCE, 0, 0, isFenced, Image.NONE), Long.class);
  }

  /**
   * Has the wormhole read its key file again.
   *
   * @return a mask of the hosts whose newest control key was this wormhole's at some time between
   *     the last call and this one
   */
  public int reloadKeys() throws IOException {
    return sendRequest(
            new AdminRequest(AdminRequest.Operation.RELOAD_KEYS, 0, 0, false, Image.NONE),
            Long.class)
        .intValue();
  }

  /** The answer is the text of a refusal, and if that is empty, the result. */
  private <T> T sendRequest(AdminRequest request, Class<T> resultType) throws IOException {
    try (SocketChannel channel =
        socket instanceof UnixDomainSocketAddress
            ? SocketChannel.open(StandardProtocolFamily.UNIX)
            : SocketChannel.open()) {
      AdminCodec.closeAfter(channel, timeout);
      channel.connect(socket);
      AdminCodec.writeMessage(new DataOutputStream(Channels.newOutputStream(channel)), request);
      DataInputStream input = new DataInputStream(Channels.newInputStream(channel));
      String refusal = AdminDecoder.readMessage(input, String.class);
      if (!refusal.isEmpty()) {
        throw new RefusedException(refusal);
      }
      return AdminDecoder.readMessage(input, resultType);
    } catch (EOFException e) {
      throw new IOException("socket=" + socket + " was closed without an answer", e);
    } catch (AsynchronousCloseException e) {
      throw new IOException(
          "socket=" + socket + " gave no answer in timeoutMillis=" + timeout.toMillis(), e);
    }
  }
}
