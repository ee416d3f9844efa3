package dev.flotilla.node.rehearsal;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import dev.flotilla.node.rehearsal.RehearsalCalls.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The main job in small: apps that create, query and delete databases, at every edge. */
public final class RehearsalLoad {
  /** The JDK keeps five idle connections to each of the three edges. */
  private static final int APPS = 12;

  private static final int DATABASES_OF_APP = 20;
  private static final int QUERIES_PER_CREATE = 50;

  /** No SQL here has a character that JSON escapes. Each schema has a table of its own. */
  private static final ImmutableList<String> SET_UP =
      ImmutableList.of(
          "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, size INTEGER)",
          "CREATE TABLE items (id INTEGER PRIMARY KEY, list REFERENCES lists, note, price REAL)",
          "CREATE INDEX items_by_list ON items (list)",
          "CREATE TRIGGER counting AFTER INSERT ON items BEGIN"
              + " UPDATE lists SET size = size + 1 WHERE id = new.list; END",
          "CREATE VIEW notes AS SELECT id, list, note ->> 'text' AS text FROM items",
          "CREATE TABLE own_%s (name TEXT PRIMARY KEY) WITHOUT ROWID",
          "WITH n (i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT 8)"
              + " INSERT INTO lists SELECT i, 'list ' || i, 0 FROM n",
          "INSERT INTO items (list, note, price) SELECT a.id, json_object('text', b.name), 0.5"
              + " FROM lists a, lists b WHERE b.id < 4");

  private static final ImmutableList<String> READS =
      ImmutableList.of(
          "SELECT name, size FROM lists WHERE id = ?1 AND name != ?2",
          "SELECT text, NULL FROM notes WHERE id = ?1 + 1 AND text != ?2",
          "SELECT items.id, name, price FROM lists JOIN items ON list = lists.id"
              + " WHERE lists.id = ?1 AND name != ?2 ORDER BY price LIMIT 5");

  private static final ImmutableList<String> WRITES =
      ImmutableList.of(
          "INSERT INTO items (list, note) VALUES (?1, json_object('text', ?2)) RETURNING id",
          "UPDATE lists SET size = size + length(?2) WHERE id = ?1");

  private static final Pattern TOKEN = Pattern.compile("\"(?:api_token|jwt)\" *: *\"([^\"]+)");

  private record Database(String name, String token) {}

  private final RehearsalCalls calls;
  private final List<App> apps = IntStream.range(0, APPS).mapToObj(App::new).toList();

  public RehearsalLoad(RehearsalCalls calls) {
    this.calls = calls;
  }

  /** Returns once so many have been answered, or the rehearsal has ended. */
  public void run(int queries) throws IOException, InterruptedException {
    List<Callable<Boolean>> work =
        apps.stream().<Callable<Boolean>>map(app -> () -> app.tryRun(queries / APPS)).toList();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("app").daemon().factory())) {
      for (Future<Boolean> outcome : threads.invokeAll(work)) {
        outcome.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("an app of the rehearsal failed", e.getCause());
    }
  }

  private static String statement(String sql, String arguments) {
    return "\"stmt\":{\"sql\":\"" + sql + "\",\"args\":[" + arguments + "],\"want_rows\":true}";
  }

  private static String execute(String statement) {
    return "{\"type\":\"execute\"," + statement + "}";
  }

  private static String transaction(List<String> statements) {
    List<String> steps = new ArrayList<>(statements);
    steps.add(statement("COMMIT", ""));
    return IntStream.range(0, steps.size())
        .mapToObj(i -> "{\"condition\":{\"type\":\"ok\",\"step\":" + i + "}," + steps.get(i) + "}")
        .collect(
            joining(
                ",",
                "{\"type\":\"batch\",\"batch\":{\"steps\":[{"
                    + statement("BEGIN IMMEDIATE", "")
                    + "},",
                "]}}"));
  }

  private static String tokenIn(Reply reply) throws IOException {
    Matcher token = TOKEN.matcher(reply.body());
    if (!token.find()) {
      throw new IOException("no token came in " + reply);
    }
    return token.group(1);
  }

  /** One account, and one thread at a time. */
  private final class App {
    private final int home;
    private final String slug;
    private final String path;
    private final RandomGenerator random;
    private final List<Database> databases = new ArrayList<>();
    private String apiToken = "";
    private String groupToken = "";
    private int created;

    App(int number) {
      this.home = number;
      this.slug = "app-" + number;
      this.path = "/v1/organizations/" + slug;
      this.random = new SplittableRandom(number);
    }

    /** False if the rehearsal ended first. */
    boolean tryRun(int queries) throws IOException, InterruptedException {
      try {
        if (apiToken.isEmpty()) {
          signUp();
        }
        for (int sent = 0; sent < queries; sent++) {
          if (sent % QUERIES_PER_CREATE == 0) {
            renewDatabase();
          }
          query();
        }
        return true;
      } catch (CancellationException ended) {
        return false;
      }
    }

    private void signUp() throws IOException, InterruptedException {
      String body = "{\"slug\":\"" + slug + "\"}";
      String organizations = "/admin/v1/organizations";
      // A repeat may find that the first try made it, and then brings no token.
      calls.call(home, "POST", organizations, calls.adminToken, "", body);
      String tokens = organizations + "/" + slug + "/auth/tokens";
      apiToken = tokenIn(calls.call(home, "POST", tokens, calls.adminToken, "", "{}"));
      groupToken =
          tokenIn(
              calls.call(home, "POST", path + "/groups/default/auth/tokens", apiToken, "", "{}"));
    }

    private void renewDatabase() throws IOException, InterruptedException {
      String name = "db-" + ++created;
      String body = "{\"name\":\"" + name + "\",\"group\":\"default\",\"token\":true}";
      String token = tokenIn(calls.call(home, "POST", path + "/databases", apiToken, name, body));
      Database database = new Database(name, created % 4 == 0 ? groupToken : token);
      int schema = created % 2 == 0 ? 0 : created;
      List<String> setUp =
          SET_UP.stream().map(sql -> statement(sql.formatted(schema), "")).toList();
      send(home, database, transaction(setUp));
      databases.add(database);
      if (databases.size() > DATABASES_OF_APP || created % 3 == 0) {
        Database old = databases.remove(1);
        calls.call(home, "DELETE", path + "/databases/" + old.name, apiToken, "end-" + name, "");
        send(home, old, execute(statement("SELECT 1", "")));
      }
    }

    private void query() throws IOException, InterruptedException {
      Database database = databases.get(random.nextInt(1 + random.nextInt(databases.size())));
      String arguments =
          "{\"type\":\"integer\",\"value\":\""
              + random.nextInt(8)
              + "\"},{\"type\":\"text\",\"value\":\"some text\"}";
      String request =
          switch (random.nextInt(12)) {
            case 0 -> execute(statement(WRITES.getFirst(), arguments));
            case 1 -> transaction(WRITES.stream().map(it -> statement(it, arguments)).toList());
            default -> execute(statement(READS.get(random.nextInt(READS.size())), arguments));
          };
      Reply reply = send(home + (random.nextInt(3) == 0 ? 1 : 0), database, request);
      if (reply.status() != 200 || reply.body().contains("\"message\"")) {
        throw new IOException("a query got " + reply);
      }
    }

    private Reply send(int edge, Database database, String request)
        throws IOException, InterruptedException {
      String url = "/db/" + slug + "/" + database.name + "/v2/pipeline";
      String body = "{\"baton\":null,\"requests\":[" + request + ",{\"type\":\"close\"}]}";
      return calls.call(edge, "POST", url, database.token, "", body);
    }
  }
}
