package dev.flotilla.host.leader;

import dev.flotilla.pages.CommitEntry;

/** A feature that hears of every commit as it is applied. The others cost a write nothing. */
public interface CommitObserver extends LeaderFeature {
  void onCommit(long account, CommitEntry part);
}
