package dev.flotilla.check.workload;

import static dev.flotilla.check.workload.LogSchema.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.call.StreamOnSocket;
import dev.flotilla.check.history.Operation.Close;
import dev.flotilla.check.history.Operation.RepeatedCommit;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.Transaction.Step;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs and records transactions on a log, in each of the shapes that the protocol has. */
final class Transactions {
  /** An odd factor gives each count its own value, and scatters the values over the index. */
  private static final long SCATTER = 0x9E37_79B9_7FL;

  private static final long VALUE_MASK = (1L << 40) - 1;
  private static final int THINK_MILLIS = 10;
  private static final int KEYED_ATTEMPTS = 3;

  private static final Sql BEGIN = Sql.of("BEGIN");
  private static final Sql BEGIN_IMMEDIATE = Sql.of("BEGIN IMMEDIATE");
  private static final Sql COMMIT = Sql.of("COMMIT");

  /** How a stream's statements travel over HTTP. */
  private enum Wire {
    JSON,
    CURSOR,
    PROTOBUF;

    static Wire any() {
      return switch (ThreadLocalRandom.current().nextInt(10)) {
        case 0 -> CURSOR;
        case 1 -> PROTOBUF;
        default -> JSON;
      };
    }
  }

  private final Edges edges;
  private final AtomicLong count = new AtomicLong();

  Transactions(Edges edges) {
    this.edges = edges;
  }

  /** Makes the tables if they are not there yet, and appends. */
  boolean migrate(CheckedDatabase database, Sql... moreTables) {
    Draft draft = new Draft(database, edges.any());
    List<Sql> statements = new ArrayList<>(LogSchema.TABLES);
    Collections.addAll(statements, moreTables);
    statements.add(draft.append());
    return draft.batch(statements).outcome() == Outcome.COMMITTED;
  }

  /** An upload is a database's first write. Returns whether the database now has a log. */
  boolean upload(CheckedDatabase database, PhaseEnd end) {
    long value = nextValue();
    byte[] dump = LogSchema.dump(value).getBytes(UTF_8);
    List<RecordedCall> attempts = new ArrayList<>();
    RecordedCall last =
        end.retry(
            () -> {
              attempts.add(
                  Edges.send(edges.any(), edge -> database.at(edge).upload(dump)).exchange());
              return attempts.getLast();
            },
            attempt -> !attempt.inconclusive());
    List<Step> steps = last.ok() ? List.of(new Step(true, 1, value)) : List.of();
    edges.record(
        new Transaction(
            attempts,
            database.name(),
            database.id(),
            List.of(value),
            0,
            steps,
            outcomeOf(attempts)));
    // A 409 says that an earlier attempt got through.
    return last.ok() || last.conflict();
  }

  void any(CheckedDatabase database) {
    Draft draft = new Draft(database, edges.any());
    draft.wire = Wire.any();
    int draw = ThreadLocalRandom.current().nextInt(100);
    if (draw < 45) {
      draft.autocommit(READ);
    } else if (draw < 50) {
      draft.keyed(draft.writes());
    } else if (draw < 65) {
      draft.autocommit(draft.append());
    } else if (draw < 80) {
      draft.batch(ImmutableList.<Sql>builder().add(READ).addAll(draft.writes()).build());
    } else if (draw < 88) {
      draft.interactive(BEGIN, Transactions::think, List.of(READ), Transactions::think);
    } else if (draw < 91) {
      draft.overSocket();
    } else {
      Sql begin = draw < 95 ? BEGIN : BEGIN_IMMEDIATE;
      draft.interactive(begin, Transactions::think, draft.writes(), Transactions::think);
    }
  }

  void read(CheckedDatabase database, EdgeClient edge) {
    new Draft(database, edge).autocommit(READ);
  }

  /** Reads the end of a log, and leaves it to the caller to record that. */
  Transaction peek(CheckedDatabase database) {
    Draft draft = new Draft(database, edges.any());
    draft.stream(List.of(READ), /* close= */ true);
    return draft.toTransaction(draft.outcomeOfCommit());
  }

  /** Keeps a transaction open during {@code event}, which runs even if the transaction cannot. */
  void straddle(CheckedDatabase database, boolean holdsLock, Runnable event) {
    Draft draft = new Draft(database, edges.any());
    AtomicBoolean happened = new AtomicBoolean();
    Runnable once =
        () -> {
          if (!happened.getAndSet(true)) {
            event.run();
          }
        };
    if (holdsLock) {
      draft.interactive(BEGIN_IMMEDIATE, () -> {}, draft.writes(), once);
    } else {
      draft.interactive(BEGIN, once, draft.writes(), () -> {});
    }
    once.run();
  }

  private long nextValue() {
    return (count.incrementAndGet() * SCATTER) & VALUE_MASK;
  }

  private static Outcome outcomeOf(List<RecordedCall> attempts) {
    return Collections.min(attempts.stream().map(Transactions::outcomeOf).toList());
  }

  static Outcome outcomeOf(RecordedCall commit) {
    if (commit.ok()) {
      return Outcome.COMMITTED;
    }
    if (commit.turnedAway()) {
      return Outcome.TURNED_AWAY;
    }
    // A 404 or a 403 says that the database is gone, not that the commit came too late.
    boolean gone = commit.notFound() || commit.status() == 403;
    return commit.unknown() || gone ? Outcome.UNKNOWN : Outcome.ABORTED;
  }

