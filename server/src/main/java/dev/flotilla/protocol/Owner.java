package dev.flotilla.protocol;

import dev.flotilla.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Which loop has a query that goes from loop to loop. Such a query is used again as soon as it has
 * ended, so no other loop may even read it. See {@link Loop#checkOwner}.
 */
public class Owner {
  /** Checks nothing, and so costs nothing. */
  public static final Owner UNCHECKED = new Owner();

  private Owner() {}

  /** For a query that starts and ends on {@code home}. */
  public static Owner startingOn(Loop home) {
    return home.checksOwner() ? new Checked(home) : UNCHECKED;
  }

  /** Says that the caller is about to touch the query. */
  public void check() {}

  /** The caller has the query, and leaves it alone from now on. */
  public void passTo(Loop next) {}

  /** The query has been broken off. Nobody changes it any more, so any loop may read it. */
  public void giveUp() {}

  private static final class Checked extends Owner {
    private volatile @Nullable Loop loop;

    Checked(Loop loop) {
      this.loop = loop;
    }

    @Override
    public void check() {
      Loop owner = loop;
      if (owner != null) {
        owner.checkOwner();
      }
    }

    @Override
    public void passTo(Loop next) {
      check();
      loop = loop == null ? null : next;
    }

    @Override
    public void giveUp() {
      loop = null;
    }
  }
}
