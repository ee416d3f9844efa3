package dev.flotilla.bench.app;

import java.util.List;
import java.util.random.RandomGenerator;

/** The apps that the benchmark's databases belong to. */
public final class Apps {
  /** Four items that hold this fill a page. */
  private static final String LONG_TEXT = "hex(randomblob(460))";

  /** Rowid tables. A write is a transaction of two statements. */
  static final App SHOP =
      new App(
          List.of(
              """
              CREATE TABLE customers (
                id INTEGER PRIMARY KEY, name TEXT NOT NULL, email TEXT NOT NULL UNIQUE)\
              """,
              """
              CREATE TABLE orders (
                id INTEGER PRIMARY KEY, customer INTEGER NOT NULL REFERENCES customers,
                title TEXT NOT NULL, total REAL NOT NULL, payments INTEGER NOT NULL, memo TEXT)\
              """,
              "CREATE INDEX orders_by_customer ON orders (customer)",
              """
              CREATE TABLE payments (
                id INTEGER PRIMARY KEY, order_id INTEGER NOT NULL REFERENCES orders,
                position INTEGER NOT NULL, note TEXT NOT NULL)\
              """,
              "CREATE UNIQUE INDEX payments_by_order ON payments (order_id, position)"),
          List.of(
              eachOwner("customers", "i, ?1 || ' owner ' || i, 'user' || i || '@example.com'"),
              eachItem("orders", "i, owner, ?1 || ' item ' || i, i * 9.5, 1, NULL"),
              eachItem("payments", "i, i, 1, ?1 || ' note 1'")),
          List.of(
              moreOwners("customers", "i, ?1 || ' owner ' || i, 'user' || i || '@example.com'"),
              moreItems("orders", "i, owner, ?1 || ' item ' || i, i * 9.5, 1, " + LONG_TEXT),
              moreItems("payments", "i, i, 1, ?1 || ' note 1'")),
          "SELECT title, payments FROM orders WHERE id = ?1",
          """
          SELECT o.id, o.title, c.name, o.payments
          FROM customers c JOIN orders o ON o.customer = c.id WHERE c.id = ?1 ORDER BY o.id\
          """,
          """
          SELECT o.payments, p.position, p.note
          FROM orders o JOIN payments p ON p.order_id = o.id
          WHERE o.id = ?1 ORDER BY p.position DESC LIMIT 3\
          """,
          List.of(
              "UPDATE orders SET payments = payments + 1, memo = ?2 WHERE id = ?1",
              """
              INSERT INTO payments (order_id, position, note)
              SELECT id, payments, ?2 || payments FROM orders WHERE id = ?1 RETURNING position\
              """));

  /** A clustered table, and a trigger that keeps a count. A write is one statement. */
  static final App BLOG =
      new App(
          List.of(
              "CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT NOT NULL)",
              """
              CREATE TABLE posts (
                id INTEGER PRIMARY KEY, author INTEGER NOT NULL REFERENCES authors,
                slug TEXT NOT NULL UNIQUE, title TEXT NOT NULL, body TEXT NOT NULL,
                comments INTEGER NOT NULL)\
              """,
              "CREATE INDEX posts_by_author ON posts (author)",
              """
              CREATE TABLE comments (
                post INTEGER NOT NULL REFERENCES posts ON DELETE CASCADE, position INTEGER NOT NULL,
                body TEXT NOT NULL, PRIMARY KEY (post, position)) WITHOUT ROWID\
              """,
              """
              CREATE TRIGGER count_comments AFTER INSERT ON comments BEGIN
                UPDATE posts SET comments = comments + 1 WHERE id = new.post;
              END\
              """),
          List.of(
              eachOwner("authors", "i, ?1 || ' owner ' || i"),
              eachItem(
                  "posts", "i, owner, 'post-' || i, ?1 || ' item ' || i, hex(randomblob(150)), 0"),
              eachItem("comments", "i, 1, ?1 || ' note 1'")),
          List.of(
              moreOwners("authors", "i, ?1 || ' owner ' || i"),
              moreItems(
                  "posts", "i, owner, 'post-' || i, ?1 || ' item ' || i, " + LONG_TEXT + ", 0"),
              moreItems("comments", "i, 1, ?1 || ' note 1'")),
          "SELECT title, comments FROM posts WHERE slug = 'post-' || ?1",
          """
          SELECT p.id, p.title, a.name, p.comments
          FROM authors a JOIN posts p ON p.author = a.id WHERE a.id = ?1 ORDER BY p.id\
          """,
          """
          SELECT p.comments, c.position, c.body
          FROM posts p JOIN comments c ON c.post = p.id
          WHERE p.id = ?1 ORDER BY c.position DESC LIMIT 3\
          """,
          List.of(
              """
              INSERT INTO comments SELECT id, comments + 1, ?2 || (comments + 1)
              FROM posts WHERE id = ?1 RETURNING position\
              """));

