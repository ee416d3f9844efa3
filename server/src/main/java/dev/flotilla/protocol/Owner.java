package dev.flotilla.protocol;

import dev.flotilla.runtime.Loop;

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

  private static final class Checked extends Owner {
    private volatile Loop loop;

    Checked(Loop loop) {
      this.loop = loop;
    }

    @Override
    public void check() {
      loop.checkOwner();
    }

    @Override
    public void passTo(Loop next) {
      check();
      loop = next;
    }
  }
}
