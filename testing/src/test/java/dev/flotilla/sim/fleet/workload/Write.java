package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.ISOLATION;
import static dev.flotilla.sim.fleet.judge.Check.ONE_HISTORY;
import static dev.flotilla.sim.fleet.judge.Check.REFUSED_MEANS_NOTHING;
import static dev.flotilla.sim.fleet.workload.Life.NEVER;

import dev.flotilla.sim.fleet.Reply;

/** One write transaction, and what its caller knows of its fate. */
public final class Write {
  public final int number;
  final Name name;
  final int rows;

  private long commitSentAt = NEVER;
  private long seenAt = NEVER;
  private Reply<?> refusal;

  Write(int number, Name name, int rows) {
    this.number = number;
    this.name = name;
    this.rows = rows;
  }

  void onCommitSent(long now) {
    commitSentAt = now;
  }

  /** The caller has been told that it did not happen. */
  void onRefused(Reply<?> reply) {
    refusal = reply;
    REFUSED_MEANS_NOTHING.require(seenAt == NEVER, "%s was seen, despite %s", this, reply);
  }

  /** It has taken its place in the history of {@code life}. */
  void onSeen(Life life, Reply<?> reply) {
    ONE_HISTORY.require(
        seenAt == NEVER && life.name == name, "%s found %s out of place in %s", reply, this, life);
    ISOLATION.require(commitSentAt != NEVER, "%s found the uncommitted %s", reply, this);
    REFUSED_MEANS_NOTHING.require(refusal == null, "%s found %s, despite %s", reply, this, refusal);
    seenAt = reply.answeredAt();
  }

  /** When an answer first showed it committed. */
  long seenAt() {
    return seenAt;
  }

  boolean mayBeCommittedBy(long time) {
    return commitSentAt < time && refusal == null;
  }

  @Override
  public String toString() {
    return "w" + number;
  }
}
