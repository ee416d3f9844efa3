package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.vector.VectorType.FLOAT32;
import static dev.flotilla.sqlite.vector.VectorType.FLOAT64;

import com.google.common.collect.ImmutableList;
import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;

/** The scalar functions of SQL that make, print, compare and index vectors. */
public final class VectorFunctions {
  /** The function that marks an index as one of vectors. */
  public static final String INDEX_MARKER = "libsql_vector_idx";

  public static final ImmutableList<SqlFunction> ALL = all();

  private static final ThreadLocal<VectorArguments> VECTORS =
      ThreadLocal.withInitial(VectorArguments::new);
  private static final ThreadLocal<Distances> DISTANCES = ThreadLocal.withInitial(Distances::new);

  private VectorFunctions() {}

  private static ImmutableList<SqlFunction> all() {
    ImmutableList.Builder<SqlFunction> all = ImmutableList.builder();
    all.add(constructor("vector", FLOAT32));
    for (VectorType type : VectorType.values()) {
      all.add(constructor(type.constructor, type));
    }
    for (Metric metric : Metric.values()) {
      all.add(distance(metric));
    }
    all.add(new ScalarFunction("vector_extract", 1, VectorFunctions::extract));
    all.add(
        new ScalarFunction(
            INDEX_MARKER, ScalarFunction.ANY_ARGUMENTS, VectorFunctions::indexEntry));
    all.add(SketchFilter.FUNCTION);
    return all.build();
  }

  /** Throws if the argument is no vector. */
  public static VectorBlob argument(FunctionArguments arguments, int position) {
    return VECTORS.get().read(arguments, position, FLOAT32);
  }

  private static SqlFunction constructor(String name, VectorType type) {
    VectorType typeOfText = type == FLOAT64 ? FLOAT64 : FLOAT32;
    return new ScalarFunction(
        name,
        1,
        (arguments, result) ->
            result.setBlob(VECTORS.get().read(arguments, 0, typeOfText).convertTo(type)));
  }

  private static SqlFunction distance(Metric metric) {
    return new ScalarFunction(
        metric.function(),
        2,
        (arguments, result) -> {
          VectorArguments vectors = VECTORS.get();
          VectorBlob a = vectors.read(arguments, 0, FLOAT32);
          VectorBlob b = vectors.read(arguments, 1, FLOAT32);
          result.setDouble(DISTANCES.get().between(a, b, metric));
        });
  }

  private static void extract(FunctionArguments arguments, FunctionResult result) {
    result.setText(VectorText.print(argument(arguments, 0).toDoubles()));
  }

  /** The marker's value. It is NULL for no vector, and where the first option is no shape. */
  private static void indexEntry(FunctionArguments arguments, FunctionResult result) {
    if (arguments.count() > 1 && arguments.type(0) != Statement.Type.NULL) {
      Shape.ofOption(arguments.getText(1))
          .ifPresent(shape -> {
            VectorBlob vector = argument(arguments, 0);
            shape.require(vector.shape(), "insert");
            result.setBlob(Sketch.toStore(vector));
          });
    }
  }
}
