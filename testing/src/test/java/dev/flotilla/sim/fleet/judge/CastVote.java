package dev.flotilla.sim.fleet.judge;

import dev.flotilla.sim.World;
import org.jspecify.annotations.Nullable;

/** A vote that a node has sent, or has given to itself by asking for others. */
record CastVote(String voter, String candidate, long term, long incarnation) {
  static CastVote now(World world, String voter, String candidate, long term) {
    return new CastVote(voter, candidate, term, world.context(voter).store().incarnation());
  }

  /** A candidacy that was not won can be lost with its disk, and then counts for no one. */
  boolean hasLapsed(World world, @Nullable String leaderOfTerm) {
    return candidate.equals(voter)
        && incarnation != world.context(voter).store().incarnation()
        && !voter.equals(leaderOfTerm);
  }
}
