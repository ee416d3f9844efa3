package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CLOCK;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Micros.SECOND;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.ABORTED;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.TURNED_AWAY;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.UNKNOWN;
import static dev.flotilla.check.judge.Story.ACCOUNT;
import static dev.flotilla.check.judge.Story.EDGE;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Operation.Close;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.OldToken;
import dev.flotilla.check.history.Operation.RefusedRestore;
import dev.flotilla.check.history.Operation.RepeatedCommit;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.check.history.Operation.Unsupported;
import dev.flotilla.check.history.RecordedCall;
import org.junit.jupiter.api.Test;

class ErrorRulesTest {
  private final Story story = new Story().fault(SITES, 0, 10);

  @Test
  void a404MayFollowADeleteWithAnUnknownOutcome() {
    story.delete(status(1, 504), 0, "key").lookUp(status(2, 404), "").isSound();
  }

  @Test
  void aRepeatedCommitMayBeUnknownButNotRolledBack() {
    story.add(repeatedCommit("the outcome is unknown")).isSound();
    story.add(repeatedCommit("it has been rolled back")).breaks(Judge.REPEATED_COMMITS, "denied");
  }

  private static RepeatedCommit repeatedCommit(String message) {
    return new RepeatedCommit(
        new RecordedCall(EDGE, SECOND, SECOND + 1, 400, "STREAM_EXPIRED", message, "", false),
        "id");
  }

  @Test
  void faultsDoNotExcuseA404() {
    story.attempt(status(1, 404), UNKNOWN).breaks(Judge.NOT_FOUND, "existed");
  }

  @Test
  void a409IsAnAcknowledgement() {
    story
        .delete(ok(1), 0, "delete-0")
        .create(exchange(2, 4, 200, ""), 1, "slow", "second")
        .create(status(2, 409), 1, "rival", "")
        .lookUp(status(3, 404), "")
        .breaks(Judge.NOT_FOUND, "existed");
  }

  @Test
  void deleteDoesNotFindItsDatabase() {
    story.delete(status(1, 404), 0, "key").breaks(Judge.NOT_FOUND, "no other key");
  }

  @Test
  void refusedDeleteIsApplied() {
    story
        .delete(status(1, 503), 0, "key")
        .lookUp(status(2, 404), "")
        .breaks(Judge.NOT_FOUND, "existed");
  }

  @Test
  void refusedWriteIsApplied() {
    story
        .attempt(status(1, 503), TURNED_AWAY, 10L)
        .audit(30, 10L)
        .breaks(Judge.REFUSALS, "yet applied");
  }

  @Test
  void refusedCreateIsApplied() {
    Name other = new Name(ACCOUNT, "other");
    story
        .add(new Create(status(1, 429), other, 0, "key", ""))
        .add(new Lookup(ok(2), other, Lookup.Way.QUERY, "second"))
        .breaks(Judge.REFUSALS, "yet applied");
  }

  @Test
  void refusalWithoutRetryAfter() {
    story
        .lookUp(new RecordedCall(EDGE, 1, 2, 503, "UNAVAILABLE", "", "", false), "")
        .breaks(Judge.REFUSALS, "no Retry-After");
  }

  @Test
  void aRestoreMayBeRefusedOnlyAfterAClockJumped() {
    story.add(new RefusedRestore(status(3, 400), Story.ID)).breaks(Judge.KNOWN_ERRORS, "400");

    story.fault(CLOCK, 1, 2).isSound();
  }

  @Test
  void internalError() {
    story.lookUp(status(1, 500), "").breaks(Judge.KNOWN_ERRORS, "500");
  }

  @Test
  void corruptionReachesTheClient() {
    story
        .attempt(exchange(1, 2, 200, "SQLITE_CORRUPT"), ABORTED)
        .breaks(Judge.KNOWN_ERRORS, "SQLITE_CORRUPT");
  }

  @Test
  void accountWithoutALimitIsBlocked() {
    story
        .attempt(exchange(1, 2, 200, "BLOCKED"), ABORTED, 10L)
        .breaks(Judge.KNOWN_ERRORS, "BLOCKED");
  }

  @Test
  void revokedTokenWorks() {
    story.add(new TokenUse(ok(1), NAME, true)).breaks(Judge.ROTATION, "still works");
  }

  @Test
  void currentTokenIsRefused() {
    story.add(new TokenUse(status(1, 401), NAME, false)).breaks(Judge.KNOWN_ERRORS, "401");
  }

  @Test
  void aTokenMayBeForbiddenOnlyOnceItsNameIsReused() {
    story.delete(ok(1), 0, "key").create(ok(5), 1, "again", "second");
    story.add(new Close(exchange(6, 7, 403, "FORBIDDEN"), Story.ID)).isSound();

    story
        .add(new Close(exchange(2, 3, 403, "FORBIDDEN"), Story.ID))
        .breaks(Judge.KNOWN_ERRORS, "403");
  }

  @Test
  void whatIsNotSupportedMustBeRefused() {
    story.add(new Unsupported(status(1, 503), "a")).add(new Unsupported(status(30, 400), "b"));
    story.isSound();

    story.add(new Unsupported(ok(2), "c")).breaks(Judge.NOTHING_IGNORED, "not refused");
  }

  @Test
  void aGroupsOldTokenMayWorkForFiveSecondsOrDuringAFault() {
    story.add(new OldToken(ok(9), NAME, SECOND));
    story.add(new OldToken(ok(34), NAME, 30 * SECOND));
    story.add(new OldToken(status(36, 401), NAME, 30 * SECOND)).isSound();

    story.add(new OldToken(ok(36), NAME, 30 * SECOND)).breaks(Judge.ROTATION, "still works");
  }
}
