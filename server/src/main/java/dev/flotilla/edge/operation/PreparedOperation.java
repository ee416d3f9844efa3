package dev.flotilla.edge.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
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

  /** A step's encoded condition, its SQL, and its parameters in the order of their numbers. */
  private record Template(byte[] condition, byte[] sql, List<String> parameters) {}

  final StoredOperation stored;
  private final boolean isForAnyone;
  private final byte[] opening;
  private final List<Template> templates = new ArrayList<>();
  private final byte[] commit;

  /** The names of the caller's arguments, with no colon. */
  private final Set<String> argumentNames = new TreeSet<>();

  /** {@code described} is what the database says of each of the steps. */
  PreparedOperation(StoredOperation stored, List<StepText> steps, List<DescribeResult> described) {
    this.stored = stored;
    this.isForAnyone = stored.isForAnyone();
    this.opening =
        opening(stored, described.stream().allMatch(DescribeResult::getIsReadonly)).toByteArray();
    for (int i = 0; i < steps.size(); i++) {
      templates.add(
          new Template(
              step(GUARD + 1 + i).build().toByteArray(),
              steps.get(i).sql().getBytes(UTF_8),
              parameters(steps.get(i), described.get(i))));
    }
    Step.Builder last = step(GUARD + 1 + steps.size()).setStmt(Stmt.newBuilder().setSql("COMMIT"));
    this.commit = StepList.newBuilder().addSteps(last).build().toByteArray();

    List<String> all = templates.stream().flatMap(it -> it.parameters.stream()).toList();
    all.stream()
        .filter(it -> it.startsWith(CALLERS))
        .forEach(it -> argumentNames.add(it.substring(1)));
    if (!isForAnyone && all.stream().allMatch(it -> it.startsWith(CALLERS))) {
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
   * Adds the steps of one call to a batch. Values are bound by position, because Hrana would let an
   * argument named {@code uid} fill {@code $uid}. Throws if the caller or the arguments do not fit.
   *
   * @param user null for a caller who has not signed in, whose parameters are all NULL
   */
  void write(
      @Nullable EndUser user, Map<String, Value> arguments, long maxArgumentBytes, Buffer out) {
    if (user == null && !isForAnyone) {
      throw Code.FORBIDDEN.because("the operation " + stored.name() + " needs a user's token");
    }
    if (!arguments.keySet().equals(argumentNames)) {
      throw Code.BAD_REQUEST.because(
          "the operation %s takes exactly the arguments %s"
              .formatted(stored.name(), argumentNames));
    }
    out.put(opening);
    long argumentBytes = 0;
    for (int i = 0; i < templates.size(); i++) {
      Template template = templates.get(i);
      int step = WireWriter.begin(out, StepList.STEPS_FIELD_NUMBER);
      int statement = WireWriter.begin(out.put(template.condition), Step.STMT_FIELD_NUMBER);
      WireWriter.bytes(out, Stmt.SQL_FIELD_NUMBER, template.sql);
      for (String parameter : template.parameters) {
        Value value =
            parameter.startsWith(CALLERS)
                ? requireNonNull(arguments.get(parameter.substring(1)))
                : ofUser(user, parameter);
        argumentBytes += value.getSerializedSize();
        if (argumentBytes > maxArgumentBytes) {
          throw Code.TOO_LARGE.because(
              "the arguments, counted for each step that takes them, are larger than a request may"
                  + " be");
        }
        WireWriter.message(out, Stmt.ARGS_FIELD_NUMBER, value);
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

  /** A claim that is a list or an object is given as its JSON. */
  private static Value ofUser(@Nullable EndUser user, String parameter) {
    if (user == null) {
      return NULL;
    }
    if (parameter.equals(UID)) {
      return text(user.sub());
    }
    JsonNode claim = user.claims().path(parameter.substring(CLAIM.length()));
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
