package dev.flotilla.sql.connection;

import static dev.flotilla.sql.schema.BTreeReader.lengthOf;
import static dev.flotilla.sql.schema.BTreeReader.varint;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.flotilla.pages.Header;
import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sql.schema.BTreeReader;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.Unindexing;
import dev.flotilla.sql.text.JoinsByName;
import dev.flotilla.sql.text.JsonInputs;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.SqlFunction;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads a {@link Schema} straight from the b-trees of SQLite's file format, with no connection. */
final class SchemaReader {
  private static final int MAX_PAGES = 4096;
  private static final Pattern PATTERN_OPERATOR = Pattern.compile("(?:LIKE|GLOB)\\b");

  /** Most schemas have no other page. */
  private static final ThreadLocal<byte[]> FIRST_PAGE =
      ThreadLocal.withInitial(() -> new byte[Backing.PAGE_BYTES]);

  private final Backing backing;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final Set<Integer> pagesRead = new HashSet<>();

  /** By the table's name in lower case. That of a virtual table is 0. */
  private final Map<String, Integer> rootPages = new HashMap<>();

  private final ImmutableSet.Builder<Unindexing> unindexings = ImmutableSet.builder();
  private final TextTally names = new TextTally();
  private final List<String> withStored = new ArrayList<>();
  private final ImmutableSet.Builder<SqlFunction> functions = ImmutableSet.builder();
  private boolean mayHavePartialIndex;
  private boolean mayJoinByName;
  private boolean mayStorePatterns;
  private boolean mayStoreRegularExpressions;
  private boolean viewsHaveRegularExpressions;
  private boolean triggersHaveRegularExpressions;
  private boolean hasRareFts4Option;
  private boolean mayEmbedJson;
  private boolean mayIgnoreCase;
  private boolean hasBacklog;

  private SchemaReader(Backing backing) {
    this.backing = backing;
  }

  /** The schema of the snapshot that {@code backing} holds. */
  static Schema read(Backing backing) {
    try {
      return new SchemaReader(backing).read();
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
      return Schema.UNKNOWN;
    }
  }

  /** The rows of that snapshot's schema, which must not be {@link Schema#UNKNOWN}. */
  static List<Definition> definitions(Backing backing) {
    List<Definition> definitions = new ArrayList<>();
    TextTally tally = new TextTally();
    new SchemaReader(backing)
        .walkSchema(definition -> {
          tally.addBytes(definition.heapBytes());
          definitions.add(definition);
        });
    return definitions;
  }

  private void walkSchema(Consumer<Definition> definitions) {
    if (backing.pageCount() > 0) {
      byte[] header = backing.header();
      hasher.putBytes(Header.settings(header).asReadOnlyByteBuffer());
      Charset charset =
          switch (Header.textEncoding(header)) {
            case 2 -> UTF_16LE;
            case 3 -> UTF_16BE;
            default -> UTF_8;
          };
      walk(1, row -> definitions.accept(readSchemaRow(row, charset)));
    }
  }

  private Schema read() {
    walkSchema(this::note);
    pagesRead.clear();
    ImmutableSet.Builder<String> found = ImmutableSet.builder();
    rootPages.forEach((name, root) -> {
      if (root == 0) {
        found.add(name);
      } else if (isRemembered(name)) {
        walk(root, _ -> {});
      }
    });
    ImmutableSet<String> virtualTables = found.build();
    boolean plain = virtualTables.isEmpty() && pagesRead.isEmpty();
    boolean hasRegularExpressions =
        mayStoreRegularExpressions || viewsHaveRegularExpressions || triggersHaveRegularExpressions;
    return new Schema(
        plain ? hasher.hash() : null,
        virtualTables,
        unindexings.build(),
        ImmutableSet.copyOf(pagesRead),
        mayHavePartialIndex,
        mayJoinByName,
        mayStorePatterns,
        mayStoreRegularExpressions || (viewsHaveRegularExpressions && !virtualTables.isEmpty()),
        hasRareFts4Option || (hasRegularExpressions && !virtualTables.isEmpty()),
        mayEmbedJson,
        mayIgnoreCase,
        ImmutableSortedSet.copyOf(String.CASE_INSENSITIVE_ORDER, withStored),
        hasBacklog,
        functions.build());
  }

