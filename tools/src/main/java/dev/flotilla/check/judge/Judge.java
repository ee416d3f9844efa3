package dev.flotilla.check.judge;

import java.util.Locale;
import java.util.function.BiConsumer;

/** The promises, each with the rule that holds a record to it. */
public enum Judge {
  LINEARIZABLE(TransactionRules::linearizable),
  SERIALIZABLE(TransactionRules::serializable),
  INTACT(TransactionRules::intact),
  BRANCHES(TransactionRules::branches),
  RESTORES(TransactionRules::restores),
  RESTORES_IN_PLACE(ContentRules::restoresInPlace),
  JOBS(MigrationRules::exactlyOnce),
  STREAMS(ContentRules::streams),
  EXPORTS(TransactionRules::exports),
  ONE_OBJECT(CatalogRules::oneObject),
  DELETED_STAYS_DELETED(CatalogRules::deletedStaysDeleted),
  LISTS(CatalogRules::lists),
  ROSTERS(RosterRules::rosters),
  IDEMPOTENCY(CatalogRules::idempotency),
  NOT_FOUND(ErrorRules::notFound),
  REFUSALS(ErrorRules::refusals),
  REPEATED_COMMITS(ErrorRules::repeatedCommits),
  KNOWN_ERRORS(ErrorRules::knownErrors),
  NOTHING_IGNORED(ErrorRules::nothingIgnored),
  ROTATION(ErrorRules::rotation),
  USAGE_EXACT(UsageRules::exact),
  USAGE_ON_TIME(UsageRules::onTime),
  STORAGE_LIMITS(LimitRules::storageLimits),
  QUOTAS(QuotaRules::quotas),
  SETTINGS(SettingRules::settings),
  AVAILABLE(LivenessRules::available),
  AVAILABLE_WITHOUT_CENTRE(LivenessRules::availableWithoutCentre),
  CLEAN_STATUS(StatusRules::cleanStatus),
  MANAGEMENT_DEADLINE(LivenessRules::managementDeadline),
  NO_HUNG_CALL(LivenessRules::noHungCall),
  MOVES(LivenessRules::moves),
  PROGRESS(LivenessRules::progress);

  @SuppressWarnings("ImmutableEnumChecker") // References to static methods have no state.
  private final BiConsumer<Evidence, JudgeVerdict> rule;

  Judge(BiConsumer<Evidence, JudgeVerdict> rule) {
    this.rule = rule;
  }

  JudgeVerdict hear(Evidence evidence) {
    JudgeVerdict verdict = new JudgeVerdict();
    rule.accept(evidence, verdict);
    return verdict;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
