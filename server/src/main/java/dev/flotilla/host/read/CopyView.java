package dev.flotilla.host.read;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.read.CopyUpdate;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy as one answer of its leader, or one fetch, has left it. */
final class CopyView implements DatabaseView {
  /** What the views of one version have in common. */
  static final class Content {
    final long id;
    final SchemaMemo schema;
    final HiddenPages hidden;
    private volatile byte @Nullable [] header;

    Content(long id, SchemaMemo schema, HiddenPages hidden) {
      this.hidden = hidden;
      this.id = id;
      this.schema = schema;
    }
  }

  private final CopyUpdate update;
  private final PageTree tree;
  private final Content content;
  private final CopyPages pages;
  private final CopyUsage usage;
  private final List<String> members;

  /** The view takes the pages as they are now, so call it on the loop. */
  CopyView(CopyPages pages, Content content, CopyUsage usage, List<String> members) {
    this.update = pages.update();
    this.tree = pages.tree();
    this.content = content;
    this.pages = pages;
    this.usage = usage;
    this.members = members;
  }

  @Override
  public Database record() {
    return update.getDatabase();
  }

  @Override
  public long version() {
    return update.getVersion();
  }

  @Override
  public int pageCount() {
    return update.getPageCount();
  }

  @Override
  public long contentId() {
    return content.id;
  }

  @Override
  public SchemaMemo schema() {
    return content.schema;
  }

  @Override
  public boolean copyPage(int number, MemorySegment memory, long offset) {
    if (content.hidden.hides(number)) {
      return false;
    }
    byte[] page = tree.get(number);
    if (page == null) {
      pages.want(number);
      return false;
    }
    MemorySegment.copy(page, 0, memory, JAVA_BYTE, offset, Page.BYTES);
    return true;
  }

  @Override
  public byte[] header(Backing reader) {
    byte[] header = content.header;
    if (header == null) {
      header = Arrays.copyOf(reader.read(1), Header.END);
      content.header = header;
    }
    return header;
  }

  @Override
  public boolean hidesSizes() {
    return content.hidden.hidesSizes();
  }

  @Override
  public boolean keepsPages() {
    return true;
  }

  @Override
  public boolean isServing() {
    return true;
  }

  @Override
  public Activity activity() {
    return usage.activity;
  }

  @Override
  public void onSlow(String sql, long nanos, long rowsRead) {
    usage.onSlow(sql, nanos, rowsRead);
  }

  @Override
  public List<String> replicas() {
    return members;
  }
}
