# One host's wrong clock changed an organization's usage in an hour that was over

- **Promise:** U7, F2
- **State:** fixed, but for a limit
- **Test:** `HoursTest.oneWrongClockOfThreeMisplacesNothing`, `aNewLeaderBesideAFastAndASilentMemberGoesByItsHostsTime`; for what is left, `norDoThreeThatAreWrongAlike`, expected to fail
- **Cost:** a ledger shard's first report in 2 s waits for a round trip to a follower, or 1 s if two clocks disagree and the third is silent

An independent record of clients set one host's wall clock back by two hours for 3 s. Accounts whose ledger shard it led then had writes in a period before the fleet existed, for good, and the usage by database disagreed.

**Cause.** A ledger's leader dated each report by its own clock. Data shards already asked their members.

**Fix.** It uses an `AgreedClock` of its members, and where they leave a doubt, the time that its host gives to commits. If most clocks are wrong alike, usage is still misplaced, as [a restore's time](ops6-last-fast-clock-rules.md) is.

**A try that failed.** The first fix took the latest time in a doubt. An independent test of it made one clock fast and killed another host. New leaders had seen no jump, and 7 to 9 of 12 accounts' writes went to a future hour.

**Set aside.** A floor at the last hour that was filed would let one fast clock pin all usage to the future.
