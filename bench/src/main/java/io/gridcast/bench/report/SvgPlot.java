package io.gridcast.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** An SVG image whose horizontal axis is the run's time in seconds. */
final class SvgPlot {
  static final double WIDTH = 1000;
  static final double LEFT = 130;
  static final double RIGHT = WIDTH - 20;

  private final StringBuilder body = new StringBuilder();
  private final double startSeconds;
  private final double endSeconds;

  SvgPlot(double startSeconds, double endSeconds) {
    this.startSeconds = startSeconds;
    this.endSeconds = Math.max(endSeconds, startSeconds + 1);
  }

  /** Escapes {@code text} for HTML and SVG content and attributes. */
  static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }

  boolean containsTime(double seconds) {
    return seconds >= startSeconds && seconds <= endSeconds;
  }

  /** Draws a rectangle that is at least one pixel wide, with {@code title} as its tooltip. */
  void drawSpan(
      double fromSeconds, double toSeconds, double top, double height, String color, String title) {
    double left = toX(fromSeconds);
    body.append(
        String.format(
            Locale.ROOT,
            "<rect x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"%.1f\" fill=\"%s\"><title>%s</title></rect>%n",
            left,
            top,
            Math.max(1, toX(toSeconds) - left),
            height,
            color,
            escapeText(title)));
  }

  /** Draws a horizontal line with a label to its left. */
  void drawRule(double y, String color, String label) {
    drawSpan(startSeconds, endSeconds, y - 0.5, 1, color, label);
    drawLabel(y, label);
  }

  void drawLabel(double y, String label) {
    drawText(LEFT - 8, y + 4, "end", "#444", label);
  }

  void drawText(double x, double y, String anchor, String color, String text) {
    body.append(
        String.format(
            Locale.ROOT,
            "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>%n",
            x,
            y,
            anchor,
            color,
            escapeText(text)));
  }

  <T> void drawSeries(
      List<T> samples, ToDoubleFunction<T> seconds, ToDoubleFunction<T> y, String color) {
    body.append("<polyline fill=\"none\" stroke-width=\"1.5\" stroke=\"" + color + "\" points=\"");
    for (T sample : samples) {
      body.append(
          String.format(
              Locale.ROOT,
              "%.1f,%.1f ",
              toX(seconds.applyAsDouble(sample)),
              y.applyAsDouble(sample)));
    }
    body.append("\"/>\n");
  }

  /** Labels the time axis below {@code bottom} and returns the image. */
  String renderSvg(double bottom) {
    double step = Math.pow(10, Math.floor(Math.log10((endSeconds - startSeconds) / 3)));
    step = Math.max(1, (endSeconds - startSeconds) / step > 15 ? 2 * step : step);
    for (long tick = (long) Math.ceil(startSeconds / step); tick * step <= endSeconds; tick++) {
      drawText(toX(tick * step), bottom + 16, "middle", "#444", (long) (tick * step) + " s");
    }
    return String.format(
        Locale.ROOT,
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 %.0f %.0f\" font-family=\"sans-serif\""
            + " font-size=\"12\">%n<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>%n%s</svg>%n",
        WIDTH,
        bottom + 26,
        body);
  }

  private double toX(double seconds) {
    double share = (seconds - startSeconds) / (endSeconds - startSeconds);
    return LEFT + (RIGHT - LEFT) * Math.max(0, Math.min(1, share));
  }
}
