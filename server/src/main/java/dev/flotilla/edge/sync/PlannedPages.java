package dev.flotilla.edge.sync;

import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.transfer.FileHeader;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** The pages of a plan as they come from the leader, in the format of one client. */
public abstract class PlannedPages implements Pieces {
  final SyncPlan plan;

  private final Pieces pages;
  private int sent;

  PlannedPages(SyncPlan plan, Pieces pages) {
    this.plan = plan;
    this.pages = pages;
  }

  /** This method may change the page. */
  abstract void encode(int number, byte[] page, boolean isLast, Buffer out);

  @Override
  public boolean hasNext() {
    return pages.hasNext();
  }

  @Override
  public CompletableFuture<byte[]> next() {
    return pages.next().thenApply(this::encodeAll);
  }

  @Override
  public void close() {
    pages.close();
  }

  /** A plan may have a number for every page, and a patch of the whole schema. */
  @Override
  public int keptBytes() {
    return plan.getSerializedSize() + Integer.BYTES * plan.getPagesCount();
  }

  private byte[] encodeAll(byte[] run) {
    Buffer out = new Buffer();
    for (int at = 0; at < run.length; at += Page.BYTES) {
      int number = plan.getPagesCount() == 0 ? sent + 1 : plan.getPages(sent);
      byte[] page = adapted(number, Arrays.copyOfRange(run, at, at + Page.BYTES));
      encode(number, page, ++sent == SyncCalls.pageCount(plan), out);
    }
    return Arrays.copyOf(out.array(), out.size());
  }

  /**
   * After a restore, another schema can have the cookie that an open connection of the replica
   * knows, which would then read the wrong tables. So each content gets a cookie of its own.
   */
  byte[] adapted(int number, byte[] page) {
    if (number == 1) {
      FileHeader.enterWalMode(page);
      if (plan.getIsReadOnly()) {
        FileHeader.forbidWrites(page);
      }
      // It leaves room for a client that counts the cookie up.
      Header.setSchemaCookie(page, (int) plan.getContent().getCheck() >>> 2);
    }
    return page;
  }
}
