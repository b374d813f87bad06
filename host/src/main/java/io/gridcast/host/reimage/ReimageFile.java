package io.gridcast.host.reimage;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.host.reimage.ReimageState.Phase;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * The stored {@link ReimageState}, which the launcher and an operator's commands change in turn.
 */
public final class ReimageFile implements AutoCloseable {
  private static final int VERSION = 1;
  private static final int MAX_FAILURE_BYTES = 4096;

  private final Path file;
  private final FileChannel lockChannel;

  /** Waits for the lock, which excludes other processes until {@link #close}. */
  public ReimageFile(HostBundle bundle) throws IOException {
    file = bundle.getStateDirectory().resolve("reimage");
    lockChannel =
        FileChannel.open(
            Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      lockChannel.lock();
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  public ReimageState readState() throws IOException {
    try {
      return Decoder.decode(Files.readAllBytes(file), ReimageFile::decodeState);
    } catch (NoSuchFileException e) {
      return ReimageState.INITIAL;
    } catch (MalformedDataException e) {
      throw new IOException("file=" + file + " is damaged; delete it: " + e.getMessage(), e);
    }
  }

  public void writeState(ReimageState state) throws IOException {
    byte[] failure = state.failure().getBytes(StandardCharsets.UTF_8);
    Encoder encoder = new Encoder(64).putByte(VERSION).putEnum(state.phase());
    encoder.putBoolean(state.isHeld()).putLong(state.attemptMicros()).putLong(state.cleanMicros());
    encoder.putBytes(Arrays.copyOf(failure, Math.min(failure.length, MAX_FAILURE_BYTES)));
    FileTrees.writePrivateFile(file, encoder.toBytes());
  }

  /**
   * An operator's fence keeps the host's disks as evidence, unless their erasure has begun, and
   * outlasts the attempt. Its end cancels an attempt.
   */
  public void setHold(boolean isHeld) throws IOException {
    ReimageState state = readState().withHold(isHeld);
    boolean continues =
        state.phase() == Phase.IDLE
            || state.phase() == Phase.UNFENCING
            || (isHeld && state.phase() == Phase.INSTALLING);
    writeState(
        continues ? state : state.withPhase(Phase.UNFENCING, "an operator cancelled the attempt"));
  }

  /** Asks the launcher for an attempt unless one is under way. An operator's fence outlasts it. */
  public void requestReimage() throws IOException {
    ReimageState state = readState();
    boolean isUnderWay = state.phase() == Phase.CHECKPOINTING || state.phase() == Phase.INSTALLING;
    writeState(isUnderWay ? state : state.withPhase(Phase.REQUESTED, ""));
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private static ReimageState decodeState(Decoder in) {
    in.expectVersion("reimage state", VERSION);
    return new ReimageState(
        in.getEnum(Phase.values()),
        in.getBoolean(),
        in.getCounter(),
        in.getCounter(),
        new String(in.getBytes(MAX_FAILURE_BYTES), StandardCharsets.UTF_8));
  }
}
