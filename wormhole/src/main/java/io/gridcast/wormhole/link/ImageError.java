package io.gridcast.wormhole.link;

import io.gridcast.base.Digest;

/** Why a host cannot start an image. */
public enum ImageError {
  NONE(""),
  UNREADABLE("cannot read image=%s"),
  ALTERED("image=%s was altered"),
  UNPREPARED("the image has not started there; run `gridcast image prepare` on that host");

  private final String format;

  ImageError(String format) {
    this.format = format;
  }

  /** Returns an empty string for {@link #NONE}. */
  public String formatMessage(Digest image) {
    return format.formatted(image);
  }
}
