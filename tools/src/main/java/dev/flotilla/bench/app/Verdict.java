package dev.flotilla.bench.app;

import dev.flotilla.client.Answer;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import java.util.Set;

/** What the generator makes of one reply. */
public sealed interface Verdict {
  Verdict RIGHT = new Right();

  /** The errors of SQLite's that load alone can cause. The benchmark's SQL earns no other. */
  Set<String> TRANSIENT = Set.of("SQLITE_BUSY", "SQLITE_INTERRUPT", "SQLITE_NOMEM", "SQLITE_FULL");

  record Right() implements Verdict {}

  /** No answer, in a way that the API allows. */
  record Failed(String code, boolean mayHaveApplied) implements Verdict {}

  /** An answer that no correct system gives. */
  record Wrong(String reason) implements Verdict {}

  /** Judges the status of a valid request about something that exists. */
  static Verdict ofStatus(Reply<?> reply) {
    if (reply.ok()) {
      return RIGHT;
    }
    return switch (reply.status()) {
      case Reply.NOT_SENT, Reply.LOST -> new Failed(reply.code(), reply.unknown());
      case 429, 500, 503, 504 -> new Failed(reply.status() + " " + reply.code(), reply.unknown());
      default -> new Wrong(reply.status() + " " + reply.code() + ": " + reply.message());
    };
  }

  /** Judges all but the rows of a reply to valid SQL, sent to the database with this id. */
  static Verdict ofQuery(Reply<Answer> reply, String databaseId) {
    if (!reply.ok()) {
      return ofStatus(reply);
    }
    if (!reply.databaseId().equals(databaseId)) {
      return new Wrong("answered by object '" + reply.databaseId() + "', not " + databaseId);
    }
    return reply.value().failure().map(Verdict::ofSqlError).orElse(RIGHT);
  }

  /** Judges the reply to a query of a database that does not exist. */
  static Verdict ofAbsent(Reply<Answer> reply) {
    if (reply.ok()) {
      return new Wrong("a database that does not exist gave " + reply.value());
    }
    return reply.status() == 404 ? RIGHT : ofStatus(reply);
  }

  private static Verdict ofSqlError(Result.Failed error) {
    return error.code().startsWith("SQLITE_") && !TRANSIENT.contains(error.code())
        ? new Wrong(error.code() + ": " + error.message())
        : new Failed(error.code(), /* mayHaveApplied= */ false);
  }
}
