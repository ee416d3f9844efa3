# The console called a retry safe, and it was applied twice at another edge

- **State:** fixed
- **Test:** `e2e/src/watch/faults.ts`, "a write whose edge died is applied once, if it is repeated at the edge that is linked"
- **Cost:** none

An outside test killed the page's edge during a write. The page said that trying again was safe, and linked to another edge. The write's
idempotency key was in `sessionStorage`, which belongs to one origin, so the other edge's page made a new key.

The link now carries each unresolved write's key, and a digest of its text. The first design carried the text too, so that the box could be filled
in. That was dropped: the browser's history would have kept the SQL, and anyone could have sent an operator a link that fills in a statement
under the words "trying again is safe". So the operator enters the statement again. If the text differs, nothing runs until the warning is dismissed,
because a statement that was retyped with one more space would otherwise have been applied a second time.

Signing out uses the same form of a write, and so no longer leaves SQL in the tab.
