package dev.flotilla.bench.app;

import dev.flotilla.client.Sql;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL of one kind of app. Apps differ in their tables, keys and ways of writing, but they hold
 * the same things, so that one model can check them all: {@value #OWNERS} owners, {@value #ITEMS}
 * items dealt out among them, and for each item a history of entries numbered from 1. Every text
 * starts with the database's name, so another database's answer is never right. Those rows are one
 * block, and a large database has many.
 *
 * @param seeds each takes the database's name; they give each item its first entry
 * @param growth each takes the name, and the first and last of the blocks to add, counted from 0
 * @param lookUp takes an item, and gives its title and its number of entries
 * @param list takes an owner, and gives for each of its items, in order: id, title, the owner's
 *     name and the number of entries
 * @param history takes an item, and gives its last {@value #HISTORY} entries, newest first: the
 *     item's number of entries, and the entry's position and note
 * @param append each takes an item and the start of a note. Together they are one transaction that
 *     adds an entry, and the last gives its position
 */
public record App(
    List<String> schema,
    List<String> seeds,
    List<String> growth,
    String lookUp,
    String list,
    String history,
    List<String> append) {

  public static final int OWNERS = 4;
  static final int ITEMS = 20;
  static final int HISTORY = 3;

  /** About how much a database grows with each block after the first. */
  public static final int BLOCK_BYTES = 22_500;

  /** The item in one row of an owner's list. */
  static int itemOf(int owner, int row) {
    return (owner - 1) / OWNERS * ITEMS + (owner - 1) % OWNERS + 1 + row * OWNERS;
  }

  App with(String definition) {
    List<String> more = Stream.concat(schema.stream(), Stream.of(definition)).toList();
    return new App(more, seeds, growth, lookUp, list, history, append);
  }

  public List<Sql> migration() {
    return schema.stream().map(Sql::of).toList();
  }

  public List<Sql> seed(String database) {
    return seeds.stream().map(text -> Sql.of(text, database)).toList();
  }

  public List<Sql> grow(String database, int firstBlock, int lastBlock) {
    return growth.stream().map(text -> Sql.of(text, database, firstBlock, lastBlock)).toList();
  }
}
