package dev.flotilla.pages;

/** This replica's records do not make up the page that was committed. */
public final class DamagedPageException extends RuntimeException {
  DamagedPageException(long layer, int page, String problem) {
    super("page " + page + " of database " + layer + " " + problem);
  }
}
