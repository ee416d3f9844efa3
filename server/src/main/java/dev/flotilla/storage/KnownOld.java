package dev.flotilla.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * A store's note that it was found behind its {@link Mark}, and so lacks writes that it had synced.
 * The mark shows that at one start only, so the note stays until its reader has stored what follows
 * from it.
 */
public final class KnownOld {
  private static final byte[] KEY = "known-old".getBytes(UTF_8);

  private KnownOld() {}

  static void note(Tables tables) {
    tables.write(new Batch().put(Space.STORE, KEY, new byte[] {1}));
    tables.flush();
  }

  public static boolean isNoted(View store) {
    return store.get(Space.STORE, KEY) != null;
  }

  public static Batch clear(Batch batch) {
    return batch.delete(Space.STORE, KEY);
  }
}
