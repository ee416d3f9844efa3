package dev.flotilla.host.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sql.pipeline.Push;
import dev.flotilla.sql.schema.BTreeReader;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Puts the table {@link Push#RECEIPTS} into a content of a database.
 *
 * <p>It blocks, on a thread for SQL.
 */
public final class PushReceipts {

  private static final int STATEMENT_CHARS = 64 << 10;

  /** The pages of the content that change, and its size afterward. */
  public record Patch(Map<Integer, byte[]> pages, int pageCount, int pagesInUse) {}

  private final Sqlite library;
  private final RemoteFile content;
  private final ScratchBounds bounds;

  public PushReceipts(
      Sqlite library, RemoteFile content, BooleanSupplier isOverdue, ScratchMemory memory) {
    this.library = library;
    this.content = content;
    this.bounds = new ScratchBounds("the schema or the table " + Push.RECEIPTS, isOverdue, memory);
  }

  /** A quick look at the schema, for any thread. */
  static boolean mayBeIn(RemoteFile file) {
    if (file.size() == 0) {
      return false;
    }
    AtomicBoolean found = new AtomicBoolean();
    try {
      new BTreeReader((number, _) -> ByteBuffer.wrap(file.page(number)), file.page(1))
          .forEach(
              1,
              row ->
                  found.compareAndSet(
                      false, ISO_8859_1.decode(row).toString().contains(Push.RECEIPTS)));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
      // A restore is how the owner of a corrupt database mends it.
      return false;
    }
    return found.get();
  }

  /** Adds the table if it is missing, and more. Empty if SQLite cannot use the schema. */
  public Optional<Patch> addTable(Consumer<Connection> more) {
    try {
      return change(more);
    } catch (SqliteException e) {
      return unchanged(e);
    }
  }

  /**
   * For a content that is to replace {@code current}. A replica whose receipt went back would take
   * what it has pushed for unsent, and undo the restore. Empty if the content can stay as it is.
   */
  Optional<Patch> takeOver(RemoteFile current) {
    try (Connection from = library.open(bounds.of(current));
        Statement receipts =
            from.prepare(
                // The rows with text are release 0.5.0's lists of applied changes.
                "SELECT format('(%Q, %d, %d)', client_id, pull_gen, change_id) FROM "
                    + Push.RECEIPTS
                    + " WHERE typeof(change_id) != 'text'")) {
      return change(to -> copy(receipts, to));
    } catch (SqliteException e) {
      // The table is corrupt or has been changed, so no push works on it either.
      return unchanged(e);
    }
  }

  private static Optional<Patch> unchanged(SqliteException error) {
    if (error.getCause() != null) {
      throw Failure.of(error.getCause());
    }
    return Optional.empty();
  }

  private static void copy(Statement receipts, Connection to) {
    for (boolean hasRow = receipts.step() == Statement.Step.ROW; hasRow; ) {
      StringJoiner rows = new StringJoiner(", ");
      for (;
          hasRow && rows.length() < STATEMENT_CHARS;
          hasRow = receipts.step() == Statement.Step.ROW) {
        rows.add(new String(receipts.getText(0), UTF_8));
      }
      to.updateUnchecked(
          """
          INSERT INTO %s (client_id, pull_gen, change_id) VALUES %s
          ON CONFLICT DO UPDATE SET pull_gen = excluded.pull_gen, change_id = excluded.change_id
          WHERE (pull_gen, change_id) IS NOT (excluded.pull_gen, excluded.change_id)
          """
              .formatted(Push.RECEIPTS, rows));
    }
  }

  private Optional<Patch> change(Consumer<Connection> fill) {
    int writer =
        content.size() == 0
            ? WriterVersion.of(library).value()
            : Header.writerVersion(content.page(1));
    try (Connection to = library.open(bounds.of(content))) {
      to.execute("BEGIN");
      to.execute(Push.CREATE_RECEIPTS);
      fill.accept(to);
      to.execute("COMMIT");
    }
    if (content.written().isEmpty()) {
      return Optional.empty();
    }
    // The content's indexes are as due for an upgrade as they were.
    byte[] header = requireNonNull(content.written().get(1));
    Header.setWriterVersion(header, writer);
    int pageCount = (int) (content.size() / Page.BYTES);
    return Optional.of(
        new Patch(content.written(), pageCount, pageCount - Header.freePages(header)));
  }
}
