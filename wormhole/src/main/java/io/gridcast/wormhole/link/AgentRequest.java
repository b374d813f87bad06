package io.gridcast.wormhole.link;

import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;

/**
 * What a wormhole asks of its host's agent, in frames of {@link AgentFrame#FRAME_BYTES}. The
 * requests of one endpoint take effect in order.
 */
public sealed interface AgentRequest extends Encodable {
  /** {@code token} names the Unix socket, or starts the TCP connection. It is valid once. */
  record Start(ReplicaLaunch launch, long token) implements AgentRequest {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(0).putInt(launch.shard()).putLong(launch.incarnation());
      encoder.putByte(launch.endpoint()).putBoolean(launch.wipesDirectory());
      encoder.putBoolean(launch.readsKeptDirectory()).put(launch.image()).putLong(token);
    }
  }

  /** The replica has written to its socket, so its process exists below the wrappers. */
  record Watch(ReplicaEndpoint endpoint) implements AgentRequest {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).put(endpoint);
    }
  }

  /** Kills the process tree, if there is one, and is answered by {@link AgentFrame.Exited}. */
  record Kill(ReplicaEndpoint endpoint) implements AgentRequest {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).put(endpoint);
    }
  }

  /** Erases the directory, if there is one. */
  record Erase(ReplicaEndpoint endpoint) implements AgentRequest {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(3).put(endpoint);
    }
  }

  /** Asks whether the host can start {@code image}. */
  record CheckImage(long checkNumber, Digest image) implements AgentRequest {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putLong(checkNumber).put(image);
    }
  }

  default byte[] encodeFrame() {
    return new Encoder(AgentFrame.FRAME_BYTES).put(this).toPaddedBytes();
  }
}