  private static void think() {
    PhaseEnd.dawdle(THINK_MILLIS);
  }

  /** A transaction that is under way. */
  private final class Draft {
    private final CheckedDatabase database;
    private final EdgeClient edge;
    private final List<RecordedCall> exchanges = new ArrayList<>();
    private final List<Long> appends = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private Wire wire = Wire.JSON;
    private int rows;
    private @Nullable String baton;

    Draft(CheckedDatabase database, EdgeClient edge) {
      this.database = database;
      this.edge = edge;
    }

    Sql append() {
      appends.add(nextValue());
      rows++;
      return LogSchema.append(appends.getLast());
    }

    List<Sql> writes() {
      Sql first = append();
      rows++;
      return List.of(first, LogSchema.scribble(appends.getLast()), append(), READ);
    }

    void autocommit(Sql statement) {
      stream(List.of(statement), /* close= */ true);
      finish(outcomeOfCommit());
    }

    Transaction batch(List<Sql> statements) {
      take(statements, Edges.send(edge, via -> database.at(via).transaction(statements)));
      return finish(outcomeOfCommit());
    }

    /** Sends a batch under one idempotency key to several edges, even after it has succeeded. */
    void keyed(List<Sql> statements) {
      String key = CheckedAccount.newKey();
      Answer first = null;
      for (int attempt = 0; attempt < KEYED_ATTEMPTS; attempt++) {
        Timed<Answer> reply =
            Edges.send(edges.any(), via -> database.at(via).withKey(key).transaction(statements));
        if (reply.exchange().ok() && (first == null || !first.equals(reply.body()))) {
          // A second answer that differs goes on record beside the first, and contradicts it.
          first = reply.body();
          take(statements, reply);
        } else {
          exchanges.add(reply.exchange());
        }
      }
      finish(outcomeOf(exchanges));
    }

    void interactive(Sql begin, Runnable beforeBody, List<Sql> body, Runnable beforeCommit) {
      if (stream(List.of(begin, READ), /* close= */ false)) {
        beforeBody.run();
        if (stream(body, /* close= */ false)) {
          beforeCommit.run();
          String spent = baton;
          boolean committed = stream(List.of(COMMIT), /* close= */ true);
          finish(outcomeOfCommit());
          if (committed && !appends.isEmpty()) {
            var again =
                Edges.send(
                    edges.any(), via -> database.at(via).stream(spent, List.of(COMMIT), true));
            edges.record(new RepeatedCommit(again.exchange(), database.id()));
          }
          return;
        }
      }
      finish(Outcome.ABORTED);
    }

    /** Like a client that does not look at its answers, it goes on after its stream is lost. */
    void overSocket() {
      try (StreamOnSocket socket = edges.streaming().openSocket(edge, database)) {
        for (List<Sql> statements : List.of(List.of(BEGIN_IMMEDIATE), writes(), List.of(COMMIT))) {
          take(statements, Edges.send(edge, _ -> socket.execute(statements)));
          RecordedCall last = exchanges.getLast();
          if (last.code().startsWith("SQLITE_") || last.status() <= Reply.NOT_SENT) {
            break;
          }
          think();
        }
        finish(
            exchanges.size() == 3 && exchanges.get(1).ok() ? outcomeOfCommit() : Outcome.ABORTED);
      }
    }

    private boolean stream(List<Sql> statements, boolean close) {
      take(
          statements,
          Edges.send(
              edge,
              via ->
                  switch (wire) {
                    case JSON -> database.at(via).stream(baton, statements, close);
                    case CURSOR -> edges.streaming().cursor(via, database, baton, statements);
                    case PROTOBUF ->
                        edges.streaming().protobuf(via, database, baton, statements, close);
                  }));
      return exchanges.getLast().ok();
    }

    private void take(List<Sql> statements, Timed<Answer> reply) {
      exchanges.add(reply.exchange());
      Answer answer = reply.body();
      baton = answer == null ? null : answer.baton();
      for (int i = 0; answer != null && i < statements.size(); i++) {
        if (!(answer.results().get(i) instanceof Result.Rows result)) {
          return;
        }
        boolean appended = !statements.get(i).equals(READ);
        if (!appended && result.rows().isEmpty()) {
          steps.add(new Step(false, 0, 0));
        }
        for (List<@Nullable Object> row : result.rows()) {
          steps.add(
              new Step(
                  appended, (Long) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1))));
        }
      }
    }

    private Outcome outcomeOfCommit() {
      return outcomeOf(exchanges.getLast());
    }

    private Transaction finish(Outcome outcome) {
      Transaction transaction = edges.record(toTransaction(outcome));
      if (baton != null) {
        var closed = Edges.send(edge, via -> database.at(via).stream(baton, List.of(), true));
        edges.record(new Close(closed.exchange(), database.id()));
      }
      return transaction;
    }

    private Transaction toTransaction(Outcome outcome) {
      return new Transaction(
          exchanges, database.name(), database.id(), appends, rows, steps, outcome);
    }
  }
}
