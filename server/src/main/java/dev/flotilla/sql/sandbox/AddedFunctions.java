package dev.flotilla.sql.sandbox;

import com.google.common.collect.ImmutableList;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.function.TursoFunctions;
import dev.flotilla.sqlite.metadata.ListingPragmas;
import dev.flotilla.sqlite.vector.VectorFunctions;

/** The functions that a tenant's SQL has besides SQLite's own, in queries and in imports alike. */
public final class AddedFunctions {
  public static final FunctionLibrary ALL =
      new FunctionLibrary(
          ImmutableList.<SqlFunction>builder()
              .addAll(VectorFunctions.ALL)
              .add(VectorSearch.FUNCTION)
              .add(StoredOperations.REQUIRE)
              .addAll(TursoFunctions.ALL)
              .addAll(ListingPragmas.TABLES)
              .build());

  private AddedFunctions() {}
}
