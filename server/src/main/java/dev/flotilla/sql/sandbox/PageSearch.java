package dev.flotilla.sql.sandbox;

import static dev.flotilla.sql.schema.BTreeReader.varint;

import dev.flotilla.pages.Page;
import dev.flotilla.sql.schema.BTreeReader;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.FunctionWork;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.TableFunction;
import dev.flotilla.sqlite.vector.NearestRows;
import dev.flotilla.sqlite.vector.SketchFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/**
 * A {@link VectorSearch} that reads the sketches straight from the index's pages, where SQLite
 * would cache each page and call back into Java for each entry.
 */
final class PageSearch implements TableFunction.Rows {
  private final FunctionWork work;
  private final List<byte[]> pagesByDepth = new ArrayList<>();
  private final long[] rowids;
  private int position = -1;

  /**
   * The connection must be reading the main database, and not writing it.
   *
   * @param distance a query for the distance of the row whose rowid is its second parameter
   */
  PageSearch(FunctionWork work, int rootPage, SketchFilter filter, Statement distance) {
    this.work = work;
    NearestRows nearest = new NearestRows(filter, rowid -> measure(distance, rowid));
    new BTreeReader(this::read, read(1, 0).array()).forEach(rootPage, it -> add(it, nearest));
    this.rowids = nearest.finish();
  }

  private ByteBuffer read(int number, int depth) {
    if (depth == pagesByDepth.size()) {
      pagesByDepth.add(new byte[Page.BYTES]);
    }
    byte[] page = pagesByDepth.get(depth);
    work.readPage(number, page);
    return ByteBuffer.wrap(page);
  }

  /** An entry is a sketch, or NULL for no vector, and then a rowid. */
  private void add(ByteBuffer entry, NearestRows nearest) {
    work.addRowsVisited(1);
    int start = (int) varint(entry);
    long sketchType = varint(entry);
    if (sketchType != 0) {
      int bytes = BTreeReader.lengthOf(sketchType);
      long rowid = BTreeReader.integer(entry, start + bytes, varint(entry));
      nearest.add(rowid, entry.array(), entry.arrayOffset() + start, bytes);
    }
  }

  private static OptionalDouble measure(Statement distance, long rowid) {
    distance.rewind();
    distance.bindLong(2, rowid);
    if (distance.step() != Statement.Step.ROW) {
      return OptionalDouble.empty();
    }
    return OptionalDouble.of(
        distance.type(0) == Statement.Type.NULL ? Double.NaN : distance.getDouble(0));
  }

  @Override
  public boolean next() {
    return ++position < rowids.length;
  }

  @Override
  public void column(int column, FunctionResult result) {
    if (column == 0) {
      result.setLong(rowid());
    }
  }

  @Override
  public long rowid() {
    return rowids[position];
  }
}
