package io.gridcast.simulator.runtime;

import java.util.function.Consumer;

/** The optional, human-readable record of a run. It never influences the run. */
public final class Trace {
  private final Scheduler scheduler;
  private final Level level;
  private final Consumer<String> output;

  /** How much is recorded. Each level includes the ones before it. */
  public enum Level {
    /** Nothing. */
    NONE,
    /** Faults, process starts and exits, views and checkpoints. */
    EVENTS,
    /** Also every log entry, wormhole call and client result. */
    MESSAGES,
    /** Also every frame on a link or the control channel. */
    FRAMES
  }

  public Trace(Scheduler scheduler, Level level, Consumer<String> output) {
    this.scheduler = scheduler;
    this.level = level;
    this.output = output;
  }

  public boolean isEnabled(Level lineLevel) {
    return level.compareTo(lineLevel) >= 0;
  }

  public void recordEvent(Object source, Object text) {
    recordLine(Level.EVENTS, source, text);
  }

  public void recordMessage(Object source, Object text) {
    recordLine(Level.MESSAGES, source, text);
  }

  public void recordLine(Level lineLevel, Object source, Object text) {
    if (isEnabled(lineLevel)) {
      output.accept(Nanos.formatSeconds(scheduler.getNowNanos()) + " " + source + ": " + text);
    }
  }
}
