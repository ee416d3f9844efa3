package dev.flotilla.pages;

/**
 * The most pages in use to which deletes may bring a database that may not grow. A delete can need
 * pages, and a schema can make each one take all that it is allowed, so they are bounded in sum.
 *
 * <p>The first restricted commit sets the ceiling, and the first free one clears it. Replicas work
 * it out from the log and store it, so it outlasts a failover and a move. It is 0 while unset.
 */
public final class DeleteCeiling {
  /** From this level on, replicas store it. */
  public static final int LEVEL = 6;

  /** Enough to split a page at each level of a dozen indexes. */
  public static final int SPARE_PAGES = 64;

  private DeleteCeiling() {}

  /** The one for the next commit. Only a restore or upkeep takes a database past its ceiling. */
  public static int inForce(int stored, int pagesInUse) {
    return stored != 0 && pagesInUse <= stored ? stored : pagesInUse + SPARE_PAGES;
  }

  /** What to store after a commit's last part. {@code pagesInUse} are those before it. */
  public static int after(CommitEntry commit, int stored, int pagesInUse) {
    if (commit.isRestricted()) {
      return inForce(stored, pagesInUse);
    }
    // Only a tenant's transaction is judged, so no other commit shows that the database is free.
    return commit.isTenants() && !commit.isRestore() ? 0 : stored;
  }
}
