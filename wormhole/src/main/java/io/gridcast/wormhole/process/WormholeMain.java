package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** The entry point of a wormhole process. */
public final class WormholeMain {
  private static final String INITIALIZE = "--initialize";
  private static final String EXIT_ON_EOF = "--exit-on-stdin-eof";

  private WormholeMain() {}

  public static void main(String[] args) {
    run(args, peerHost -> true);
  }

  /** Runs the wormhole and exits the JVM: with 2 if it cannot start, and with 1 if it fails. */
  public static void run(String[] args, ControlFilter filter) {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exitAfterFailure(failure));
    try {
      String option = args.length == 2 ? args[0] : "";
      if (!(args.length == 1 && !args[0].startsWith("--"))
          && !option.equals(INITIALIZE)
          && !option.equals(EXIT_ON_EOF)) {
        throw new IllegalArgumentException(
            "usage: WormholeMain [" + INITIALIZE + " | " + EXIT_ON_EOF + "] CONFIG");
      }
      WormholeConfig config = WormholeConfig.read(Path.of(args[args.length - 1]));
      if (option.equals(INITIALIZE)) {
        Wormhole.initializeDataDirectory(config);
        return;
      }
      Wormhole wormhole = new Wormhole(config, filter);
      if (option.equals(EXIT_ON_EOF)) {
        new Thread(WormholeMain::exitOnEndOfInput, "stdin").start();
      }
      runWormhole(wormhole);
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | MalformedDataException
        | RefusedException e) {
      System.err.println("wormhole: " + (e instanceof FileSystemException ? e : e.getMessage()));
      System.exit(2);
    }
  }

  private static void runWormhole(Wormhole wormhole) throws IOException {
    try {
      wormhole.run();
    } catch (RuntimeException e) {
      exitAfterFailure(e);
    }
  }

  private static void exitAfterFailure(Throwable failure) {
    try {
      failure.printStackTrace();
    } finally {
      System.exit(1);
    }
  }

  private static void exitOnEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("wormhole: cannot read standard input: " + e.getMessage());
    }
    System.exit(0);
  }
}
