package io.gridcast.client;

/** Gives an in-memory group the package-private constructor of {@link RejectedException}. */
public final class Rejections {
  private Rejections() {}

  public static RejectedException createRejection(String reason) {
    return new RejectedException(reason, null);
  }
}
