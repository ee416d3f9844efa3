package dev.flotilla.edge.api.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.hrana.JsonRows;
import dev.flotilla.job.JobKeys;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.TargetState;
import java.util.stream.Stream;

/** Jobs and their results, as JSON. */
final class JobViews {
  private JobViews() {}

  static ObjectNode answer(JobRecord job) {
    return ApiJson.object("job", job(job));
  }

  static ObjectNode job(JobRecord job) {
    JobTerms terms = job.getTerms();
    return ApiJson.object()
        .put("id", JobKeys.text(job.getRef().getId()))
        .put("status", job.getStatus() == JobStatus.FINISHED ? "done" : word(job.getStatus()))
        .put("total", job.getTotal())
        .put("done", job.getDone())
        .put("failed", job.getFailed())
        .put("skipped", job.getSkipped())
        .put("under_way", job.getStarted())
        .put("title", job.getTitle())
        .put("created_at", Views.time(job.getCreatedAtMillis()))
        .put("retries", job.getRound())
        .put("read_only", terms.getReadOnly())
        .put("dry_run", terms.getDryRun())
        .put("canary", terms.getCanary())
        .put("if_user_version", terms.hasIfUserVersion() ? terms.getIfUserVersion() : null)
        .put("max_failures", terms.hasMaxFailures() ? terms.getMaxFailures() : null);
  }

  static ObjectNode results(JobTargets page) {
    return ApiJson.object("results", page.getTargetsList().stream().map(JobViews::result).toList())
        .put("next_cursor", Strings.emptyToNull(page.getNext()));
  }

  private static ObjectNode result(JobTarget target) {
    String status =
        target.getState() == TargetState.STARTED ? "under_way" : word(target.getState());
    ObjectNode view = ApiJson.object().put("database", target.getName()).put("status", status);
    if (target.hasError()) {
      view.put("error", target.getError().getMessage()).put("code", target.getError().getCode());
    }
    return target.getRows().isEmpty()
        ? view
        : addRows(view, Records.parse(StmtResult.parser(), target.getRows()));
  }

  static ObjectNode addRows(ObjectNode view, StmtResult rows) {
    return view.putPOJO("columns", rows.getColsList().stream().map(Col::getName).toList())
        .putRawValue("rows", new RawValue(JsonRows.of(rows)));
  }

  static TargetState parseState(String status) {
    return Stream.of(TargetState.DONE, TargetState.FAILED, TargetState.SKIPPED)
        .filter(state -> word(state).equals(status))
        .findFirst()
        .orElseThrow(() -> Code.BAD_REQUEST.because("status must be done, failed or skipped"));
  }

  private static String word(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }
}
