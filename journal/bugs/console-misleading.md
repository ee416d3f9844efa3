# The console showed things that were not so

- **Promise:** S25, O13
- **State:** fixed
- **Test:** `e2e/src/watch/console.ts`
- **Cost:** the overview asks for the fullest accounts every 2 s, not every 30 s; not measured

An independent test in a browser found these.

| It showed | Cause | Now |
|---|---|---|
| `BEGIN`, settings and temporary tables seemed to work | Each run has its own connection | They are refused |
| An account's nearness to its limit 29 s late | A timer of its own | It refreshes with the rest |
| 50 of 88 accounts | That order has one page | 200, and a note if it is cut |
| No audit entry for `acme/gone` | The field took only a name | It takes both. An expiry is no call, and still has no entry; the page says so. |
| Green for 10 s under a paused edge | A status may take that long | A slow status is backed by a probe of `/health` |
| Text without its NUL, `0.0`, "100%", a lag of 0 ms with no ledger leader | Formatting | `char(0)`, `-0.0`, 99%, "Unknown" |
| Two pollers | Two clicks on "Sign in" | The button waits |