  /** Of the modules that a connection has, FTS5 alone keeps settings that change its answers. */
  private boolean isRemembered(String table) {
    return table.startsWith("sqlite_stat")
        || (table.endsWith("_config")
            && rootPages.getOrDefault(table.substring(0, table.lastIndexOf('_')), -1) == 0);
  }

  /** A row starts with its type, name, table and root page, and ends with its SQL. */
  private Definition readSchemaRow(ByteBuffer row, Charset charset) {
    hasher.putInt(row.remaining()).putBytes(row.duplicate());
    int type = (int) varint(row);
    int name = type + lengthOf(varint(row));
    int table = name + lengthOf(varint(row));
    int root = table + lengthOf(varint(row));
    long rootType = varint(row);
    int sql = root + BTreeReader.integerBytes(rootType);
    return new Definition(
        text(row, type, name, charset),
        text(row, name, table, charset),
        text(row, table, root, charset),
        (int) BTreeReader.integer(row, root, rootType),
        text(row, sql, row.limit(), charset));
  }

  private static String text(ByteBuffer row, int from, int until, Charset charset) {
    ByteBuffer field = row.slice(from, until - from);
    return new String(field.array(), field.arrayOffset(), field.limit(), charset);
  }

  private void note(Definition definition) {
    String kind = definition.type();
    String text = Ascii.toUpperCase(definition.sql());
    mayHavePartialIndex |= kind.equals("index") && text.contains("WHERE");
    mayJoinByName |= JoinsByName.mayBeIn(text);
    if (kind.equals("table") || kind.equals("index")) {
      mayStorePatterns |= hasPattern(text);
      mayStoreRegularExpressions |= text.contains("REGEXP");
      mayEmbedJson |=
          (text.contains("JSON") || text.contains("SUBTYPE"))
              && JsonInputs.mayEmbed(SqlTokens.words(text));
    }
    functions.addAll(AddedFunctions.ALL.mentionedIn(text));
    viewsHaveRegularExpressions |= kind.equals("view") && text.contains("REGEXP");
    triggersHaveRegularExpressions |= kind.equals("trigger") && text.contains("REGEXP");
    hasRareFts4Option |=
        definition.isVirtualTable() && (text.contains("MATCHINFO") || text.contains("LANGUAGEID"));
    mayIgnoreCase |= text.contains("NOCASE");
    hasBacklog |= kind.equals("view") && IndexLists.isList(text);
    if (kind.equals("trigger") && text.contains("'DELETE'")) {
      for (Unindexing found :
          Unindexing.in(names.add(Ascii.toLowerCase(definition.name())), text)) {
        names.add(found.table());
        unindexings.add(found);
      }
    }
    if (kind.equals("table")) {
      rootPages.put(names.add(Ascii.toLowerCase(definition.name())), definition.rootPage());
      if (text.contains("STORED")) {
        withStored.add(definition.name());
      }
    }
  }

  private static boolean hasPattern(String sql) {
    // Every database that wakes comes here, and the plain searches are many times faster.
    return (sql.contains("LIKE") || sql.contains("GLOB")) && PATTERN_OPERATOR.matcher(sql).find();
  }

  private void walk(int rootPage, Consumer<ByteBuffer> rows) {
    new BTreeReader((number, _) -> page(number), backing.header()).forEach(rootPage, rows);
  }

  private ByteBuffer page(int number) {
    if (number < 1
        || number > backing.pageCount()
        || !pagesRead.add(number)
        || pagesRead.size() > MAX_PAGES) {
      throw new IndexOutOfBoundsException(number);
    }
    backing.onProgress();
    byte[] page = number == 1 ? FIRST_PAGE.get() : new byte[Backing.PAGE_BYTES];
    backing.read(number, MemorySegment.ofArray(page), 0);
    return ByteBuffer.wrap(page);
  }
}
