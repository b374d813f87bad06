package io.gridcast.bench.host;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Reads /proc. A process may exit at any time, so a file that is missing reads as empty. */
final class ProcessFiles {
  /** Linux reports CPU time in units of 1 / USER_HZ, which is 100 on every supported platform. */
  static final long MILLIS_PER_TICK = 10;

  /** Fields of /proc/PID/stat; {@code startTicks} tells apart two processes with one pid. */
  record Stat(long pid, char state, long cpuMillis, long threadCount, long startTicks) {}

  private ProcessFiles() {}

  static Optional<Stat> readStat(long pid) {
    String text = readFile(pid, "stat");
    if (text.isEmpty()) {
      return Optional.empty();
    }
    // The second field, the name, may contain spaces; fields[0] is the third.
    String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
    long cpuTicks = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
    return Optional.of(
        new Stat(
            pid,
            fields[0].charAt(0),
            cpuTicks * MILLIS_PER_TICK,
            Long.parseLong(fields[17]),
            Long.parseLong(fields[19])));
  }

  static boolean isStopped(ProcessHandle process) {
    return process.isAlive() && hasState(process, 'T');
  }

  static boolean isRunning(ProcessHandle process) {
    return !isStopped(process) && !hasExited(process);
  }

  static boolean hasExited(ProcessHandle process) {
    return !process.isAlive() || hasState(process, 'Z');
  }

  /** Returns a value such as {@code Pss} in {@code smaps_rollup}, in its file's unit, or 0. */
  static long readField(long pid, String file, String key) {
    return readFile(pid, file)
        .lines()
        .filter(line -> line.startsWith(key + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  static int countDescriptors(long pid) {
    return listNames(pid, "fd").size();
  }

  private static boolean hasState(ProcessHandle process, char state) {
    return readStat(process.pid()).filter(stat -> stat.state == state).isPresent();
  }

  static List<String> listNames(long pid, String directory) {
    String[] names = new File("/proc/" + pid + "/" + directory).list();
    return names == null ? List.of() : Arrays.asList(names);
  }

  static String readFile(long pid, String name) {
    return readFile(pid + "/" + name);
  }

  static String readFile(String name) {
    try {
      return Files.readString(Path.of("/proc", name), StandardCharsets.ISO_8859_1);
    } catch (IOException processExited) {
      return "";
    }
  }
}
