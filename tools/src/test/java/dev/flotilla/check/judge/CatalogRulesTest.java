package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.COMMITTED;
import static dev.flotilla.check.judge.Story.ACCOUNT;
import static dev.flotilla.check.judge.Story.EDGE;
import static dev.flotilla.check.judge.Story.ID;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.put;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogRulesTest {
  private final Story story = new Story();

  private Story reused() {
    return story.delete(ok(2), 0, "delete-0").create(ok(4), 1, "create-1", "second");
  }

  @Test
  void aNameIsReusedAndOldRequestsAreRepeated() {
    reused()
        .lookUp(ok(2), ID)
        .lookUp(status(3, 404), "")
        .create(status(4, 409), 1, "rival", "")
        .create(ok(5), 0, "create-0", ID)
        .delete(ok(6), 0, "delete-0")
        .lookUp(ok(7), "second")
        .add(new Listing(ok(8), ACCOUNT, Map.of("db", "second")))
        .isSound();
  }

  @Test
  void aCreateWithAnUnknownOutcomeMayAppearAtAnyTime() {
    story
        .delete(ok(2), 0, "delete-0")
        .fault(CENTRE, 3, 4)
        .create(status(3, 504), 1, "create-1", "")
        .lookUp(status(5, 404), "")
        .lookUp(ok(50), "late")
        .isSound();
  }

  @Test
  void rivalCreatesBothWin() {
    story.create(ok(0), 0, "rival", "other").breaks(Judge.ONE_OBJECT, "both won");
  }

  @Test
  void idIsReused() {
    story
        .delete(ok(2), 0, "delete-0")
        .create(ok(4), 1, "create-1", ID)
        .breaks(Judge.ONE_OBJECT, "earlier database's id");
  }

  @Test
  void anotherObjectAnswersAName() {
    story.lookUp(ok(1), "other").breaks(Judge.ONE_OBJECT, "no create explains");
  }

  @Test
  void anotherObjectAnswersAToken() {
    story
        .commit(new RecordedCall(EDGE, 1, 2, 200, "", "", "other", false), put(1, 10))
        .breaks(Judge.ONE_OBJECT, "'other' answered");
  }

  @Test
  void oldObjectAnswersAReusedName() {
    reused().lookUp(ok(5), ID).breaks(Judge.DELETED_STAYS_DELETED, "after the delete");
  }

  @Test
  void openTransactionCommitsAfterTheDelete() {
    reused()
        .transaction(List.of(ok(1), ok(3)), COMMITTED, put(1, 10))
        .breaks(Judge.DELETED_STAYS_DELETED, "after the delete");
  }

  @Test
  void tokenIsMintedForAFreeName() {
    reused().lookUp(ok(3), "").breaks(Judge.DELETED_STAYS_DELETED, "after the delete");
  }

  @Test
  void a404ToARivalDeleteIsAnAcknowledgement() {
    story
        .delete(exchange(2, 4, 200, ""), 0, "slow")
        .delete(status(2, 404), 0, "rival")
        .lookUp(ok(3), ID)
        .breaks(Judge.DELETED_STAYS_DELETED, "after the delete");
  }

  @Test
  void nameStaysTaken() {
    story
        .delete(ok(2), 0, "delete-0")
        .create(status(3, 409), 1, "create-1", "")
        .breaks(Judge.DELETED_STAYS_DELETED, "the name was free");
  }

  @Test
  void listMissesACreate() {
    story.add(new Listing(ok(1), ACCOUNT, Map.of())).breaks(Judge.LISTS, "is missing");
  }

  @Test
  void aPageAnswersForItsOwnStretchOfNames() {
    story.add(new Listing(ok(1), ACCOUNT, Map.of(), "", true));
    story.add(new Listing(ok(2), ACCOUNT, Map.of("db", ID), "", true));
    story.add(new Listing(ok(3), ACCOUNT, Map.of(), "db", false)).isSound();

    story.add(new Listing(ok(4), ACCOUNT, Map.of(), "da", false)).breaks(Judge.LISTS, "is missing");
  }

  @Test
  void aPageSkipsAName() {
    story
        .add(new Listing(ok(1), ACCOUNT, Map.of("dc", ID), "", true))
        .breaks(Judge.LISTS, "is missing");
  }

  @Test
  void aPageRepeatsAName() {
    story
        .add(new Listing(ok(1), ACCOUNT, Map.of("db", ID), "db", false))
        .breaks(Judge.LISTS, "out of order");
  }

  @Test
  void listMissesADelete() {
    reused()
        .add(new Listing(ok(3), ACCOUNT, Map.of("db", ID)))
        .breaks(Judge.LISTS, "after its delete");
  }

  @Test
  void listHasAStranger() {
    story
        .add(new Listing(ok(1), ACCOUNT, Map.of("db", ID, "stranger", "other")))
        .breaks(Judge.LISTS, "no create explains");
  }

  @Test
  void repeatedCreateMakesAnotherObject() {
    story
        .delete(ok(2), 0, "delete-0")
        .create(ok(3), 0, "create-0", "other")
        .breaks(Judge.IDEMPOTENCY, "repeats");
  }

  @Test
  void repeatedCreateConflictsWithItself() {
    story
        .delete(ok(2), 0, "delete-0")
        .create(status(3, 504), 1, "create-1", "")
        .create(status(4, 409), 1, "create-1", "")
        .breaks(Judge.IDEMPOTENCY, "no other key");
  }

  @Test
  void repeatedDeleteForgetsItsAnswer() {
    reused().delete(status(3, 404), 0, "delete-0").breaks(Judge.IDEMPOTENCY, "repeats");
  }

  @Test
  void rivalDeletesBothWin() {
    reused().delete(ok(2), 0, "rival").breaks(Judge.IDEMPOTENCY, "both won");
  }

  @Test
  void repeatedDeleteHitsTheNextDatabase() {
    reused()
        .delete(ok(5), 0, "delete-0")
        .lookUp(status(6, 404), "")
        .breaks(Judge.NOT_FOUND, "existed");
  }
}
