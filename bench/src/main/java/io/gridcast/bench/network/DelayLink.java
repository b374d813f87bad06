package io.gridcast.bench.network;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that returns each packet of a TUN device to it after a delay, or loses it. The device
 * is its standard input. It stands in for netem, which many kernels lack. See
 * journal/grid-conditions.md.
 */
public final class DelayLink {
  static final int MTU = 1500;

  /**
   * Opens the device, for which Java lacks the ioctls: TUNSETIFF with IFF_TUN, IFF_NO_PI and
   * IFF_VNET_HDR, and TUNSETOFFLOAD with TUN_F_CSUM and TUN_F_TSO4.
   */
  private static final String OPEN_DEVICE =
      """
      use Fcntl;
      open(STDIN, "+<", "/dev/net/tun") or die "/dev/net/tun: $!";
      ioctl(STDIN, 0x400454ca, my $request = pack("Z16 s x22", shift, 0x5001)) or die "TUNSETIFF: $!";
      ioctl(STDIN, 0x400454d0, 3) or die "TUNSETOFFLOAD: $!";
      fcntl(STDIN, F_SETFL, O_NONBLOCK) or die "F_SETFL: $!";
      exec @ARGV or die "$ARGV[0]: $!";
      """;

  /** A delay of 50 ms at 5 Gbit/s. Further packets wait in the device's queue. */
  private static final int BUFFER_BYTES = 32 << 20;

  /** A packet's delay is off by at most one tick. A wake-up for each would cost twice the CPU. */
  private static final int TICKS_PER_DELAY = 25;

  private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long MAX_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private record Packet(int offset, int length, long dueNanos) {}

  private final ByteBuffer ring = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private int freeOffset;

  private DelayLink() {}

  /** Starts the process, which ends with the calling thread. It prints a line once it is ready. */
  static Process startProcess(String device, double oneWayMillis, double lossPercent, long seed)
      throws IOException {
    return new ProcessBuilder(
            "setpriv",
            "--pdeathsig",
            "KILL",
            "perl",
            "-e",
            OPEN_DEVICE,
            device,
            PrivateNamespace.getJavaProgram(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Xms16m",
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            DelayLink.class.getName(),
            Long.toString(Math.round(oneWayMillis * 1e6)),
            Double.toString(lossPercent / 100),
            Long.toString(seed))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Takes the delay in nanoseconds, the fraction of segments to lose, and a seed. */
  public static void main(String[] arguments) throws IOException {
    long delayNanos = Long.parseLong(arguments[0]);
    double lossFraction = Double.parseDouble(arguments[1]);
    SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[2]));
    SegmentFilter filter = new SegmentFilter(() -> random.nextDouble() < lossFraction);
    DelayLink link = new DelayLink();
    long tickNanos =
        Math.max(MIN_TICK_NANOS, Math.min(MAX_TICK_NANOS, delayNanos / TICKS_PER_DELAY));
    try (FileChannel input = new FileInputStream(FileDescriptor.in).getChannel();
        FileChannel output = new FileOutputStream(FileDescriptor.in).getChannel()) {
      System.out.println("ready");
      while (true) {
        long startNanos = System.nanoTime();
        // On average a packet waits half a tick for its read, and another half for its write.
        link.readPackets(input, startNanos + delayNanos - tickNanos);
        link.writePackets(output, filter);
        LockSupport.parkNanos(startNanos + tickNanos - System.nanoTime());
      }
    }
  }

  private void readPackets(FileChannel device, long dueNanos) throws IOException {
    for (long startNanos = System.nanoTime(), elapsedNanos = 0;
        elapsedNanos < MAX_TICK_NANOS && tryReserveSpace();
        elapsedNanos = System.nanoTime() - startNanos) {
      int length = device.read(ring.slice(freeOffset, SegmentFilter.MAX_PACKET_BYTES));
      if (length <= 0) {
        return;
      }
      packets.add(new Packet(freeOffset, length, dueNanos + elapsedNanos));
      freeOffset += length;
    }
  }

  /** Returns whether the largest packet fits at {@code freeOffset}, which may wrap around. */
  private boolean tryReserveSpace() {
    int oldestOffset = packets.isEmpty() ? BUFFER_BYTES : packets.element().offset();
    if (packets.isEmpty()
        || (oldestOffset < freeOffset
            && BUFFER_BYTES - freeOffset < SegmentFilter.MAX_PACKET_BYTES)) {
      freeOffset = 0;
    }
    return oldestOffset < freeOffset || oldestOffset - freeOffset > SegmentFilter.MAX_PACKET_BYTES;
  }

  private void writePackets(FileChannel device, SegmentFilter filter) throws IOException {
    long nowNanos = System.nanoTime();
    while (!packets.isEmpty() && packets.element().dueNanos() - nowNanos <= 0) {
      Packet packet = packets.remove();
      filter.writeSegments(ring.slice(packet.offset(), packet.length()), device);
    }
  }
}
