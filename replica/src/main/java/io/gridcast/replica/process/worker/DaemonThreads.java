package io.gridcast.replica.process.worker;

/** Starts the helper threads of a replica or worker, which end with their process. */
public final class DaemonThreads {
  private DaemonThreads() {}

  public static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
