package io.gridcast.hostile;

/** Authorized clients that attack one group until they are closed. */
public interface ClientAttack extends AutoCloseable {
  long getActionCount();

  @Override
  void close();
}
