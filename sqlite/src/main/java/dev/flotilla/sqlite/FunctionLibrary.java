package dev.flotilla.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sqlite.ffi.Memory;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The functions that connections have besides SQLite's own. Each definition costs a connection time
 * and memory, so it gets a function only once a statement or its schema mentions that name.
 *
 * <p>Any word counts as a mention, even in a string or a comment, and words are compared only by
 * their hashes. Defining a function in vain does no harm.
 */
public final class FunctionLibrary {
  /** These tables list a connection's functions, so they mention all of them. */
  private static final List<String> LISTINGS = List.of("function_list", "module_list");

  private static final int FILTER_BITS = 1 << 12;

  /**
   * Each byte in lower case, or 0 if no name has it. Tests of ranges would be mispredicted in text
   * that mixes letters and digits, as literal blobs and ids do.
   */
  private static final int[] FOLDED =
      IntStream.range(0, 1 << Byte.SIZE)
          .map(it -> isInName((char) it) ? Ascii.toLowerCase((char) it) : 0)
          .toArray();

  public static final FunctionLibrary EMPTY = new FunctionLibrary(List.of());

  private final ImmutableSet<SqlFunction> all;
  private final ImmutableListMultimap<Integer, SqlFunction> byHash;

  /** By the low bits of a hash. It turns nearly every other word away in one step. */
  private final BitSet mayBeKnown = new BitSet(FILTER_BITS);

  public FunctionLibrary(List<? extends SqlFunction> functions) {
    all = ImmutableSet.copyOf(functions);
    ImmutableListMultimap.Builder<Integer, SqlFunction> found = ImmutableListMultimap.builder();
    all.forEach(function -> found.put(Memory.getString(function.name).hashCode(), function));
    LISTINGS.forEach(listing -> found.putAll(listing.hashCode(), all));
    byHash = found.build();
    byHash.keySet().forEach(hash -> mayBeKnown.set(hash & (FILTER_BITS - 1)));
  }

  public ImmutableSet<SqlFunction> all() {
    return all;
  }

  public ImmutableSet<SqlFunction> mentionedIn(String sql) {
    return mentionedIn(sql.getBytes(UTF_8));
  }

  ImmutableSet<SqlFunction> mentionedIn(byte[] utf8) {
    ImmutableSet<SqlFunction> mentioned = ImmutableSet.of();
    int hash = 0;
    for (int at = 0; at <= utf8.length; at++) {
      int next = at < utf8.length ? FOLDED[utf8[at] & 0xff] : 0;
      if (next != 0) {
        hash = 31 * hash + next; // As String.hashCode is specified.
      } else if (hash != 0) {
        if (mayBeKnown.get(hash & (FILTER_BITS - 1))) {
          mentioned = union(mentioned, byHash.get(hash));
        }
        hash = 0;
      }
    }
    return mentioned;
  }

  private static boolean isInName(char c) {
    return Ascii.isLowerCase(c) || Ascii.isUpperCase(c) || c == '_' || (c >= '0' && c <= '9');
  }

  private static ImmutableSet<SqlFunction> union(
      ImmutableSet<SqlFunction> known, ImmutableList<SqlFunction> more) {
    return known.containsAll(more)
        ? known
        : ImmutableSet.<SqlFunction>builder().addAll(known).addAll(more).build();
  }
}
