package dev.flotilla.bench.space;

import static com.google.common.base.Preconditions.checkState;

import java.util.random.RandomGenerator;

/**
 * A database of rows of about 1 KB that do not compress. Each write raises some rows' stamps by
 * one, so the sum of the stamps says exactly which writes a database holds.
 */
final class Stamps {
  private static final int ROWS_PER_LOAD = 20_000;

  private final TrialAccount.Handle database;
  private final int rows;
  private long sum;

  private Stamps(TrialAccount.Handle database, int rows, long sum) {
    this.database = database;
    this.rows = rows;
    this.sum = sum;
  }

  /** Four rows fill a page, so {@code rows} is also the size in KiB. */
  static Stamps fill(TrialAccount.Handle database, int rows) {
    database.write("CREATE TABLE stamps (id INTEGER PRIMARY KEY, stamp INTEGER, body BLOB)");
    for (int done = 0; done < rows; done += ROWS_PER_LOAD) {
      database.write(
          "WITH n(i) AS (SELECT ? UNION ALL SELECT i + 1 FROM n LIMIT ?)"
              + " INSERT INTO stamps SELECT i, 0, randomblob(1000) FROM n",
          (long) done,
          (long) Math.min(ROWS_PER_LOAD, rows - done));
    }
    return new Stamps(database, rows, 0);
  }

  TrialAccount.Handle database() {
    return database;
  }

  /** Nothing else may write to this database meanwhile. */
  Stamps branch() {
    return new Stamps(database.branch(), rows, sum);
  }

  void rewrite(int count, RandomGenerator random) {
    long first = random.nextInt(rows - count + 1);
    database.write(
        "UPDATE stamps SET stamp = stamp + 1, body = randomblob(1000) WHERE id >= ? AND id < ?",
        first,
        first + count);
    sum += count;
  }

  /** Reads one row. */
  void read(RandomGenerator random) {
    long length =
        database.number(
            "SELECT length(body) FROM stamps WHERE id = ?", (long) random.nextInt(rows));
    checkState(length == 1000, "wrong answer: a row's body has %s bytes", length);
  }

  /** Reads every row. */
  void check() {
    long found = database.number("SELECT sum(stamp) FROM stamps");
    checkState(found == sum, "wrong answer: the stamps add up to %s, not %s", found, sum);
  }
}
