package dev.flotilla.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** As much of the API as the generator uses, on one thread, with a choice of things to do badly. */
final class FakeEdge implements AutoCloseable {
  /** The first three are allowed, and the rest are bugs. Each strikes now and then. */
  enum Fault {
    NONE,
    REFUSES_WRITES,
    LEAVES_WRITES_IN_DOUBT,
    LOSES_WRITES,
    APPLIES_WRITES_TWICE,
    APPLIES_REFUSED_WRITES,
    COUNTS_WRITES_TWICE,
    READS_ANOTHER_DATABASE,
    FORGETS_DATABASES,
    ANSWERS_AFTER_DELETE
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpServer server;
  private final Map<String, FakeDatabase> databases = new HashMap<>();
  private volatile Fault fault = Fault.NONE;
  private long writes;
  private int chances;

  FakeEdge() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.createContext("/", this::handle);
    server.start();
  }

  ClusterFile.Edge address() {
    return new ClusterFile.Edge(
        "site-1", "region-1", URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
  }

  void misbehave(Fault fault) {
    this.fault = fault;
  }

  private boolean strikes(Fault candidate) {
    return fault == candidate && chances++ % 5 == 0;
  }

  private void handle(HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/");
    JsonNode request = JSON.readTree(exchange.getRequestBody());
    ObjectNode answer = JSON.createObjectNode();
    int status = 200;
    try {
      if (path[1].equals("db")) {
        exchange.getResponseHeaders().set("Flotilla-Database-Id", "id-" + path[3]);
        status = query(path[3], request, answer);
      } else if (exchange.getRequestMethod().equals("DELETE")) {
        answer.put("database", path[5]);
        if (!strikes(Fault.ANSWERS_AFTER_DELETE)) {
          databases.remove(path[5]).close();
        }
      } else {
        manage(path[path.length - 1], request, answer);
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
    byte[] body = JSON.writeValueAsBytes(answer);
    // Closing sends the body at once; this server would otherwise wait for a delayed ACK.
    exchange.getResponseHeaders().set("Connection", "close");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private void manage(String resource, JsonNode request, ObjectNode answer) throws SQLException {
    answer.put("api_token", "token").put("jwt", "token");
    if (resource.equals("databases")) {
      String name = request.get("name").asText();
      databases.put(name, new FakeDatabase());
      ObjectNode database = answer.putObject("database");
      database.put("DbId", "id-" + name).put("Name", name).put("Hostname", "").put("Url", "");
    } else if (resource.equals("usage")) {
      ObjectNode usage = answer.putObject("organization").putObject("usage").put("writes", writes);
      usage.put("rows_written", 0).put("rows_read", 0).put("storage_bytes", 0);
    }
  }

  private int query(String name, JsonNode request, ObjectNode answer) throws SQLException {
    FakeDatabase database = databases.get(name);
    if (database == null || strikes(Fault.FORGETS_DATABASES)) {
      return 404;
    }
    if (request.findValue("sql").asText().startsWith("SELECT")) {
      (strikes(Fault.READS_ANOTHER_DATABASE) ? databases.get("app-0") : database)
          .run(request, answer, /* keep= */ true);
      return 200;
    }
    if (strikes(Fault.REFUSES_WRITES)) {
      return 503;
    }
    boolean doubtful = strikes(Fault.LEAVES_WRITES_IN_DOUBT);
    if (doubtful && chances % 2 == 0) {
      return 504;
    }
    boolean append = name.startsWith("app-");
    database.run(request, answer, /* keep= */ !(append && strikes(Fault.LOSES_WRITES)));
    if (append && strikes(Fault.APPLIES_WRITES_TWICE)) {
      database.run(request, JSON.createObjectNode(), /* keep= */ true);
    }
    if (append && strikes(Fault.APPLIES_REFUSED_WRITES)) {
      return 503;
    }
    writes += strikes(Fault.COUNTS_WRITES_TWICE) ? 2 : 1;
    return doubtful ? 504 : 200;
  }

  @Override
  public void close() throws SQLException {
    server.stop(0);
    for (FakeDatabase database : databases.values()) {
      database.close();
    }
  }
}
