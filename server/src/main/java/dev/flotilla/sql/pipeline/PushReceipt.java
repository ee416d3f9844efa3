package dev.flotilla.sql.pipeline;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.Optional;

/**
 * What a {@link Push} writes to {@link Push#RECEIPTS} before it commits.
 *
 * @param pulls how many pulls have changed the replica; each numbers its unsent changes anew
 * @param lastChange the number of the push's last change
 * @param changes how many changes the push has
 */
record PushReceipt(String client, long pulls, long lastChange, int changes) {
  /** The BEGIN, and the statement that makes the table. */
  static final int OPENING_STEPS = 2;

  /** Empty unless the step, which has this index in its batch, writes a receipt. */
  static Optional<PushReceipt> in(WireReader step, int index) {
    PushedChange change = PushedChange.in(step);
    List<Value> values = change.arguments();
    return change.table().equals(Push.RECEIPTS) && values.size() == 3
        ? Optional.of(
            new PushReceipt(
                values.get(0).getText().toStringUtf8(),
                values.get(1).getInteger(),
                values.get(2).getInteger(),
                index - OPENING_STEPS))
        : Optional.empty();
  }

  /** Whether an earlier try has applied the whole push. */
  boolean isReached(OwnStatements sql) {
    return isStored(sql, "(pull_gen, change_id) >= (%s, %s)".formatted(pulls, lastChange));
  }

  /** Whether it has more changes than there are numbers after the last one that was applied. */
  boolean repeatsChanges(OwnStatements sql) {
    return isStored(sql, "pull_gen = %s AND change_id > %s".formatted(pulls, lastChange - changes));
  }

  private boolean isStored(OwnStatements sql, String condition) {
    String query =
        "SELECT '' FROM main.%s WHERE client_id = %s AND %s"
            .formatted(Push.RECEIPTS, Quote.text(client), condition);
    return !sql.column(query).isEmpty();
  }
}
