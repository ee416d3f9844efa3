package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.SyncPlan;
import dev.flotilla.wire.sync.SyncPlanOrBuilder;

/** What a data shard's leader serves for embedded replicas. */
public final class SyncCalls {
  /** The call can be resent freely. {@link CopyCalls#READ} gives the plan's pages. */
  public static final Method<PlanSync, SyncPlan> PLAN =
      new Method<>(381, "sync.plan", Lane.REQUEST, PlanSync.parser(), SyncPlan.parser());

  private SyncCalls() {}

  /** How many pages a plan with a snapshot sends. */
  public static int pageCount(SyncPlanOrBuilder plan) {
    return plan.getPagesCount() == 0 ? plan.getPageCount() : plan.getPagesCount();
  }

  /** With those of its later steps. */
  public static int frameCount(SyncPlanOrBuilder plan) {
    return pageCount(plan)
        + plan.getPaddingFrames()
        + plan.getTrailingFrames()
        + plan.getLaterList().stream().mapToInt(SyncCalls::frameCount).sum();
  }
}
