package dev.flotilla.check.judge;

import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.OldToken;
import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.QuotaRead;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.Operation.RefusedRestore;
import dev.flotilla.check.history.Operation.RepeatedCommit;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.Unsupported;
import dev.flotilla.check.history.Operation.UsageReading;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Reply;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Errors mean what the API says that they mean. */
final class ErrorRules {
  /** What contention and faults can do to the workload's valid SQL. */
  private static final Set<String> SQL_ERRORS =
      Set.of("SQLITE_BUSY", "SQLITE_BUSY_SNAPSHOT", "STREAM_EXPIRED", "TRANSACTION_LOST");

  /** A group's rotation may take 4 s from a site's routing replica to its edges, and 1 s to it. */
  private static final long GROUP_ROTATION = 5 * Micros.SECOND;

  private ErrorRules() {}

  static void notFound(Evidence evidence, JudgeVerdict verdict) {
    NameGenerations lives = evidence.lives();
    for (Operation operation : evidence.all(Operation.class)) {
      List<Life> meant =
          switch (operation) {
            case Transaction transaction -> withId(lives, transaction.id());
            case UsageReading reading -> withId(lives, reading.id());
            case Audit audit -> withId(lives, audit.id());
            case Branch branch -> withId(lives, branch.id());
            case Operation.Overwrite overwrite -> withId(lives, overwrite.id());
            case Operation.Sight sight -> withId(lives, sight.id());
            case TokenUse use -> lives.named(use.name());
            case OldToken use -> lives.named(use.name());
            case Move move -> lives.named(move.name());
            case Lookup lookup -> lives.named(lookup.name());
            case LimitProbe probe -> lives.named(probe.name());
            case QuotaChange change -> lives.named(change.name());
            case QuotaWrite write -> lives.named(write.name());
            case QuotaRead read -> lives.named(read.name());
            case Change change -> lives.named(change.name());
            case SettingProbe probe -> lives.named(probe.name());
            default -> List.of();
          };
      for (RecordedCall exchange : operation.exchanges()) {
        for (Life life : meant) {
          if (life.surelyAliveThroughout(exchange)) {
            verdict.expect(!exchange.notFound(), "404, though %s existed: %s", life, operation);
          }
        }
      }
    }
    for (Life life : lives.all()) {
      for (Delete delete : life.deletes()) {
        if (delete.exchange().notFound()) {
          long rival =
              Life.firstEffect(
                  life.deletes().stream()
                      .filter(other -> !other.key().equals(delete.key()))
                      .map(Delete::exchange));
          verdict.expect(
              rival <= delete.exchange().end(),
              "404, though no other key can have deleted %s: %s",
              life,
              delete);
        }
      }
    }
  }

  private static List<Life> withId(NameGenerations lives, String id) {
    Life life = lives.withId(id);
    return life == null ? List.of() : List.of(life);
  }

  /** A refused delete that took effect shows as a false 404. */
  static void refusals(Evidence evidence, JudgeVerdict verdict) {
    for (RecordedCall exchange : evidence.exchanges()) {
      if (exchange.turnedAway()) {
        verdict.expect(exchange.retryAfter(), "no Retry-After: %s", exchange);
      }
    }
    for (ObjectLog log : evidence.logs()) {
      for (Transaction transaction : log.transactions()) {
        if (transaction.outcome() == Outcome.TURNED_AWAY) {
          verdict.expect(log.traceOf(transaction) == null, "refused, yet applied: %s", transaction);
        }
      }
    }
    Set<Name> found =
        evidence.all(Lookup.class).stream()
            .filter(lookup -> lookup.exchange().ok())
            .map(Lookup::name)
            .collect(Collectors.toSet());
    for (Create create : evidence.all(Create.class)) {
      if (create.exchange().turnedAway()
          && evidence.lives().named(create.name()).stream()
              .allMatch(life -> life.earliestBirth() == Micros.NEVER)) {
        verdict.expect(!found.contains(create.name()), "refused, yet applied: %s", create);
      }
    }
  }

  /** The client cannot tell this answer from that to a first COMMIT, and would act on a denial. */
  static void repeatedCommits(Evidence evidence, JudgeVerdict verdict) {
    for (RepeatedCommit repeat : evidence.all(RepeatedCommit.class)) {
      RecordedCall exchange = repeat.exchange();
      if (!exchange.ok() && (exchange.answered() || exchange.status() == 400)) {
        verdict.expect(
            exchange.message().contains("unknown") && !exchange.message().contains("rolled back"),
            "a COMMIT that was applied is denied: %s",
            repeat);
      }
    }
  }

