# An upload, a dump or a restore in place can be answered after more than 35 s

- **Promise:** D10, X8
- **State:** open
- **Test:** `e2e/known/upload-outlasts-35-seconds.mjs`, expected to fail
- **Cost:** none

A reading of the manual found that two pages disagreed (X8). The guarantees were first narrowed for it. A review objected, so the promise stands again, and this is a known issue.

**Cause.** An upload has a second more for each MiB, twice over, and a restore in place up to 30 minutes.

**Why no fix was made.** Up to 30 GiB must arrive, run and be checked before the answer is known. To answer 504 after 35 s would break every large import that works with 0.2.0. An answer that says "go on polling" is a new API, which released programs do not speak.
