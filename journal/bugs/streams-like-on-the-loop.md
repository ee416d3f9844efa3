# A sound database failed its integrity check on the loop

- **Promise:** D4, D8, P16
- **State:** fixed
- **Test:** `BriefTurnTest.checksGoToAWorkerSinceTheyWouldTakeARefusedLikeForDamage`
- **Cost:** inspecting PRAGMAs always go to a worker; not measured

An independent test of streams checked databases with a `LIKE` in a `CHECK` or in a full-text table's view. A turn on the loop refuses every
`LIKE`, and knew that by the error's message, which a pragma function loses and FTS4's check turns into a finding. Every inspecting PRAGMA
and every pragma function now runs on a worker. The test failed on 923f892 and passes now. The script was seen to fail there, and holds with
the fix.
