package dev.flotilla.sqlite.vector;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.SqlFunction;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Rules out the rows that cannot be among the nearest, in one search. A row's {@link Sketch} gives
 * a least and a greatest distance, which are certain. Once enough rows are sure to be nearer than a
 * row's least distance, that row need not be read. So the search stays exact, however coarse the
 * sketches are. Each row must be shown to it only once.
 */
public final class SketchFilter {
  /** The function of SQL that asks the running search's filter about a stored sketch. */
  public static final String NAME = "flotilla_vector_may_be_near";

  static final SqlFunction FUNCTION = new ScalarFunction(NAME, 1, SketchFilter::evaluate);

  /** This bounds the filter's memory. A search for more reads much of the table anyway. */
  private static final int MAX_WANTED = 4096;

  /** Over ten times the relative error of the float32 sums behind an exact distance. */
  private static final double ROUNDING = 1e-4;

  /** With more, a sum of products of codes could overflow. */
  private static final int QUERY_BITS = 14;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final ScopedValue<SketchFilter> RUNNING = ScopedValue.newInstance();

  private final Sketch query;
  private final Metric metric;
  private final long wanted;
  private final int bits;
  private final int words;

  /** Room for a sketch that SQLite holds. */
  private final byte[] copy;

  /** The query's codes, by their place in a stored word and then by the word. */
  private final int[][] queryCodes;

  /** The greatest distances of the rows that are surely within the cut-off, largest first. */
  private final PriorityQueue<Double> nearest = new PriorityQueue<>(Comparator.reverseOrder());

  /** As many rows as are wanted are surely no farther than this. */
  private double cutOff = Double.POSITIVE_INFINITY;

  /** The least distance of the row that passed last. */
  private double least;

  private SketchFilter(Sketch query, Shape shape, Metric metric, long wanted) {
    this.query = query;
    this.metric = metric;
    this.wanted = wanted;
    this.bits = Sketch.bitsFor(shape);
    this.words = Sketch.wordsFor(shape);
    this.copy = new byte[(words + 3) * Integer.BYTES];
    this.queryCodes = new int[Integer.SIZE / bits][];
    int[] codes = Arrays.copyOf(query.codes(), queryCodes.length * words);
    Arrays.setAll(queryCodes, at -> Arrays.copyOfRange(codes, at * words, (at + 1) * words));
  }

  /** Empty where sketches cannot help. */
  public static Optional<SketchFilter> of(VectorBlob query, Metric metric, long wanted) {
    if (Sketch.bitsFor(query.shape()) == 0 || wanted < 1 || wanted > MAX_WANTED) {
      return Optional.empty();
    }
    return Sketch.of(query, QUERY_BITS)
        .map(sketch -> new SketchFilter(sketch, query.shape(), metric, wanted));
  }

  /** Takes a step of a query that calls {@link #NAME}. */
  public boolean during(BooleanSupplier step) {
    return ScopedValue.where(RUNNING, this).call(step::getAsBoolean);
  }

  private static void evaluate(FunctionArguments arguments, FunctionResult result) {
    SketchFilter filter =
        RUNNING.orElseThrow(() -> SqlFunction.error(NAME + "() is only for vector_top_k"));
    MemorySegment stored = arguments.view(0);
    arguments.beforeWork(stored.byteSize());
    if (filter.mayBeNear(stored)) {
      result.setLong(1);
    }
  }

  boolean mayBeNear(MemorySegment stored) {
    int bytes = (int) stored.byteSize();
    MemorySegment.copy(stored, JAVA_BYTE, 0, copy, 0, Math.min(bytes, copy.length));
    return mayBeNear(copy, 0, bytes);
  }

  boolean mayBeNear(byte[] page, int start, int bytes) {
    if (bytes != copy.length) {
      least = Double.NEGATIVE_INFINITY;
      return true;
    }
    double step = Float.intBitsToFloat(word(page, start, words));
    double length = Float.intBitsToFloat(word(page, start, words + 1));
    double error = Float.intBitsToFloat(word(page, start, words + 2));
    double product = step * query.step() * productOfCodes(page, start);
    // By the Cauchy-Schwarz inequality, the true dot product differs by no more than this.
    double doubt = query.length() * error + query.error() * (length + error);
    double rounding = ROUNDING * distance(-length * query.length(), length);
    least = distance(product + doubt, length) - rounding;
    if (least > cutOff) {
      return false;
    }
    onRowWithin(distance(product - doubt, length) + rounding);
    return true;
  }

  long wanted() {
    return wanted;
  }

  /** The row that has just passed is no nearer than this, by its metric's function. */
  double leastOfLast() {
    return metric == Metric.L2 ? Math.sqrt(Math.max(0, least)) : least;
  }

  /** From a dot product with the query. A Euclidean distance stays squared. */
  private double distance(double product, double length) {
    return switch (metric) {
      case COSINE -> 1 - product / (length * query.length());
      case L2 -> length * length + query.length() * query.length() - 2 * product;
    };
  }

  private void onRowWithin(double distance) {
    if (distance < cutOff) {
      nearest.add(distance);
      if (nearest.size() == wanted) {
        cutOff = nearest.remove();
      }
    }
  }

  /** The JIT compiles the inner loop to vector instructions. Integers add up alike in any order. */
  private int productOfCodes(byte[] page, int start) {
    int rest = Integer.SIZE - bits;
    int sum = 0;
    for (int place = 0; place < queryCodes.length; place += 4) {
      int[] first = queryCodes[place];
      int[] second = queryCodes[place + 1];
      int[] third = queryCodes[place + 2];
      int[] fourth = queryCodes[place + 3];
      int used = place * bits;
      for (int index = 0; index < first.length; index++) {
        int word = word(page, start, index) << used;
        sum +=
            (word >> rest) * first[index]
                + ((word << bits) >> rest) * second[index]
                + ((word << (2 * bits)) >> rest) * third[index]
                + ((word << (3 * bits)) >> rest) * fourth[index];
      }
    }
    return sum;
  }

  private static int word(byte[] page, int start, int index) {
    return (int) WORD.get(page, start + index * Integer.BYTES);
  }
}
