package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.storage.View;

/**
 * Finds the pages that a layer has records of. A branch's are scattered over its family's, so it
 * has an index. A root needs none: most of its family's pages are its own.
 */
final class WrittenPages implements AutoCloseable {
  static final int NONE = 0;

  private final PageKeys keys;
  private final long family;
  private final long layer;
  private final View.Scan scan;

  WrittenPages(View store, PageKeys keys, long family, long layer) {
    this.keys = keys;
    this.family = family;
    this.layer = layer;
    this.scan =
        store.scanPrefix(STATE, layer == family ? keys.records(family) : keys.written(layer));
  }

  /** The first, from this number on, or {@link #NONE}. */
  int from(int number) {
    if (layer != family) {
      return scan.seek(keys.written(layer, number)) ? PageKeys.pageOf(scan.key()) : NONE;
    }
    while (scan.seek(keys.records(family, number, layer))) {
      byte[] key = scan.key();
      number = PageKeys.pageOf(key);
      if (PageKeys.layerOfRecord(key) == layer) {
        return number;
      }
    }
    return NONE;
  }

  @Override
  public void close() {
    scan.close();
  }
}
