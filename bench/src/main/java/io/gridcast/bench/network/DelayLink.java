package io.gridcast.bench.network;

import io.gridcast.bench.Tasks;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that returns each packet of a TUN device to it after a delay, or loses it. The device
 * is its standard input. It stands in for netem, which many kernels lack. See
 * journal/grid-conditions.md.
 */
public final class DelayLink {
  static final int MTU = 1500;

  /** Opens the device, for which Java lacks the ioctl: TUNSETIFF, with IFF_TUN and IFF_NO_PI. */
  private static final String OPEN_DEVICE =
      """
      open(STDIN, "+<", "/dev/net/tun") or die "/dev/net/tun: $!";
      ioctl(STDIN, 0x400454ca, my $request = pack("Z16 s x22", shift, 0x1001)) or die "TUNSETIFF: $!";
      exec @ARGV or die "$ARGV[0]: $!";
      """;

  /** A delay of 50 ms at 4 Gbit/s. */
  private static final int CAPACITY_PACKETS = 16_384;

  private static final class Packet {
    final byte[] bytes = new byte[MTU];
    int length;
    long dueNanos;
  }

  private final BlockingQueue<Packet> freePackets = new ArrayBlockingQueue<>(CAPACITY_PACKETS);
  private final BlockingQueue<Packet> delayedPackets = new ArrayBlockingQueue<>(CAPACITY_PACKETS);

  private DelayLink() {
    for (int count = 0; count < CAPACITY_PACKETS; count++) {
      freePackets.add(new Packet());
    }
  }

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
            "-Xms96m",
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

  /** Takes the delay in nanoseconds, the fraction to lose, and a seed. */
  public static void main(String[] arguments) {
    DelayLink link = new DelayLink();
    long delayNanos = Long.parseLong(arguments[0]);
    double lossFraction = Double.parseDouble(arguments[1]);
    SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[2]));
    List<CompletableFuture<Void>> tasks =
        List.of(
            Tasks.startThread(
                "link-reader", () -> link.readPackets(delayNanos, lossFraction, random)),
            Tasks.startThread("link-writer", link::writePackets));
    System.out.println("ready");
    Tasks.joinAll(tasks);
  }

  private void readPackets(long delayNanos, double lossFraction, SplittableRandom random)
      throws IOException, InterruptedException {
    try (InputStream device = new FileInputStream(FileDescriptor.in)) {
      while (true) {
        Packet packet = freePackets.take();
        packet.length = device.read(packet.bytes);
        packet.dueNanos = System.nanoTime() + delayNanos;
        (random.nextDouble() < lossFraction ? freePackets : delayedPackets).add(packet);
      }
    }
  }

  private void writePackets() throws IOException, InterruptedException {
    try (OutputStream device = new FileOutputStream(FileDescriptor.in)) {
      while (true) {
        Packet packet = delayedPackets.take();
        while (packet.dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(packet.dueNanos - System.nanoTime());
        }
        device.write(packet.bytes, 0, packet.length);
        freePackets.add(packet);
      }
    }
  }
}
