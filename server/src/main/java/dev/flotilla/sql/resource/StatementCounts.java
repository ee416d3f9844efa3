package dev.flotilla.sql.resource;

import dev.flotilla.wire.usage.Insight;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The runs of each statement, of one pipeline or of one database. They are in one array, so that
 * counting a run allocates nothing and touches little memory. Not thread-safe.
 */
public class StatementCounts {
  /** When there are this many, the quarter that have taken the least time are forgotten. */
  public static final int MAX_STATEMENTS = 200;

  private static final int FIRST_CAPACITY = 4;

  // The fields of one statement's row.
  private static final int RUNS = 0;
  private static final int ERRORS = 1;
  private static final int TOTAL_NANOS = 2;
  private static final int ROWS_READ = 3;
  private static final int ROWS_WRITTEN = 4;
  private static final int LONGEST_NANOS = 5;
  private static final int FIELDS = 6;

  /** The hashes come first, side by side since they are searched, and then the rows. */
  private long[] cells = new long[FIRST_CAPACITY * (1 + FIELDS)];

  private String[] texts = new String[FIRST_CAPACITY];
  private int capacity = FIRST_CAPACITY;
  private int size;

  public final void add(
      String text, long hash, boolean failed, long nanos, long rowsRead, long rowsWritten) {
    int row = rowFor(text, hash);
    cells[row + RUNS]++;
    cells[row + ERRORS] += failed ? 1 : 0;
    cells[row + TOTAL_NANOS] += nanos;
    cells[row + ROWS_READ] += rowsRead;
    cells[row + ROWS_WRITTEN] += rowsWritten;
    cells[row + LONGEST_NANOS] = Math.max(cells[row + LONGEST_NANOS], nanos);
  }

  /** Adds all of {@code other}'s counts, and clears them. */
  public final void takeFrom(StatementCounts other) {
    for (int index = 0; index < other.size; index++) {
      int from = other.row(index);
      int row = rowFor(other.texts[index], other.cells[index]);
      for (int field = 0; field < LONGEST_NANOS; field++) {
        cells[row + field] += other.cells[from + field];
      }
      cells[row + LONGEST_NANOS] =
          Math.max(cells[row + LONGEST_NANOS], other.cells[from + LONGEST_NANOS]);
    }
    other.clear();
  }

  public final void clear() {
    for (int index = 0; index < size; index++) {
      release(texts[index]);
    }
    size = 0;
    if (capacity > 2 * FIRST_CAPACITY) {
      resize(FIRST_CAPACITY);
    }
  }

  public final boolean isEmpty() {
    return size == 0;
  }

  public final List<Insight> list() {
    return IntStream.range(0, size).mapToObj(this::insight).toList();
  }

  /** A statement is being added. Gives the text to keep, which may be an equal one. */
  protected String retain(String text) {
    return text;
  }

  /** A statement is being forgotten. */
  protected void release(String text) {}

  private Insight insight(int index) {
    int row = row(index);
    return Insight.newBuilder()
        .setSql(texts[index])
        .setRuns(cells[row + RUNS])
        .setErrors(cells[row + ERRORS])
        .setTotalNanos(cells[row + TOTAL_NANOS])
        .setLongestNanos(cells[row + LONGEST_NANOS])
        .setRowsRead(cells[row + ROWS_READ])
        .setRowsWritten(cells[row + ROWS_WRITTEN])
        .build();
  }

  private int row(int index) {
    return capacity + index * FIELDS;
  }

  private int rowFor(String text, long hash) {
    for (int index = 0; index < size; index++) {
      if (cells[index] == hash) {
        return row(index);
      }
    }
    if (size == MAX_STATEMENTS) {
      forgetCheapest();
    } else if (size == capacity) {
      resize(Math.min(MAX_STATEMENTS, 2 * capacity));
    }
    texts[size] = retain(text);
    cells[size] = hash;
    Arrays.fill(cells, row(size), row(size + 1), 0);
    return row(size++);
  }

  private void resize(int next) {
    long[] before = cells;
    cells = new long[next * (1 + FIELDS)];
    System.arraycopy(before, 0, cells, 0, size);
    System.arraycopy(before, capacity, cells, next, size * FIELDS);
    texts = Arrays.copyOf(texts, next);
    capacity = next;
  }

  private void forgetCheapest() {
    long[] totals =
        IntStream.range(0, size)
            .mapToLong(index -> cells[row(index) + TOTAL_NANOS])
            .sorted()
            .toArray();
    int left = size / 4;
    long mostNanos = totals[left - 1];
    for (int index = size - 1; index >= 0 && left > 0; index--) {
      if (cells[row(index) + TOTAL_NANOS] <= mostNanos) {
        release(texts[index]);
        size--;
        left--;
        texts[index] = texts[size];
        texts[size] = "";
        cells[index] = cells[size];
        System.arraycopy(cells, row(size), cells, row(index), FIELDS);
      }
    }
  }
}
