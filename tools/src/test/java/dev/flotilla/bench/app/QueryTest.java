package dev.flotilla.bench.app;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.client.Answer;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Overlapping requests to item 1, scripted one step at a time. */
class QueryTest {
  private final Database database =
      new Database(new Account("acme", "", ""), Apps.BLOG, "app", "id", "", "");

  @Test
  void aReadMayOrMayNotSeeAWriteThatItOverlaps() {
    Query early = read();
    Query late = read();
    assertRight(write(), position(2));

    assertRight(late, entries(2));
    assertRight(early, entries(1));
  }

  @Test
  void noDetourIsAllowedOnceAnAnswerHasShownThatTheDatabaseMoved() {
    Database away = new Database(database.account, Apps.BLOG, "far", "id", "", "ams");

    assertThat(away.detourIn(104, 100)).isEqualTo(100);
    assertThat(away.detourIn(4, 100)).isZero();
    assertThat(away.detourIn(104, 100)).isZero();
  }

  @Test
  void aReadMustSeeAWriteThatWasAcknowledgedBeforeIt() {
    assertRight(write(), position(2));

    assertWrong(read(), entries(1));
  }

  @Test
  void aWriteInDoubtStaysOnceItHasBeenRead() {
    assertThat(write().judge(error(504), 0)).isInstanceOf(Verdict.Failed.class);

    assertRight(read(), entries(1));
    assertRight(read(), entries(2));
    assertWrong(read(), entries(1));
    assertWrong(read(), entries(3));
  }

  @Test
  void aWriteThatHasBeenReadCannotBeRefused() {
    Query write = write();
    assertRight(read(), entries(2));

    assertWrong(write, error(503));
  }

  @Test
  void twoWritesAtOnePositionAreCaughtByTheNextRead() {
    Query first = write();
    Query second = write();
    assertRight(first, position(2));
    assertRight(second, position(2));

    assertWrong(read(), entries(2));
  }

  @Test
  void halfATransactionIsWrong() {
    write();

    assertWrong(new Query.History(database, 1), rows("id", List.of(2L, 1L, "app note 1")));
  }

  @Test
  void theRightRowsFromAnotherObjectAreWrong() {
    assertWrong(read(), rows("other", List.of("app item 1", 1L)));
  }

  @Test
  void aMissingTableIsWrongButABusyDatabaseIsNot() {
    assertWrong(read(), reply("id", new Result.Failed("SQLITE_ERROR", "no such table: posts")));
    assertThat(write().judge(reply("id", new Result.Failed("SQLITE_BUSY", "locked")), 0))
        .isEqualTo(new Verdict.Failed("SQLITE_BUSY", false));
  }

  private Query read() {
    return new Query.LookUp(database, 1);
  }

  private Query write() {
    return new Query.Append(database, 1);
  }

  private static void assertRight(Query query, Reply<Answer> reply) {
    assertThat(query.judge(reply, 0)).isEqualTo(Verdict.RIGHT);
  }

  private static void assertWrong(Query query, Reply<Answer> reply) {
    assertThat(query.judge(reply, 0)).isInstanceOf(Verdict.Wrong.class);
  }

  private static Reply<Answer> entries(long count) {
    return rows("id", List.of("app item 1", count));
  }

  private static Reply<Answer> position(long position) {
    return rows("id", List.of(position));
  }

  private static Reply<Answer> rows(String objectId, List<Object> row) {
    return reply(objectId, new Result.Rows(List.of(), List.of(row), 0));
  }

  private static Reply<Answer> reply(String objectId, Result result) {
    return new Reply<>(
        200,
        new DefaultHttpHeaders().set("Flotilla-Database-Id", objectId),
        new Answer(null, List.of(result)),
        "",
        "");
  }

  private static Reply<Answer> error(int status) {
    return new Reply<>(status, new DefaultHttpHeaders(), null, "CODE", "message");
  }
}
