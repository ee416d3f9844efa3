# Asking the witnesses before a vote

[The witness](witness.md) found a loss only after the shard [had served from it](bugs/old-disks-serve-until-polled.md). All options but the chosen one were weighed on paper.

| Who asks, and what follows | Verdict |
|---|---|
| Every new leader asks | Each failover would wait for the centre, or for a time-out. |
| A leader that has just started asks | The third member may have run all along without the lost writes, and win. |
| A voter that has started takes the sighting as its floor | No fork would begin at all. But a floor is a position, which a second history can pass, and the shard would wait in silence where the status, the alert and the runbook know a halt. |
| **A voter that has started sends the sightings with its vote** | Chosen. Any quorum that elects a leader without the entry has a member that lost it. The halt and its proof stay as they were. |

One case needed more. A paused leader that had been replaced needs no election once its two successors are back on disks of its term. So a replica also enters the sighted term.
That fences an era which an override has ended, too.
One seed in 600 then threw, since a late founder went back to term 1. It now keeps its term (`RestartRuleTest.aFounderThatHasHeardOfALaterTermKeepsIt`).

| Which routing replicas keep sightings | Verdict |
|---|---|
| The one that takes a host's heartbeat | That is mostly the host itself, so it goes back with the shard. |
| All of them | Their polls would grow with the square of the fleet. |
| **Four that lie far apart** | Chosen. One of four is on none of a shard's three machines, and they run the control nodes' code. |

The first design had ruled routing replicas out, since they share the shards' disks in a small fleet. That is true of two disks, but the third member's witness sees writes that its own log lacks.

A witness keeps no sighting of a shard that only its own node holds. On a disk from a fleet of one, it would see the wrong history, and later halt the true members with it.
