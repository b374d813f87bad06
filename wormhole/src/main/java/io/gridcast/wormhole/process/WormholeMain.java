package io.gridcast.wormhole.process;

import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.function.IntPredicate;
import java.util.jar.JarEntry;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entry point of a wormhole process. */
public final class WormholeMain {
  private static final String EXIT_ON_EOF = "--exit-on-stdin-eof";

  private WormholeMain() {}

  public static void main(String[] args) {
    run(args, peerHost -> true);
  }

  /** Runs the wormhole and exits the JVM: with 2 if it cannot start, and with 1 if it fails. */
  public static void run(String[] args, IntPredicate filter) {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exitAfterFailure(failure));
    try {
      boolean exitsOnEof = args.length == 2 && args[0].equals(EXIT_ON_EOF);
      if (!exitsOnEof && (args.length != 1 || args[0].startsWith("--"))) {
        throw new IllegalArgumentException("usage: WormholeMain [" + EXIT_ON_EOF + "] CONFIG");
      }
      WormholeConfig config = WormholeConfig.read(Path.of(args[args.length - 1]));
      preloadClasses();
      Wormhole wormhole = new Wormhole(config, filter);
      if (exitsOnEof) {
        new Thread(WormholeMain::exitOnEndOfInput, "stdin").start();
      }
      try {
        wormhole.run();
      } catch (RuntimeException e) {
        exitAfterFailure(e);
      }
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | MalformedDataException
        | RefusedException e) {
      System.err.println("wormhole: " + (e instanceof FileSystemException ? e : e.getMessage()));
      System.exit(2);
    }
  }

  /** A host's first term would otherwise load and verify its classes while every commit waits. */
  private static void preloadClasses() throws IOException {
    URL url = WormholeMain.class.getResource("WormholeMain.class");
    if (url != null && url.openConnection() instanceof JarURLConnection connection) {
      Pattern classFile = Pattern.compile("(io/gridcast/wormhole/(core|log)/.*)\\.class");
      for (JarEntry entry : Collections.list(connection.getJarFile().entries())) {
        Matcher matcher = classFile.matcher(entry.getName());
        if (matcher.matches()) {
          try {
            Class.forName(matcher.group(1).replace('/', '.'));
          } catch (ClassNotFoundException e) {
            throw new IOException("cannot load entry=" + entry.getName(), e);
          }
        }
      }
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
