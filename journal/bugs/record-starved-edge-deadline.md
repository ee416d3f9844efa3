# An edge that gets almost no CPU answers a create after more than 3 s

- **Promise:** C5
- **State:** open
- **Test:** `e2e/known/record-starved-edge-deadline.mjs`, expected to fail
- **Cost:** none

Known bug 5.5, and shown by an independent record of requests. With the edge at the lowest priority beside a busy process on one core, it has about a seventieth of that core.
30 of 40 creates took over 3 s, the longest 5.7 s; 38 got 503 and two 504. On 923f892 the tester saw up to 16 s.

**Why no fix was made.** Only the edge's process can write its answer, and the kernel decides when it runs. The deadline is kept by the connection's own loop, counts from when the request
reached the machine, and leaves 0.6 s of slack. Less work for each refusal would move the share of a core at which the promise breaks, and a lower share would break it again.
A process cannot raise its own priority without privileges. The answer that comes late is right, and the change is [never made after its deadline](routing-paused-edge-late-changes.md).
