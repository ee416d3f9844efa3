package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.COMPLETE_LIST;
import static dev.flotilla.sim.fleet.judge.Check.CREATED_IS_FOUND;
import static dev.flotilla.sim.fleet.judge.Check.FAITHFUL_BRANCH;
import static dev.flotilla.sim.fleet.judge.Check.HONEST_CONFLICT;
import static dev.flotilla.sim.fleet.judge.Check.NOTHING_AFTER_DELETE;
import static dev.flotilla.sim.fleet.judge.Check.ONE_OBJECT;
import static dev.flotilla.sim.fleet.judge.Check.REFUSED_MEANS_NOTHING;

import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.catalog.Database;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that callers have been told about one database name, and whether it can all be true.
 *
 * <p>Verdicts wait for {@link #judge}, because hindsight is stricter: by then most calls that were
 * in flight or unknown have been settled, and no longer excuse anything.
 */
public final class Name {
  /** A create or a delete with one idempotency key, however often it is sent. */
  public static final class Change {
    final String key;
    final long firstSentAt;

    /** For a restore, the past time that it asks for. */
    long asOf = Life.NEVER;

    private Life result;

    /** The 403, 404 or 409 that is kept under the key. */
    private Reply<Database> refusal;

    /** When the first attempt whose answer was lost was sent. */
    private long unknownSince = Life.NEVER;

    /** No attempt so far can take effect after this. */
    private long expiresAt;

    private Change(String key, long firstSentAt) {
      this.key = key;
      this.firstSentAt = firstSentAt;
    }

    boolean isUnsettled() {
      return result == null && refusal == null && unknownSince != Life.NEVER;
    }

    /** A refusal may be the kept answer to an earlier attempt. */
    Reply<Database> asKept(Reply<Database> reply) {
      if (reply.ok() || !StoredRefusals.isFinal(reply.failure())) {
        return reply;
      }
      return refusal != null && refusal.is(reply.failure().code())
          ? refusal
          : reply.asIfSentAt(Math.min(unknownSince, reply.sentAt()));
    }
  }

  final Tenant tenant;
  final String text;

  /** What its databases are branched from, or null if they start empty. */
  final Name source;

  /** Only then may a token for it be refused. */
  public boolean hadRotation;

  private final Map<String, Life> lives = new LinkedHashMap<>();
  private final List<Change> creates = new ArrayList<>();
  private final List<Change> deletes = new ArrayList<>();
  private final List<Reply<?>> conflicts = new ArrayList<>();
  private final List<Runnable> verdicts = new ArrayList<>();

  Name(Tenant tenant, String text, Name source) {
    this.source = source;
    this.tenant = tenant;
    this.text = text;
  }

  Life life(String id) {
    return lives.computeIfAbsent(id, _ -> new Life(this, id));
  }

  /** A database whose route has been told to a caller, who can then hold a token for it. */
  public Life life(Database database) {
    Life life = life(database.getRoute().getId());
    // Half of the databases' callers keep their first token, however often it moves.
    if (life.route == null || life.id.hashCode() % 2 == 0) {
      life.route = database.getRoute();
    }
    life.generation = Math.max(life.generation, database.getTokenGeneration());
    return life;
  }

  public Collection<Life> lives() {
    return lives.values();
  }

  /** Whether a delete may have destroyed writes that nobody saw. */
  boolean mayHaveBeenDeleted() {
    return deletes.stream().anyMatch(delete -> delete.result != null || delete.isUnsettled());
  }

  public Change beginCreate(long now) {
    creates.add(new Change(text + "-create-" + creates.size(), now));
    return creates.getLast();
  }

  Change beginDelete(long now) {
    deletes.add(new Change(text + "-delete-" + deletes.size(), now));
    return deletes.getLast();
  }

  void onCreate(Change create, Reply<Database> latest) {
    Reply<Database> reply = create.asKept(latest);
    if (settle(create, reply)) {
      Life life = create.result;
      ONE_OBJECT.require(
          creates.stream().filter(other -> other.result == life).count() == 1,
          "%s gave another create's database, %s",
          reply,
          life);
      life.createSentAt = create.firstSentAt;
      life.asOf = create.asOf;
      life.createdAt = Math.min(life.createdAt, reply.answeredAt());
      life.existedBy = Math.min(life.existedBy, reply.answeredAt());
      verdicts.add(() -> requireAlone(life, create.firstSentAt, reply));
    } else if (source != null && reply.is(Code.NOT_FOUND)) {
      source.onDenied(reply);
    } else if (source == null && reply.is(Code.CONFLICT)) {
      // Not so for a branch, which holds its name for a moment even if it cannot be made.
      conflicts.add(reply);
      verdicts.add(() ->
          HONEST_CONFLICT.require(
              creates.stream().anyMatch(other -> other != create && mayHold(other, reply)),
              "%s, but nothing had the name",
              reply));
    }
  }

  void onDelete(Change delete, Reply<Database> latest) {
    Reply<Database> reply = delete.asKept(latest);
    if (settle(delete, reply)) {
      NOTHING_AFTER_DELETE.require(
          delete.result.deletedAt > delete.firstSentAt,
          "%s deleted %s again",
          reply,
          delete.result);
      delete.result.deletedAt = Math.min(delete.result.deletedAt, reply.answeredAt());
    } else if (reply.is(Code.NOT_FOUND)) {
      onDenied(reply);
    }
  }

  /** The object {@code life} gave this answer. */
  void onAnswered(Life life, Reply<?> reply) {
    NOTHING_AFTER_DELETE.require(
        reply.sentAt() < life.deletedAt, "%s came from %s, which is deleted", reply, life);
    life.existedBy = Math.min(life.existedBy, reply.answeredAt());
    life.existedAfter = Math.max(life.existedAfter, reply.sentAt());
    verdicts.add(() -> requireAlone(life, reply.sentAt(), reply));
  }

  /** A 404 for the name. */
  void onDenied(Reply<?> reply) {
    verdicts.add(() -> {
      lives.values().forEach(life -> requireDeniable(life, reply));
      for (Reply<?> conflict : conflicts) {
        CREATED_IS_FOUND.require(
            conflict.answeredAt() > reply.sentAt()
                || deletes.stream().anyMatch(delete -> mayAct(delete, conflict, reply)),
            "%s follows %s with no delete",
            reply,
            conflict);
      }
    });
  }

  /** A 404 for one database, which a token named. */
  void onDenied(Life life, Reply<?> reply) {
    verdicts.add(() -> requireDeniable(life, reply));
  }

  void onListed(Set<Life> listed, Reply<?> reply) {
    verdicts.add(() -> {
      for (Life life : lives.values()) {
        if (listed.contains(life)) {
          COMPLETE_LIST.require(reply.sentAt() < life.deletedAt, "%s has %s", reply, life);
        } else {
          COMPLETE_LIST.require(
              reply.sentAt() < life.createdAt || mayBeDeleted(life, reply.answeredAt()),
              "%s lacks %s",
              reply,
              life);
        }
      }
    });
  }

  /** Call it with no call in flight. */
  void judge() {
    long unexplained =
        lives.values().stream()
            .filter(
                life -> !life.wasAcknowledged() && (source == null || life.existedBy != Life.NEVER))
            .count();
    REFUSED_MEANS_NOTHING.require(
        unexplained <= creates.stream().filter(Change::isUnsettled).count(),
        "no create can have made all of %s",
        lives.values());
    lives.values().forEach(this::requireFaithful);
    verdicts.forEach(Runnable::run);
    verdicts.clear();
  }

  @Override
  public String toString() {
    return tenant.slug() + "/" + text;
  }

  private boolean settle(Change change, Reply<Database> reply) {
    if (reply.unknown()) {
      change.unknownSince = Math.min(change.unknownSince, reply.sentAt());
    }
    if (change.result == null && (reply.ok() || reply.unknown())) {
      change.expiresAt = reply.sentAt() + Client.CHANGE_DEADLINE.toNanos();
    }
    if (change.refusal != null) {
      HONEST_CONFLICT.require(
          reply.unknown() || reply.isTransient() || reply.is(change.refusal.failure().code()),
          "%s repeats %s",
          reply,
          change.refusal);
    } else if (change.result != null) {
      HONEST_CONFLICT.require(
          reply.ok()
              ? life(reply.value()) == change.result
              : !reply.is(Code.CONFLICT) && !reply.is(Code.NOT_FOUND) && !reply.is(Code.BLOCKED),
          "%s repeats a call that gave %s",
          reply,
          change.result);
    } else if (reply.ok()) {
      change.result = life(reply.value());
    } else if (StoredRefusals.isFinal(reply.failure())) {
      change.refusal = reply;
    }
    return reply.ok();
  }

  private void requireFaithful(Life life) {
    FAITHFUL_BRANCH.require(
        life.inherited() == null
            || source == null
            || source.creates.stream().anyMatch(Change::isUnsettled)
            || source.lives().stream().anyMatch(life::mayBeBranchOf),
        "%s began with %s",
        life,
        life.inherited());
  }

  private void requireAlone(Life life, long since, Reply<?> reply) {
    for (Life other : lives.values()) {
      ONE_OBJECT.require(
          other == life || !surelyExisted(other, since, reply.answeredAt()),
          "%s gave %s while %s existed",
          reply,
          life,
          other);
    }
  }

  private void requireDeniable(Life life, Reply<?> reply) {
    CREATED_IS_FOUND.require(
        !surelyExisted(life, reply.sentAt(), reply.answeredAt()),
        "%s, but %s existed",
        reply,
        life);
  }

  private boolean surelyExisted(Life life, long from, long until) {
    return life.existedBy < from && (life.existedAfter > until || !mayBeDeleted(life, until));
  }

  public boolean mayBeDeleted(Life life, long by) {
    return deletes.stream()
        .filter(each -> each.firstSentAt < by && each.expiresAt > life.createSentAt)
        .anyMatch(each -> each.result == life || each.isUnsettled());
  }

  /** Whether the database of {@code create} may have had the name at some time during a call. */
  private static boolean mayHold(Change create, Reply<?> during) {
    return mayAct(create, during, during);
  }

  /** Whether {@code change} began in time, and its database was not yet gone, for these calls. */
  private static boolean mayAct(Change change, Reply<?> first, Reply<?> last) {
    return change.firstSentAt < last.answeredAt()
        && (change.result == null
            ? change.isUnsettled()
            : change.result.deletedAt > first.sentAt());
  }
}
