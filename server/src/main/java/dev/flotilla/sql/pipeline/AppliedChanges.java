package dev.flotilla.sql.pipeline;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Stmt;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The changes that a replica has pushed, and still holds. It lets go of them when a pull brings
 * their mark. A pull that was planned before they committed numbers them anew instead, and the next
 * {@link Push} then begins with them.
 *
 * <p>Each push has a row beside its replica's in {@link Push#MARKS}, with the count of all that
 * replica's changes so far, and a list with a word for each of its own.
 */
final class AppliedChanges {
  /** These bound the room for a replica that never pulls. */
  private static final int KEPT_CHANGES = 1_000;

  private static final int KEPT_PUSHES = 100;

  private static final String INSERT = "+";
  private static final String UPDATE = "=";
  private static final String DELETE = "-";
  private static final String SCHEMA = "!";

  /**
   * One change of a push.
   *
   * @param row a hash of its table and key
   */
  record Entry(int step, String word, int row) {
    static Entry of(int step, PushedChange change, Stmt statement) {
      // A replay can put a table's name in lower case.
      Stmt plain = statement.toBuilder().setSql(Ascii.toLowerCase(statement.getSql())).build();
      if (change.isNote()) {
        // It also makes text of a note's tag.
        plain = plain.toBuilder().removeArgs(plain.getArgsCount() - 1).build();
      }
      byte[] digest = Hashing.farmHashFingerprint64().hashBytes(plain.toByteArray()).asBytes();
      return new Entry(
          step,
          signOf(change.kind())
              + BaseEncoding.base64Url().omitPadding().encode(digest)
              + endOfWord(change),
          List.of(change.table(), change.keyValues()).hashCode());
    }

    private boolean makesRoomFor(Entry next) {
      return word.startsWith(DELETE) && next.word.startsWith(INSERT) && row == next.row;
    }
  }

  private final OwnStatements sql;
  private final PushMark mark;
  private final String ownRows;
  private final long count;

  AppliedChanges(PushMark mark, OwnStatements sql) {
    this.sql = sql;
    this.mark = mark;
    this.ownRows =
        " FROM main.%s WHERE client_id > %s AND client_id < %s"
            .formatted(
                Push.MARKS, Quote.text(mark.client() + " "), Quote.text(mark.client() + "!"));
    this.count =
        sql
            .column("SELECT format('%d', pull_gen)" + ownRows + " ORDER BY client_id DESC LIMIT 1")
            .stream()
            .map(Long::valueOf)
            .reduce(mark.changesLetGo(), Math::max);
  }

  /**
   * How many of a push's first changes have been applied before. A pull leaves out those that find
   * no row, and puts a delete before an insert whose row is there.
   */
  int repeatsIn(List<Entry> push) {
    if (!mark.isFirstSincePull(sql)) {
      return 0;
    }
    int repeats = 0;
    for (String word : held().orElse(List.of())) {
      if (repeats < push.size() && push.get(repeats).word().equals(word)) {
        repeats++;
      } else if (repeats + 1 < push.size()
          && push.get(repeats + 1).word().equals(word)
          && push.get(repeats).makesRoomFor(push.get(repeats + 1))) {
        repeats += 2;
      } else if (word.startsWith(INSERT)) {
        break;
      }
    }
    return repeats;
  }

  /** Whether all of the replica's tables came with its last pull, and so have our guards. */
  boolean leftSchemaAlone() {
    return held().filter(all -> all.stream().noneMatch(it -> it.startsWith(SCHEMA))).isPresent();
  }

  void add(List<Entry> applied) {
    long total = count + applied.size();
    long forgotten = Math.max(mark.changesLetGo(), total - KEPT_CHANGES);
    sql.upkeep()
        .uncheckedUpdate()
        .accept(
            """
            DELETE%1$s AND client_id <= max(%2$s,
              ifnull((SELECT client_id%1$s ORDER BY client_id DESC LIMIT 1 OFFSET %3$s), ''))
            """
                .formatted(ownRows, nameOf(forgotten), KEPT_PUSHES - 1));
    if (!applied.isEmpty()) {
      String list =
          applied.stream().limit(KEPT_CHANGES).map(it -> it.word() + " ").collect(joining());
      sql.upkeep()
          .uncheckedUpdate()
          .accept(
              "INSERT INTO main.%s VALUES (%s, %s, %s)"
                  .formatted(Push.MARKS, nameOf(total), total, Quote.text(list)));
    }
  }

  /** Empty if some have been forgotten, or if the replica does not count them. */
  private Optional<List<String>> held() {
    String query =
        "SELECT format('%%s', change_id)%s AND client_id > %s ORDER BY client_id"
            .formatted(ownRows, nameOf(mark.changesLetGo()));
    List<String> words =
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(String.join("", sql.column(query)))
            .limit(2 * KEPT_CHANGES)
            .toList();
    return Optional.of(words)
        .filter(_ -> mark.databaseTag() != 0 && words.size() == count - mark.changesLetGo());
  }

  private String nameOf(long changes) {
    return Quote.text(String.format(Locale.ROOT, "%s %012d", mark.client(), changes));
  }

  private static String endOfWord(PushedChange change) {
    return change.kind() == Kind.ADD_COLUMN || change.kind() == Kind.DROP_COLUMN
        ? PushCodes.ofColumn(change.table(), PushCodes.columnTag(change.columns().getFirst()))
        : change.newRowid().map(it -> PushCodes.beforeRowid(change.table()) + it.id()).orElse("");
  }

  private static String signOf(Kind kind) {
    return switch (kind) {
      case INSERT -> INSERT;
      case UPDATE -> UPDATE;
      case DELETE -> DELETE;
      default -> SCHEMA;
    };
  }
}
