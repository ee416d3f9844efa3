package dev.flotilla.sqlite.text;

/** Puts a stranger's words into SQL. */
public final class Quote {
  private Quote() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String text(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
