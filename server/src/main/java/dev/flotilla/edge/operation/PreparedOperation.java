package dev.flotilla.edge.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import dev.flotilla.auth.EndUser;
import dev.flotilla.edge.operation.StoredOperation.StepText;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.sandbox.StoredOperations;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An operation whose parameters are known, which makes a batch of each call: {@code BEGIN}, a
 * guard, its steps and {@code COMMIT}. The guard fails unless the stored row is still the one that
 * this was made from. Immutable.
 */
final class PreparedOperation {
  /** The guard's place in the batch. */
  static final int GUARD = 1;

  /** While the row is unchanged it gives no row, and so makes no call out of SQLite. */
  private static final String GUARD_SQL =
      ("SELECT require(0, count(*)) FROM %s WHERE name = ?1 HAVING count(*) != 1"
              + " OR NOT min(who IS ?2 COLLATE BINARY AND steps IS ?3 COLLATE BINARY)")
          .formatted(StoredOperations.TABLE);

  private static final String CALLERS = ":";
  private static final String UID = "$uid";
  private static final String CLAIM = "$claim_";
  private static final Pattern PARAMETER = Pattern.compile(":\\w+|\\$uid|\\$claim_\\w+");
  private static final Value NULL =
      Value.newBuilder().setNull(Nothing.getDefaultInstance()).build();

  /** What a step or a value takes in a batch beside its own bytes, at most. */
  private static final int STEP_BYTES = 24;

  private static final int VALUE_BYTES = 5;

  /**
   * One call's values, each once however many steps take it.
   *
   * @param batchBytes no less than the size of the batch
   */
  record Binding(List<Value> values, int batchBytes) {}

  /** A step's encoded condition and its SQL, and for each number the place of its parameter. */
  private record Template(byte[] condition, byte[] sql, ImmutableIntArray parameters) {}

  /** {@code key} names the caller's argument or the user's claim. */
  private record Parameter(String name, String key, int uses) {}

  final StoredOperation stored;
  private final boolean isForAnyone;
  private final byte[] opening;
  private final List<Template> templates = new ArrayList<>();
  private final List<Parameter> parameters;
  private final byte[] commit;
  private final int fixedBytes;

  /** The names of the caller's arguments, with no colon. */
  private final Set<String> argumentNames = new TreeSet<>();

  /** {@code described} is what the database says of each of the steps. */
  PreparedOperation(StoredOperation stored, List<StepText> steps, List<DescribeResult> described) {
    this.stored = stored;
    this.isForAnyone = stored.isForAnyone();
    this.opening =
        opening(stored, described.stream().allMatch(DescribeResult::getIsReadonly)).toByteArray();
    Multiset<String> uses = LinkedHashMultiset.create();
    Map<String, Integer> places = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      List<String> names = parameters(steps.get(i), described.get(i));
      uses.addAll(names);
      templates.add(
          new Template(
              step(GUARD + 1 + i).build().toByteArray(),
              steps.get(i).sql().getBytes(UTF_8),
              ImmutableIntArray.copyOf(
                  names.stream()
                      .mapToInt(name -> places.computeIfAbsent(name, _ -> places.size())))));
    }
    this.parameters =
        uses.elementSet().stream().map(name -> parameter(name, uses.count(name))).toList();
    Step.Builder last = step(GUARD + 1 + steps.size()).setStmt(Stmt.newBuilder().setSql("COMMIT"));
    this.commit = StepList.newBuilder().addSteps(last).build().toByteArray();

