package io.gridcast.worker.budget;

/** Why a call was aborted. The alarm {@code application_failed} has the name in lower case. */
enum AbortCause {
  STEPS,
  DEPTH,
  /** It used a clock, a random source, a thread, I/O or an exit. */
  GUARD,
  STACK,
  MEMORY
}
