package io.gridcast.wormhole;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.ImageManifest;
import java.util.List;

/** A replica image, as the cell log knows it. */
public record Image(Digest digest, ImageManifest manifest) implements Encodable {
  public static final Image NONE =
      new Image(Digest.ZERO, new ImageManifest(0, List.of(Digest.ZERO)));

  public static Image readFrom(Decoder decoder) {
    return new Image(Digest.readFrom(decoder), ImageManifest.readFrom(decoder));
  }

  public boolean hasApplication(Digest version) {
    return manifest.applications().contains(version);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(digest).put(manifest);
  }
}
