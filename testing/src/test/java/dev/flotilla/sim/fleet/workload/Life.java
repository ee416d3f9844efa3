package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.FAITHFUL_BRANCH;
import static dev.flotilla.sim.fleet.judge.Check.FRESH_READS;
import static dev.flotilla.sim.fleet.judge.Check.ONE_HISTORY;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.catalog.Route;
import java.util.ArrayList;
import java.util.List;

/**
 * One database, as callers have seen it.
 *
 * <p>Every write appends its number to a list, and every answer shows the whole list. So the
 * database is linearizable exactly when each answer is a prefix of one growing history, and is at
 * least as long as any that had come back before its call was sent.
 */
public final class Life {
  public static final long NEVER = Long.MAX_VALUE;

  public final Name name;
  final String id;

  /** Null until a caller has been told it. */
  Route route;

  /** The latest generation of tokens that a caller has been told of. */
  int generation;

  /** When a rotation of its tokens was first acknowledged. */
  long rotatedAt = NEVER;

  /** When its create was first sent, if that is known. */
  long createSentAt;

  /** The past time that it was restored from, or never. */
  long asOf = NEVER;

  /** When its create, and its delete, were first acknowledged. */
  long createdAt = NEVER;

  long deletedAt = NEVER;

  /** It existed at some time before {@code existedBy}, and at some time after the other. */
  long existedBy = NEVER;

  long existedAfter;

  /** What a branch began with, once it has been read, and then its own writes. */
  private List<Write> inherited;

  private final List<Write> history = new ArrayList<>();

  Life(Name name, String id) {
    this.name = name;
    this.id = id;
  }

  public boolean wasAcknowledged() {
    return createdAt != NEVER;
  }

  List<Write> inherited() {
    return inherited;
  }

  /** Whether it began with what {@code source} held during the create, or as of its time. */
  boolean mayBeBranchOf(Life source) {
    List<Write> whole = new ArrayList<>(requireNonNullElse(source.inherited, List.of()));
    whole.addAll(source.history);
    int common = Math.min(whole.size(), inherited.size());
    long from = Math.min(asOf, createSentAt);
    long until = Math.min(asOf, existedBy);
    return source.deletedAt > createSentAt
        && whole.subList(0, common).equals(inherited.subList(0, common))
        && (common == whole.size()
            || whole.get(common).name == source.name && whole.get(common).seenAt() > from)
        && inherited.stream().allMatch(write -> write.mayBeCommittedBy(until));
  }

  public List<Write> history() {
    return history;
  }

  /** A call has found these committed writes. */
  void observe(List<Write> log, Reply<?> reply) {
    List<Write> start =
        log.stream().takeWhile(write -> name.source != null && write.name != name).toList();
    inherited = requireNonNullElse(inherited, start);
    FAITHFUL_BRANCH.require(
        start.equals(inherited),
        "%s found %s in %s, which began with %s",
        reply,
        log,
        this,
        inherited);
    List<Write> seen = log.subList(start.size(), log.size());
    for (int i = 0; i < seen.size(); i++) {
      Write write = seen.get(i);
      if (i < history.size()) {
        ONE_HISTORY.require(
            write == history.get(i), "%s found %s in %s after %s", reply, seen, this, history);
      } else {
        write.onSeen(this, reply);
        history.add(write);
      }
    }
    FRESH_READS.require(
        seen.size() == history.size() || history.get(seen.size()).seenAt() > reply.sentAt(),
        "%s found only %s in %s after %s",
        reply,
        seen,
        this,
        history);
  }

  @Override
  public String toString() {
    return name + "#" + id.substring(0, 8);
  }
}
