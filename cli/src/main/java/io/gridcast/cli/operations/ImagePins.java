package io.gridcast.cli.operations;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;

/** Pins an image, and waits until the cell has accepted or refused it. */
final class ImagePins {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long POLL_INTERVAL_MILLIS = 50;

  private ImagePins() {}

  static void pinImage(
      AdminClient wormhole, ImageStore store, Digest image, boolean ignoresFailures)
      throws IOException, InterruptedException {
    long pinCount = wormhole.pinImage(store.readVerifiedImage(image), ignoresFailures);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    RolloutStatus rollout;
    do {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the pin of image=%s is undecided after %s s; `gridcast status` shows the pinned image"
                .formatted(image, TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      rollout = wormhole.getStatus().cell().rollout();
    } while (rollout.pinCount() < pinCount || rollout.pinPending());
    if (!rollout.refusal().isEmpty() || !rollout.pinnedImage().equals(image)) {
      throw new RefusedException(
          "image=%s was not pinned: %s"
              .formatted(
                  image,
                  rollout.refusal().isEmpty()
                      ? "a concurrent pin replaced it"
                      : rollout.refusal()));
    }
  }
}
