# A create during a brief stall

## The problem

An end-to-end test's first create got 503, "too few sites are within reach of the central region", on a cluster of one site that
had just said that it was ready. The run kept no logs. The simulator gives the same message when the site stands still for 1.3 s and
a create arrives as it wakes (`BusyMachineTest`). The sequencer has then taken the site for silent, and learns better only from its
next heartbeat, up to 100 ms later. The edge passed that refusal on at once, with nearly all of its 3 s unspent.

A stall was likely: the stage ran one test file for each core, and each file runs three to a dozen JVMs. It now runs one for each six.

## The options

| Option | Outcome |
|---|---|
| Longer time-outs between the sequencer and the sites | Not built. Any limit can be outlasted, and failovers would be slower. |
| The sequencer holds the call until it has a quorum | Not built. After a stall of 3.5 s the epoch has ended, and it is a standby that refuses. |
| The edge repeats every `UNAVAILABLE` | Wrong. A branch whose source went away gets that code, and each repeat would create and delete it again. |
| The edge repeats a new code, `NOT_READY`, which is about the centre and not about the call | Chosen. It passes stalls of 1.3 to 6 s, which all fail without it. |

Repeats multiply the load on a centre that is in real trouble, by up to 19 passes a call. So after 5 s of failed passes an edge makes one.

## Unknown or refused

The connection's loop answered 504 for any call that had *begun*, and a cold edge that only asked the ledger for 2.6 s had begun. A
first patch let creates say for themselves when they began, which still counted a branch's look-up and the pause between repeats. Now
the `Deadline` travels with the call, and only `SequencerClient` marks it as sent, and as unsent again after a refusal.

The last answer left at 2.6 s. With two fault runs sharing 8 slow cores, one reached its client after 3 s, so it now leaves at 2.4 s.
