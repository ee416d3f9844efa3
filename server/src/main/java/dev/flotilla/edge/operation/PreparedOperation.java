package dev.flotilla.edge.operation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.flotilla.auth.EndUser;
import dev.flotilla.edge.operation.StoredOperation.StepText;
import dev.flotilla.runtime.Failure.Code;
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

  /** A step with no arguments yet, and its parameters in the order of their numbers. */
  private record Template(Step step, List<String> parameters) {}

  final StoredOperation stored;
  private final boolean isForAnyone;
  private final List<Step> opening;
  private final List<Template> templates = new ArrayList<>();
  private final Step commit;

  /** The names of the caller's arguments, with no colon. */
  private final Set<String> argumentNames = new TreeSet<>();

  /** {@code described} is what the database says of each of the steps. */
  PreparedOperation(StoredOperation stored, List<StepText> steps, List<DescribeResult> described) {
    this.stored = stored;
    this.isForAnyone = stored.isForAnyone();
    this.opening = opening(stored, described.stream().allMatch(DescribeResult::getIsReadonly));
    for (int i = 0; i < steps.size(); i++) {
      Stmt.Builder statement =
          Stmt.newBuilder().setSql(steps.get(i).sql()).setWantRows(i == steps.size() - 1);
      templates.add(
          new Template(
              step(opening.size() + i, statement), parameters(steps.get(i), described.get(i))));
    }
    this.commit = step(opening.size() + steps.size(), Stmt.newBuilder().setSql("COMMIT"));

    List<String> all = templates.stream().flatMap(it -> it.parameters.stream()).toList();
    all.stream()
        .filter(it -> it.startsWith(CALLERS))
        .forEach(it -> argumentNames.add(it.substring(1)));
    if (!isForAnyone && all.stream().allMatch(it -> it.startsWith(CALLERS))) {
      throw stored.malformed("it is for a user, but has neither $uid nor a $claim_ parameter");
    }
  }

  /** The steps that begin a transaction, and check that the row has not changed. */
  static List<Step> opening(StoredOperation stored, boolean onlyReads) {
    Stmt.Builder guard =
        Stmt.newBuilder()
            .setSql(GUARD_SQL)
            .addArgs(text(stored.name()))
            .addArgs(stored.who())
            .addArgs(stored.steps())
            .setWantRows(false);
    Stmt.Builder begin = Stmt.newBuilder().setSql(onlyReads ? "BEGIN" : "BEGIN IMMEDIATE");
    return List.of(Step.newBuilder().setStmt(begin).build(), step(GUARD, guard));
  }

  /**
   * The batch for one call. Values are bound by position, because Hrana would let an argument named
   * {@code uid} fill {@code $uid}. Throws if the caller or the arguments do not fit.
   *
   * @param user null for a caller who has not signed in, whose parameters are all NULL
   */
  StepList batch(@Nullable EndUser user, Map<String, Value> arguments) {
    if (user == null && !isForAnyone) {
      throw Code.FORBIDDEN.because("the operation " + stored.name() + " needs a user's token");
    }
    if (!arguments.keySet().equals(argumentNames)) {
      throw Code.BAD_REQUEST.because(
          "the operation %s takes exactly the arguments %s"
              .formatted(stored.name(), argumentNames));
    }
    StepList.Builder batch = StepList.newBuilder().addAllSteps(opening);
    for (Template template : templates) {
      Stmt.Builder statement = template.step.getStmt().toBuilder();
      for (String parameter : template.parameters) {
        statement.addArgs(
            parameter.startsWith(CALLERS)
                ? requireNonNull(arguments.get(parameter.substring(1)))
                : ofUser(user, parameter));
      }
      batch.addSteps(template.step.toBuilder().setStmt(statement));
    }
    return batch.addSteps(commit).build();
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

  /** It runs only if the step before it has succeeded, and the transaction is still open. */
  private static Step step(int index, Stmt.Builder statement) {
    Condition.Builder condition = Condition.newBuilder();
    condition
        .getAndBuilder()
        .addConds(Condition.newBuilder().setStepOk(index - 1))
        .addConds(
            Condition.newBuilder()
                .setNot(Condition.newBuilder().setIsAutocommit(Nothing.getDefaultInstance())));
    return Step.newBuilder().setCondition(condition).setStmt(statement).build();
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