    this.fixedBytes =
        opening.length
            + commit.length
            + templates.stream()
                .mapToInt(it -> STEP_BYTES + it.condition.length + it.sql.length)
                .sum()
            + VALUE_BYTES * uses.size();
    parameters.stream()
        .filter(it -> it.name.startsWith(CALLERS))
        .forEach(it -> argumentNames.add(it.key));
    if (!isForAnyone && argumentNames.size() == parameters.size()) {
      throw stored.malformed("it is for a user, but has neither $uid nor a $claim_ parameter");
    }
  }

  /** The steps that begin a transaction, and check that the row has not changed. */
  static StepList opening(StoredOperation stored, boolean onlyReads) {
    Stmt.Builder guard =
        Stmt.newBuilder()
            .setSql(GUARD_SQL)
            .addArgs(text(stored.name()))
            .addArgs(stored.who())
            .addArgs(stored.steps())
            .setWantRows(false);
    Stmt.Builder begin = Stmt.newBuilder().setSql(onlyReads ? "BEGIN" : "BEGIN IMMEDIATE");
    return StepList.newBuilder()
        .addSteps(Step.newBuilder().setStmt(begin))
        .addSteps(step(GUARD).setStmt(guard))
        .build();
  }

  /**
   * Finds one call's values and the size of its batch, and builds none of that. Throws if the
   * caller or the arguments do not fit.
   *
   * @param user null for a caller who has not signed in, whose parameters are all NULL
   */
  Binding bind(@Nullable EndUser user, Map<String, Value> arguments, int maxArgumentBytes) {
    if (user == null && !isForAnyone) {
      throw Code.FORBIDDEN.because("the operation " + stored.name() + " needs a user's token");
    }
    if (!arguments.keySet().equals(argumentNames)) {
      throw Code.BAD_REQUEST.because(
          "the operation %s takes exactly the arguments %s"
              .formatted(stored.name(), argumentNames));
    }
    List<Value> values = new ArrayList<>(parameters.size());
    long argumentBytes = 0;
    for (Parameter parameter : parameters) {
      values.add(
          parameter.name.startsWith(CALLERS)
              ? requireNonNull(arguments.get(parameter.key))
              : ofUser(user, parameter));
      argumentBytes += (long) parameter.uses * values.getLast().getSerializedSize();
    }
    if (argumentBytes > maxArgumentBytes) {
      throw Code.TOO_LARGE.because(
          "the arguments, counted for each step that takes them, are larger than a request may be");
    }
    return new Binding(values, Math.toIntExact(fixedBytes + argumentBytes));
  }

  /**
   * Adds the steps of one call to a batch. Values are bound by position, because Hrana would let an
   * argument named {@code uid} fill {@code $uid}.
   */
  void write(Binding binding, Buffer out) {
    out.put(opening);
    for (int i = 0; i < templates.size(); i++) {
      Template template = templates.get(i);
      int step = WireWriter.begin(out, StepList.STEPS_FIELD_NUMBER);
      int statement = WireWriter.begin(out.put(template.condition), Step.STMT_FIELD_NUMBER);
      WireWriter.bytes(out, Stmt.SQL_FIELD_NUMBER, template.sql);
      for (int number = 0; number < template.parameters.length(); number++) {
        WireWriter.message(
            out, Stmt.ARGS_FIELD_NUMBER, binding.values.get(template.parameters.get(number)));
      }
      WireWriter.number(out, Stmt.WANT_ROWS_FIELD_NUMBER, i == templates.size() - 1 ? 1 : 0);
      WireWriter.end(out, statement);
      WireWriter.end(out, step);
    }
    out.put(commit);
  }

  /** How many steps a call's batch has. */
  int size() {
    return GUARD + templates.size() + 2;
  }

  private List<String> parameters(StepText step, DescribeResult described) {
    List<String> named = described.getParamsList().stream().map(Param::getName).toList();
    List<String> parameters = step.args().orElse(named);
    if (step.args().isPresent()
        && (parameters.size() != named.size()
            || !named.stream().allMatch(it -> it.isEmpty() || it.startsWith("?")))) {
      throw stored.malformed(
          "a step with \"args\" must have one ? for each, and no other parameter");
    }
    if (!parameters.stream().allMatch(PARAMETER.asMatchPredicate())) {
      throw stored.malformed("each parameter must be :name, $uid or $claim_name");
    }
    return parameters;
  }

  /** The step runs only if the step before it has succeeded, and the transaction is still open. */
  private static Step.Builder step(int index) {
    Condition.Builder condition = Condition.newBuilder();
    condition
        .getAndBuilder()
        .addConds(Condition.newBuilder().setStepOk(index - 1))
        .addConds(
            Condition.newBuilder()
                .setNot(Condition.newBuilder().setIsAutocommit(Nothing.getDefaultInstance())));
    return Step.newBuilder().setCondition(condition);
  }

  private static Parameter parameter(String name, int uses) {
    return new Parameter(name, name.substring(name.startsWith(CLAIM) ? CLAIM.length() : 1), uses);
  }

  /** A claim that is a list or an object is given as its JSON. */
  private static Value ofUser(@Nullable EndUser user, Parameter parameter) {
    if (user == null) {
      return NULL;
    }
    if (parameter.name.equals(UID)) {
      return text(user.sub());
    }
    JsonNode claim = user.claims().path(parameter.key);
    return switch (claim.getNodeType()) {
      case MISSING, NULL -> NULL;
      case STRING -> text(claim.textValue());
      case BOOLEAN -> Value.newBuilder().setInteger(claim.asLong()).build();
      case NUMBER ->
          claim.isIntegralNumber()
              ? Value.newBuilder().setInteger(claim.longValue()).build()
              : Value.newBuilder().setFloat(claim.doubleValue()).build();
      default -> text(claim.toString());
    };
  }

  static Value text(String text) {
    return Value.newBuilder().setText(ByteString.copyFromUtf8(text)).build();
  }
}