  /** Strict tables with JSON, read through a view that counts. A write is one statement. */
  static final App TRACKER =
      new App(
          List.of(
              "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE) STRICT",
              """
              CREATE TABLE tasks (
                id INTEGER PRIMARY KEY, project INTEGER NOT NULL REFERENCES projects,
                fields TEXT NOT NULL CHECK (json_valid(fields))) STRICT\
              """,
              "CREATE INDEX tasks_by_project ON tasks (project)",
              """
              CREATE TABLE events (
                task INTEGER NOT NULL REFERENCES tasks, position INTEGER NOT NULL,
                note TEXT NOT NULL, at INTEGER NOT NULL) STRICT\
              """,
              "CREATE UNIQUE INDEX events_by_task ON events (task, position)",
              """
              CREATE VIEW board AS SELECT id, project, fields ->> 'title' AS title,
                (SELECT max(position) FROM events WHERE task = tasks.id) AS events FROM tasks\
              """),
          List.of(
              eachOwner("projects", "i, ?1 || ' owner ' || i"),
              eachItem("tasks", "i, owner, json_object('title', ?1 || ' item ' || i, 'done', 0)"),
              eachItem("events", "i, 1, ?1 || ' note 1', unixepoch()")),
          List.of(
              moreOwners("projects", "i, ?1 || ' owner ' || i"),
              moreItems(
                  "tasks",
                  "i, owner, json_object('title', ?1 || ' item ' || i, 'details', "
                      + LONG_TEXT
                      + ")"),
              moreItems("events", "i, 1, ?1 || ' note 1', unixepoch()")),
          "SELECT title, events FROM board WHERE id = ?1",
          """
          SELECT b.id, b.title, p.name, b.events
          FROM projects p JOIN board b ON b.project = p.id WHERE p.id = ?1 ORDER BY b.id\
          """,
          """
          SELECT b.events, e.position, e.note
          FROM board b JOIN events e ON e.task = b.id
          WHERE b.id = ?1 ORDER BY e.position DESC LIMIT 3\
          """,
          List.of(
              """
              INSERT INTO events SELECT id, events + 1, ?2 || (events + 1), unixepoch()
              FROM board WHERE id = ?1 RETURNING position\
              """));

  public static final List<App> ALL = List.of(SHOP, BLOG, TRACKER);

  /** Any app. With the chance {@code ownSchemas}, it has a table that only this database has. */
  public static App choose(String database, double ownSchemas, RandomGenerator random) {
    App app = ALL.get(random.nextInt(ALL.size()));
    return ownSchemas > 0 && random.nextDouble() < ownSchemas
        ? app.with("CREATE TABLE \"settings of " + database + "\" (name TEXT, value TEXT)")
        : app;
  }

  private static String eachOwner(String table, String values) {
    return insert(App.OWNERS, table, values);
  }

  private static String eachItem(String table, String values) {
    return insert(App.ITEMS, table, values);
  }

  /** Inserts {@code values} for each {@code i} from 1 up; {@code owner} is the owner of item i. */
  private static String insert(int rows, String table, String values) {
    return """
    WITH RECURSIVE n (i, owner) AS (
      VALUES (1, 1) UNION ALL SELECT i + 1, i %% %s + 1 FROM n WHERE i < %s)
    INSERT INTO %s SELECT %s FROM n\
    """
        .formatted(App.OWNERS, rows, table, values);
  }

  private static String moreOwners(String table, String values) {
    return insertBlocks(App.OWNERS, table, values);
  }

  private static String moreItems(String table, String values) {
    return insertBlocks(App.ITEMS, table, values);
  }

  /** Like {@link #insert}, for the blocks from ?2 to ?3, which have {@code rows} rows each. */
  private static String insertBlocks(int rows, String table, String values) {
    return """
    WITH RECURSIVE s (i) AS (
      VALUES (?2 * %1$s + 1) UNION ALL SELECT i + 1 FROM s WHERE i < (?3 + 1) * %1$s),
    n (i, owner) AS (SELECT i, (i - 1) / %1$s * %2$s + (i - 1) %% %2$s + 1 FROM s)
    INSERT INTO %3$s SELECT %4$s FROM n\
    """
        .formatted(rows, App.OWNERS, table, values);
  }

  private Apps() {}
}
