package dev.flotilla.pages;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.pages.PageChange;

/** For tests in other packages that lay commits out by hand. */
public final class PageChanges {
  private PageChanges() {}

  public static PageChange zeroed(int page) {
    byte[] record = PageCodec.image(page, new byte[Page.BYTES]);
    return PageChange.newBuilder().setPage(page).setRecord(ByteString.copyFrom(record)).build();
  }
}
