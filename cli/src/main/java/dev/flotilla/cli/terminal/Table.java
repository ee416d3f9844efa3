package dev.flotilla.cli.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jline.utils.WCWidth;

/** Text in aligned columns. Cells may hold strangers' data, so control characters are escaped. */
public final class Table {
  private static final String GAP = "  ";

  /** One long value does not pad every other row to its width. */
  private static final int MAX_PADDED_WIDTH = 120;

  private final List<List<String>> rows = new ArrayList<>();

  /** An array of names, as one cell. */
  public static String list(JsonNode names) {
    return String.join(", ", names.valueStream().map(JsonNode::asText).toList());
  }

  public Table row(Object... cells) {
    return addRow(Arrays.stream(cells).map(String::valueOf).toList());
  }

  public Table addRow(List<String> cells) {
    rows.add(cells.stream().map(Table::printable).toList());
    return this;
  }

  @Override
  public String toString() {
    return render(/* ruled= */ false);
  }

  /** With a line under the first row. */
  public String withRule() {
    return render(/* ruled= */ true);
  }

  private String render(boolean ruled) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.clamp(width(row.get(i)), widths[i], MAX_PADDED_WIDTH);
      }
    }
    List<String> lines = new ArrayList<>();
    rows.forEach(row -> lines.add(line(row, widths)));
    if (ruled) {
      lines.add(1, line(Arrays.stream(widths).mapToObj("-"::repeat).toList(), widths));
    }
    return String.join("\n", lines);
  }

  private static String line(List<String> cells, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < cells.size(); i++) {
      line.append(cells.get(i));
      if (i < cells.size() - 1) {
        line.repeat(' ', Math.max(0, widths[i] - width(cells.get(i)))).append(GAP);
      }
    }
    return line.toString();
  }

  private static int width(String text) {
    return text.codePoints().map(WCWidth::wcwidth).sum();
  }

  public static String printable(String text) {
    StringBuilder safe = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      switch (next) {
        case '\n' -> safe.append("\\n");
        case '\t' -> safe.append("\\t");
        default ->
            safe.append(
                Character.isISOControl(next)
                    ? String.format(Locale.ROOT, "\\x%02x", (int) next)
                    : next);
      }
    }
    return safe.toString();
  }
}
