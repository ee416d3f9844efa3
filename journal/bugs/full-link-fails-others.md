# A full link gave 504 to a tenant that had nothing waiting on it

- **Promise:** Only the accounts that have most waiting are turned away
- **State:** fixed
- **Test:** `WaitingAnswersTest.largeMessagesOfManyAccountsLeaveTheRoomThatIsKeptForSmallOnes`
- **Cost:** A message of over 1 MiB has only half of the room past a full link

The tester of limits had 24 organizations read 20 MB at a time across one link. A third of another's one-row queries got 504.

**Cause.** An account was modest by what it had waiting, and not by what it added. Four answers of 20 MB used up the 64 MiB that are kept for small ones.

**Fix.** The message counts too, and large ones may take only half of that room.
