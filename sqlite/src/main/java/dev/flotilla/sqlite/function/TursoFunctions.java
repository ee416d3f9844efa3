package dev.flotilla.sqlite.function;

import com.google.common.collect.ImmutableList;
import dev.flotilla.sqlite.SqlFunction;

/** All the functions of this package. None has the name of one of SQLite's own. */
public final class TursoFunctions {
  public static final ImmutableList<SqlFunction> ALL = all();

  private TursoFunctions() {}

  private static ImmutableList<SqlFunction> all() {
    FunctionList list = new FunctionList();
    Uuids.addTo(list);
    Hashes.addTo(list);
    Encodings.addTo(list);
    RegularExpressions.addTo(list);
    TextSlices.addTo(list);
    TextSearches.addTo(list);
    TextEdits.addTo(list);
    FuzzyMatches.addTo(list);
    Statistics.addTo(list);
    Series.addTo(list);
    return list.build();
  }
}