  static void nothingIgnored(Evidence evidence, JudgeVerdict verdict) {
    for (Unsupported call : evidence.all(Unsupported.class)) {
      if (!call.exchange().inconclusive()) {
        verdict.expect(call.exchange().status() == 400, "not refused: %s", call);
      }
    }
  }

  static void rotation(Evidence evidence, JudgeVerdict verdict) {
    for (TokenUse use : evidence.all(TokenUse.class)) {
      if (use.revoked()) {
        verdict.expect(!use.exchange().answered(), "a revoked token still works: %s", use);
      }
    }
    FaultTimeline timeline = evidence.timeline();
    for (OldToken use : evidence.all(OldToken.class)) {
      RecordedCall exchange = use.exchange();
      if (use.rotated() + GROUP_ROTATION < exchange.start()
          && timeline.sitesWell(exchange, GROUP_ROTATION)
          && timeline.centreWell(exchange, GROUP_ROTATION)) {
        verdict.expect(!exchange.answered(), "a token still works after 5 s: %s", use);
      }
    }
  }

  /** Valid requests get no 500, no 401 and no error of SQLite's but for contention. */
  static void knownErrors(Evidence evidence, JudgeVerdict verdict) {
    Set<String> limited = evidence.limitedAccounts();
    Set<RecordedCall> inDoubt = restoresInDoubt(evidence);
    for (Operation operation : evidence.all(Operation.class)) {
      boolean mayBlock =
          operation instanceof LimitProbe
              || operation instanceof SettingProbe
              || (operation instanceof Create create && limited.contains(create.name().account()));
      for (RecordedCall exchange : operation.exchanges()) {
        if (exchange.blocked() && evidence.timeline().lackedRoom(operation, exchange)) {
          continue;
        }
        boolean known =
            switch (exchange.status()) {
              case Reply.NOT_SENT, Reply.LOST, 429, 503, 504 -> true;
              case 400 ->
                  operation instanceof Unsupported
                      || inDoubt.contains(exchange)
                      || (operation instanceof Operation.Overwrite overwrite
                          && ContentRules.trustsWrongClock(overwrite, evidence))
                      || SQL_ERRORS.contains(exchange.code());
              case 404 -> namesOneThing(operation);
              case 401 ->
                  operation instanceof OldToken
                      || (operation instanceof TokenUse use && use.revoked());
              case 403 ->
                  (operation instanceof SettingProbe probe && probe.deletes())
                      || (mayBlock
                          ? exchange.blocked()
                          : nameWasReused(operation, exchange, evidence.lives()));
              case 409 ->
                  operation instanceof Create
                      || operation instanceof Move
                      || followsUnknownAttempt(operation);
              default ->
                  exchange.ok()
                      || SQL_ERRORS.contains(exchange.code())
                      || (mayBlock && exchange.blocked());
            };
        verdict.expect(known, "%s", operation);
      }
    }
  }

  /** A restore may be refused if a clock has jumped in its source's lifetime. */
  private static Set<RecordedCall> restoresInDoubt(Evidence evidence) {
    return evidence.all(RefusedRestore.class).stream()
        .filter(restore -> !evidence.clocksRight(restore.sourceId(), restore.exchange().end()))
        .map(RefusedRestore::exchange)
        .collect(Collectors.toSet());
  }

  /** A deleted database's token gets 404, unless a later database may have taken the name. */
  private static boolean nameWasReused(
      Operation operation, RecordedCall refusal, NameGenerations lives) {
    String id =
        switch (operation) {
          case Transaction transaction -> transaction.id();
          case Operation.Close close -> close.id();
          case RepeatedCommit repeat -> repeat.id();
          default -> "";
        };
    Life old = lives.withId(id);
    return old != null
        && refusal.code().equals("FORBIDDEN")
        && lives.named(old.name()).stream()
            .mapToLong(Life::earliestBirth)
            .anyMatch(birth -> old.earliestDeath() < birth && birth <= refusal.end());
  }

  /** An upload has found the database full, or a keyed write has no answer to repeat. */
  private static boolean followsUnknownAttempt(Operation operation) {
    return operation instanceof Transaction
        && operation.exchanges().stream().anyMatch(RecordedCall::unknown);
  }

  private static boolean namesOneThing(Operation operation) {
    return switch (operation) {
      case Create _, Operation.Listing _, Operation.View _ -> false;
      case Operation.Edit edit -> !edit.adds();
      case UsageReading reading -> !reading.id().isEmpty();
      default -> true;
    };
  }
}
