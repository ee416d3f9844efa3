package dev.flotilla.bench.app;

import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One request to a database, and the check of its reply. Making one tells the database's model that
 * it is being sent, so make it just before sending it, and judge it once.
 */
public abstract sealed class Query {
  final Database database;
  final Model model;

  private Query(Database database) {
    this.database = database;
    this.model = database.model;
  }

  /** Half are look-ups by key; the rest are joins. */
  public static Query anyRead(Database database, RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> new Listing(database, 1 + random.nextInt(database.blocks * App.OWNERS));
      case 1 -> new History(database, anyItem(database, random));
      default -> new LookUp(database, anyItem(database, random));
    };
  }

  public static Query anyWrite(Database database, RandomGenerator random) {
    return new Append(database, anyItem(database, random));
  }

  private static int anyItem(Database database, RandomGenerator random) {
    return 1 + random.nextInt(database.blocks * App.ITEMS);
  }

  /** One transaction. The last statement gives the rows that are checked. */
  abstract List<Sql> statements();

  /** Whether a correct database could have given these rows. */
  abstract boolean allows(List<List<@Nullable Object>> rows);

  public final CompletableFuture<Verdict> send(EdgeClient edge) {
    DatabaseClient client = database.at(edge);
    List<Sql> sql = statements();
    return (sql.size() == 1 ? client.execute(sql.getFirst()) : client.transaction(sql))
        .thenApply(reply -> judge(reply, sql.size() - 1));
  }

  /** Judges a reply whose result number {@code last} is that of the last statement. */
  Verdict judge(Reply<Answer> reply, int last) {
    Verdict verdict = Verdict.ofQuery(reply, database.id);
    if (!(verdict instanceof Verdict.Right)) {
      return verdict;
    }
    List<List<@Nullable Object>> rows = reply.value().rows(last).rows();
    return allows(rows) ? verdict : new Verdict.Wrong(this + " gave " + rows);
  }

  final String text(String kind, long number) {
    return database.name + " " + kind + " " + number;
  }

  final String describe(int item, int least) {
    return "item %s, which has %s to %s entries,".formatted(item, least, model.most(item));
  }

  /** The integer at that place, or -1, which is never a right count. */
  private static long countAt(List<List<@Nullable Object>> rows, int row, int column) {
    return row < rows.size()
            && column < rows.get(row).size()
            && rows.get(row).get(column) instanceof Long count
        ? count
        : -1;
  }

  static final class LookUp extends Query {
    private final int item;
    private final int least;

    LookUp(Database database, int item) {
      super(database);
      this.item = item;
      this.least = model.least(item);
    }

    @Override
    List<Sql> statements() {
      return List.of(Sql.of(database.app.lookUp(), item));
    }

    @Override
    boolean allows(List<List<@Nullable Object>> rows) {
      long entries = countAt(rows, 0, 1);
      return rows.equals(List.of(List.of(text("item", item), entries)))
          && model.observe(item, least, entries);
    }

    @Override
    public String toString() {
      return "a look-up of " + describe(item, least);
    }
  }

  public static final class Listing extends Query {
    private final int owner;
    private final int[] least = new int[App.ITEMS / App.OWNERS];

    public Listing(Database database, int owner) {
      super(database);
      this.owner = owner;
      for (int row = 0; row < least.length; row++) {
        least[row] = model.least(itemIn(row));
      }
    }

    private int itemIn(int row) {
      return App.itemOf(owner, row);
    }

    @Override
    List<Sql> statements() {
      return List.of(Sql.of(database.app.list(), owner));
    }

    @Override
    boolean allows(List<List<@Nullable Object>> rows) {
      boolean right = rows.size() == least.length;
      for (int row = 0; right && row < least.length; row++) {
        int item = itemIn(row);
        long entries = countAt(rows, row, 3);
        List<?> expected = List.of((long) item, text("item", item), text("owner", owner), entries);
        right = rows.get(row).equals(expected) && model.observe(item, least[row], entries);
      }
      return right;
    }

    @Override
    public String toString() {
      List<String> items = new ArrayList<>();
      for (int row = 0; row < least.length; row++) {
        items.add(describe(itemIn(row), least[row]));
      }
      return "a list of " + String.join(" ", items);
    }
  }

  /** It reads two tables that each write changes together, so it catches half a transaction. */
  static final class History extends Query {
    private final int item;
    private final int least;

    History(Database database, int item) {
      super(database);
      this.item = item;
      this.least = model.least(item);
    }

    @Override
    List<Sql> statements() {
      return List.of(Sql.of(database.app.history(), item));
    }

    @Override
    boolean allows(List<List<@Nullable Object>> rows) {
      long entries = countAt(rows, 0, 0);
      List<List<?>> expected = new ArrayList<>();
      for (long position = entries; position > 0 && expected.size() < App.HISTORY; position--) {
        expected.add(List.of(entries, position, text("note", position)));
      }
      return rows.equals(expected) && model.observe(item, least, entries);
    }

    @Override
    public String toString() {
      return "the history of " + describe(item, least);
    }
  }

  static final class Append extends Query {
    private final int item;
    private final int least;

    Append(Database database, int item) {
      super(database);
      this.item = item;
      this.least = model.least(item);
      model.writeSent(item);
    }

    @Override
    List<Sql> statements() {
      String note = database.name + " note ";
      return database.app.append().stream().map(text -> Sql.of(text, item, note)).toList();
    }

    @Override
    boolean allows(List<List<@Nullable Object>> rows) {
      long position = countAt(rows, 0, 0);
      model.writeAcknowledged(item);
      return rows.equals(List.of(List.of(position))) && model.observe(item, least + 1, position);
    }

    @Override
    Verdict judge(Reply<Answer> reply, int last) {
      Verdict verdict = super.judge(reply, last);
      if (verdict instanceof Verdict.Failed(String code, boolean mayHaveApplied)
          && !mayHaveApplied
          && !model.writeRefused(item)) {
        return new Verdict.Wrong(this + " was refused with " + code + ", yet it has been read");
      }
      return verdict;
    }

    @Override
    public String toString() {
      return "a write to " + describe(item, least);
    }
  }
}
