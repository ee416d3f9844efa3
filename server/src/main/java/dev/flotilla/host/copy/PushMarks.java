package dev.flotilla.host.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.pipeline.Push;
import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sql.schema.BTreeReader;
import dev.flotilla.sqlite.Action;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.MemoryFile;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.SqliteException;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.VfsFile;
import dev.flotilla.sqlite.WriterMark;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Takes a database's {@link Push#MARKS} over into the content that is to replace it. A replica
 * whose mark went back would take what it has pushed for unsent, and undo the restore.
 *
 * <p>It blocks, on a thread for SQL.
 */
final class PushMarks {
  /** For SQLite, and for the pages that it changes. That is room for half a million replicas. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int STATEMENT_CHARS = 64 << 10;

  /** The pages of the content that change, and its size afterward. */
  record Patch(Map<Integer, byte[]> pages, int pageCount, int pagesInUse) {}

  private final Sqlite library;
  private final RemoteFile current;
  private final RemoteFile content;
  private final BooleanSupplier isOverdue;
  private long allocatedBytes;

  PushMarks(Sqlite library, RemoteFile current, RemoteFile content, BooleanSupplier isOverdue) {
    this.library = library;
    this.current = current;
    this.content = content;
    this.isOverdue = isOverdue;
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
                      false, ISO_8859_1.decode(row).toString().contains(Push.MARKS)));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
      // A restore is how the owner of a corrupt database mends it.
      return false;
    }
    return found.get();
  }

  /** Empty if the content can stay as it is. */
  Optional<Patch> carryOver() {
    try (Connection from = library.open(new Bounds(current))) {
      return copy(from);
    } catch (SqliteException e) {
      if (e.getCause() != null) {
        throw Failure.of(e.getCause());
      }
      // The table is corrupt or has been changed, so no push works on it either.
      return Optional.empty();
    }
  }

  private Optional<Patch> copy(Connection from) {
    int writer =
        content.size() == 0
            ? WriterMark.of(library).value()
            : Header.writerVersion(content.page(1));
    try (Connection to = library.open(new Bounds(content));
        Statement marks =
            from.prepare(
                "SELECT format('(%Q, %d, %d)', client_id, pull_gen, change_id) FROM "
                    + Push.MARKS)) {
      to.execute("BEGIN");
      to.execute(Push.CREATE_MARKS);
      for (boolean hasRow = marks.step() == Statement.Step.ROW; hasRow; ) {
        StringJoiner rows = new StringJoiner(", ");
        for (;
            hasRow && rows.length() < STATEMENT_CHARS;
            hasRow = marks.step() == Statement.Step.ROW) {
          rows.add(new String(marks.getText(0), UTF_8));
        }
        to.updateUnchecked(
            """
            INSERT INTO %s (client_id, pull_gen, change_id) VALUES %s
            ON CONFLICT DO UPDATE SET pull_gen = excluded.pull_gen, change_id = excluded.change_id
            WHERE (pull_gen, change_id) IS NOT (excluded.pull_gen, excluded.change_id)
            """
                .formatted(Push.MARKS, rows));
      }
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

  private final class Bounds implements Supervisor {
    private final RemoteFile file;

    Bounds(RemoteFile file) {
      this.file = file;
    }

    @Override
    public VfsFile database() {
      return file;
    }

    @Override
    public FunctionLibrary functions() {
      return AddedFunctions.ALL;
    }

    @Override
    public VfsFile createTemporaryFile() {
      return new MemoryFile();
    }

    @Override
    public boolean authorize(Action action, String subject, String detail, String schema) {
      return true;
    }

    @Override
    public void checkProgress() {
      if (isOverdue.getAsBoolean() || (long) content.written().size() * Page.BYTES > MAX_BYTES) {
        throw tooLarge();
      }
    }

    @Override
    public void checkAllocation(long bytes) {
      if (allocatedBytes + bytes > MAX_BYTES) {
        throw tooLarge();
      }
    }

    @Override
    public void allocated(long bytes) {
      allocatedBytes += bytes;
    }
  }

  private static Failure tooLarge() {
    return Code.TOO_LARGE.because(
        "the restore cannot keep so large a table " + Push.MARKS + ", and changed nothing");
  }
}
