package dev.flotilla.object.cache;

/**
 * Where a {@link PageRing}'s records are, and how much each has been used. It is a hash table with
 * linear probing and one word a slot, since there may be millions. It knows a page only by a hash
 * of its name, so a page may push another out, and the caller checks the record that it is sent to.
 */
final class PageIndex {
  static final int MISSING = -1;

  // A slot has the hash in its upper half, then the place, and the uses in its lowest bits.
  private static final int USE_BITS = 2;
  private static final int MAX_USES = (1 << USE_BITS) - 1;
  private static final long EMPTY = 0;

  static final int MAX_PLACES = 1 << (Integer.SIZE - USE_BITS);

  private long[] slots = new long[16];
  private int size;

  /** Four pages in a row share a line of the processor's cache. The hash is never zero. */
  static int hash(long owner, int number) {
    long mixed = (owner * 0xc2b2ae3d27d4eb4fL + ((number - 1) >>> 2)) * 0x9e3779b97f4a7c15L;
    return ((int) (mixed >>> Integer.SIZE) & ~3) | ((number - 1) & 3) | Integer.MIN_VALUE;
  }

  /** A slot's number holds until the next {@link #add} or {@link #remove}. */
  int find(int hash) {
    int slot = probe(hash);
    return slots[slot] == EMPTY ? MISSING : slot;
  }

  int place(int slot) {
    return (int) slots[slot] >>> USE_BITS;
  }

  void move(int slot, int place) {
    slots[slot] = word(hashOf(slots[slot]), place) | (slots[slot] & MAX_USES);
  }

  void use(int hash) {
    int slot = find(hash);
    if (slot != MISSING && (slots[slot] & MAX_USES) < MAX_USES) {
      slots[slot]++;
    }
  }

  /** Takes one of its uses away. False if it had none. */
  boolean spendUse(int slot) {
    boolean wasUsed = (slots[slot] & MAX_USES) > 0;
    slots[slot] -= wasUsed ? 1 : 0;
    return wasUsed;
  }

  /** The hash must be missing. */
  void add(int hash, int place) {
    if (++size > slots.length / 8 * 5) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long word : old) {
        if (word != EMPTY) {
          slots[probe(hashOf(word))] = word;
        }
      }
    }
    slots[probe(hash)] = word(hash, place);
  }

  /** The later slots of its run move back, so that no search stops short of them. */
  void remove(int slot) {
    int mask = slots.length - 1;
    int hole = slot;
    for (int next = (hole + 1) & mask; slots[next] != EMPTY; next = (next + 1) & mask) {
      if (((next - hashOf(slots[next])) & mask) >= ((next - hole) & mask)) {
        slots[hole] = slots[next];
        hole = next;
      }
    }
    slots[hole] = EMPTY;
    size--;
  }

  /** The slot that has the hash, or else the empty one that it would get. */
  private int probe(int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != EMPTY && hashOf(slots[slot]) != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static long word(int hash, int place) {
    return ((long) hash << Integer.SIZE) | ((long) place << USE_BITS);
  }

  private static int hashOf(long word) {
    return (int) (word >>> Integer.SIZE);
  }
}
