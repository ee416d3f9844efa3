package dev.flotilla.sqlite.function;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;

/**
 * The fewest insertions, deletions, substitutions and swaps of neighbours between two texts, by the
 * method of Lowrance and Wagner. Commons Text has only the variant that edits no part twice.
 */
final class Damerau {
  private Damerau() {}

  static int distance(String a, String b) {
    // The cell of row i and column j holds the distance between the prefixes of those lengths.
    int width = b.length() + 1;
    int[] table = new int[(a.length() + 1) * width];
    Map<Character, Integer> lastRows = new HashMap<>();
    for (int j = 0; j < width; j++) {
      table[j] = j;
    }
    for (int i = 1; i <= a.length(); i++) {
      table[i * width] = i;
      int lastColumn = 0;
      for (int j = 1; j < width; j++) {
        int cell = i * width + j;
        boolean same = a.charAt(i - 1) == b.charAt(j - 1);
        table[cell] =
            Ints.min(
                table[cell - width - 1] + (same ? 0 : 1),
                table[cell - 1] + 1,
                table[cell - width] + 1);
        int lastRow = lastRows.getOrDefault(b.charAt(j - 1), 0);
        if (lastRow > 0 && lastColumn > 0) {
          int beforeSwap = table[(lastRow - 1) * width + lastColumn - 1];
          table[cell] = Math.min(table[cell], beforeSwap + (i - lastRow) + (j - lastColumn) - 1);
        }
        lastColumn = same ? j : lastColumn;
      }
      lastRows.put(a.charAt(i - 1), i);
    }
    return table[table.length - 1];
  }
}
