package io.gridcast.worker.budget;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.InflaterOutputStream;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;

/**
 * Replaces the JDK's inflating streams with ones that count a step for each byte that they produce.
 * Each instance of an application has its own copy of these classes, as of {@link Probes}.
 */
public final class MeteredStreams {
  private MeteredStreams() {}

  /** Replaces {@link InflaterInputStream}. */
  public static class InflaterInput extends InflaterInputStream {
    public InflaterInput(InputStream input) {
      super(input);
    }

    public InflaterInput(InputStream input, Inflater inflater) {
      super(input, inflater);
    }

    public InflaterInput(InputStream input, Inflater inflater, int bufferSize) {
      super(input, inflater, bufferSize);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return chargeRead(super.read(buffer, offset, length));
    }
  }

  /** Replaces {@link GZIPInputStream}. */
  public static class GzipInput extends GZIPInputStream {
    private static final int MAX_EMPTY_MEMBERS = 1000;

    private int readDepth;

    public GzipInput(InputStream input) throws IOException {
      super(input);
    }

    public GzipInput(InputStream input, int bufferSize) throws IOException {
      super(input, bufferSize);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      // The superclass calls this method again for each further member of the stream.
      int outerDepth = readDepth++;
      try {
        if (outerDepth > MAX_EMPTY_MEMBERS) {
          throw new ZipException("the stream exceeds emptyMemberCount=" + MAX_EMPTY_MEMBERS);
        }
        int byteCount = super.read(buffer, offset, length);
        return outerDepth == 0 ? chargeRead(byteCount) : byteCount;
      } finally {
        readDepth = outerDepth;
      }
    }
  }

  /** Replaces {@link ZipInputStream}. */
  public static class ZipInput extends ZipInputStream {
    public ZipInput(InputStream input) {
      super(input);
    }

    public ZipInput(InputStream input, Charset charset) {
      super(input, charset);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return chargeRead(super.read(buffer, offset, length));
    }
  }

  /** Replaces {@link InflaterOutputStream}. */
  public static class InflaterOutput extends InflaterOutputStream {
    public InflaterOutput(OutputStream output) {
      super(new CountedOutput(output));
    }

    public InflaterOutput(OutputStream output, Inflater inflater) {
      super(new CountedOutput(output), inflater);
    }

    public InflaterOutput(OutputStream output, Inflater inflater, int bufferSize) {
      super(new CountedOutput(output), inflater, bufferSize);
    }
  }

  private static final class CountedOutput extends FilterOutputStream {
    CountedOutput(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      Probes.chargeSteps(length);
      out.write(buffer, offset, length);
    }
  }

  private static int chargeRead(int byteCount) {
    Probes.chargeSteps(Math.max(0, byteCount));
    return byteCount;
  }
}
