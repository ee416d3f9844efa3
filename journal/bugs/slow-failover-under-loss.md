# Under heavy packet loss, a failover between distant sites can take over 4 s

- **Promise:** F8
- **State:** open
- **Test:** none in the project, since it takes real packet loss
- **Cost:** none

An independent tester's script kills leaders of sites that are 150 ms apart and lose 5% of their packets. It had held since [the elections were changed](../distant-elections.md), and then broke twice on a busy machine.

We suspected a regression, and ran it three times on each build, side by side.

| Build | Kills | Over 4 s | The slowest |
|---|---|---|---|
| 0.4.0 | 40 | 1 | 5.4 s, with two elections |
| 933b560f | 38 | 1 | Just over 4.0 s, with one |

So it is not new. The reads waited, and none failed. The cause was not traced, and no fix was tried.
