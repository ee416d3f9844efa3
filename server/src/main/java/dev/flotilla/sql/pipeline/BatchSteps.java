package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.PROTOCOL_ERROR;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** How far a batch has come, and which of its steps are to run. */
final class BatchSteps {
  static final int STMT_FIELD = Step.STMT_FIELD_NUMBER;

  private final WireReader steps = new WireReader();
  private final WireReader step = new WireReader();

  /** One for each level of a condition. */
  private final List<WireReader> conditions = new ArrayList<>();

  private final BitSet succeeded = new BitSet();
  private final BitSet failed = new BitSet();
  private boolean open;
  private boolean isPush;
  private boolean selectsReceipt;
  private int count;
  private int index;

  /** Starts on the steps in a field. Refuses the whole batch if a condition makes no sense. */
  void open(WireReader parent, int field) {
    open = true;
    if (parent.next(field)) {
      steps.enter(parent);
    } else {
      steps.close();
    }
    succeeded.clear();
    failed.clear();
    isPush = false;
    selectsReceipt = false;
    for (index = 0; steps.next(StepList.STEPS_FIELD_NUMBER); index++) {
      var _ = isWanted(/* autocommit= */ true);
      isPush |= index == 1 && Push.createsReceipts(step.enter(steps));
      selectsReceipt = index == 0 && Push.selectsReceipt(step.enter(steps));
    }
    steps.rewind();
    count = index;
    index = -1;
  }

  /** Moves to the next step whose condition holds. False at the end. */
  boolean nextStep(boolean autocommit) {
    while (steps.next(StepList.STEPS_FIELD_NUMBER)) {
      index++;
      if (isWanted(autocommit)) {
        return true;
      }
    }
    return false;
  }

  boolean isPush() {
    return isPush;
  }

  /** Whether it is the question that comes before a push. */
  boolean selectsReceipt() {
    return selectsReceipt;
  }

  /** A push's receipt, which is the step before its COMMIT. Call it before the first step. */
  Optional<PushReceipt> receipt() {
    for (int at = 0; at < count - 1; at++) {
      var _ = steps.next(StepList.STEPS_FIELD_NUMBER);
    }
    Optional<PushReceipt> receipt = PushReceipt.in(step.enter(steps), count - 2);
    steps.rewind();
    return receipt;
  }

  WireReader step() {
    return step.rewind();
  }

  int index() {
    return index;
  }

  void succeeded() {
    succeeded.set(index);
  }

  void failed() {
    failed.set(index);
  }

  void close() {
    if (open) {
      open = false;
      steps.close();
      step.close();
      for (int depth = 0; depth < conditions.size(); depth++) {
        conditions.get(depth).close();
      }
    }
  }

  private boolean isWanted(boolean autocommit) {
    return !step.enter(steps).next(Step.CONDITION_FIELD_NUMBER) || holds(step, 0, autocommit);
  }

  /** Looks at every part of the condition at which {@code parent} stands, and so checks them. */
  private boolean holds(WireReader parent, int depth, boolean autocommit) {
    if (depth == conditions.size()) {
      conditions.add(new WireReader());
    }
    WireReader condition = conditions.get(depth).enter(parent);
    int type = condition.next() ? condition.field() : 0;
    return switch (type) {
      case Condition.STEP_OK_FIELD_NUMBER -> succeeded.get(earlier(condition.number()));
      case Condition.STEP_ERROR_FIELD_NUMBER -> failed.get(earlier(condition.number()));
      case Condition.NOT_FIELD_NUMBER -> !holds(condition, depth + 1, autocommit);
      case Condition.AND_FIELD_NUMBER, Condition.OR_FIELD_NUMBER -> {
        boolean all = true;
        boolean any = false;
        for (condition.enter(condition); condition.next(Conditions.CONDS_FIELD_NUMBER); ) {
          boolean part = holds(condition, depth + 1, autocommit);
          all &= part;
          any |= part;
        }
        yield type == Condition.AND_FIELD_NUMBER ? all : any;
      }
      case Condition.IS_AUTOCOMMIT_FIELD_NUMBER -> autocommit;
      default -> throw PROTOCOL_ERROR.because("step " + index + " has an empty condition");
    };
  }

  private int earlier(long other) {
    if (Long.compareUnsigned(other, index) >= 0) {
      throw PROTOCOL_ERROR.because(
          "the condition of step %s refers to step %s, which does not come before it"
              .formatted(index, Long.toUnsignedString(other)));
    }
    return (int) other;
  }
}
