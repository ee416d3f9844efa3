package dev.flotilla.edge.locate;

/** A valid name within an account. At most one database bears it at a time. */
public record DatabaseName(long account, String name) {
  public DatabaseName {
    Names.check("a database's name", name);
  }
}
