package dev.flotilla.sql.resource;

/**
 * Why a database cannot take every commit for now. Reads are never restricted.
 *
 * @param reason for the client, who gets it with the code {@code BLOCKED}
 */
public record Restriction(Kind kind, String reason) {
  /** What a commit may still do. */
  public enum Kind {
    /** The commit may change and delete, but add no row, table or index, and no page in use. */
    NO_GROWTH,
    /** The commit may only delete rows and drop things, since even an update takes room on disk. */
    ONLY_DELETES
  }
}
