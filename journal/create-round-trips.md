# The round trips of a create

## The problem

With every two sites 100 ms apart, a create took 4.3 round trips, and 5.4 after 20 s of rest. Four of them were the edge's call to the
sequencer, publishing, the sequencer's call to the shard, and the shard's commit. The fifth fetched the sequencer's clock, by which an order expires.

## Options for the fourth

Only the last was built.

| Option | Why not |
|---|---|
| Acknowledge once the entry is published | If the centre dies then, no site knows that it is published, so the database does not work until the centre is back. |
| Give the shard the entry while it is being published | A shard could commit an entry that a later sequencer drops. |
| Have the shard's leader send the answer to the edge | It saves the same time, but the entry would have to name its edge, and a new leader would have to send the answer again. |
| **The sequencer answers once the entry is published, and the edge waits at the shard's leader** | Chosen. The leader is usually at the edge's site. Deletes go the same way. |

It costs one more call for each create and delete, usually within a site, and no sync. The call keeps its place at the sequencer until the shard has
answered there too, so slow shards still hold creates back. An edge that reaches the centre but no member of the shard now answers 504, where it answered 200.

## What nearly went wrong

After an override that lost entries, the sequencer tells the shard which creates may have been acknowledged. Those are marked as lost, and later ones are made empty.
It went by the commits that it had heard of. But an edge can now acknowledge a commit of which the sequencer never hears, so a database that
had been written would have come back empty. No test showed this. We found it by reading each use of the sequencer's record of commits.
The sequencer now also counts every entry that it has left to an edge, and `EarlyAnswersTest` has the case.

## The fifth

An edge allows for a clock that runs a fifth slower, so a reading is useless after about 11 s. Each edge could ask the sequencer every few seconds, but
the sequencer's work would then grow with the nodes. A reading is a lower bound, and stays true when it is passed on. So the clock now rides on two
messages that were sent anyway: the feed's heartbeat, and the edge's poll of its replica. They name the sequencer too, which saves a round trip to a standby.

## The result

These are medians of five creates on real processes, in round trips of 100 ms, and single creates after the rest. They come from one run on a busy machine,
which added about 25 ms of work to each.

| The edge's site | A create | After 20 s of rest |
|---|---|---|
| Has hosts | 3.2 to 3.3 | 3.3 to 3.5 |
| Has none | 3.7 | 3.8 |

## A planned handover

With the sites 150 ms or more from the centre, some creates failed while the sequencer handed over. The successor surveyed the sites, often after waiting for a survey that was
already under way. It then fenced them, opened its epoch, and compared the hosts' clocks, each in a round trip of its own. Each refusal cost an edge another one, and a pause.

| Change | What it spares |
|---|---|
| The predecessor names its epoch, and the successor reads the log from it. If the store shows a later epoch, the survey decides as before. | The surveys. The fence still decides who has the epoch, and which log is best. |
| The clocks are compared while the epoch opens. | One round trip of the first creates |
| A sequencer that is closing appends no further delivery mark. | The round trip in which the successor would fetch that entry |
| The successor holds calls for up to 1 s, and does not refuse them. | The edge's next pass over the control nodes |
| The edge's pause counts from when it last sent. | 100 ms in each pass |

They were measured only together, in the simulator, with 100 creates and deletes a second. At 250 ms the successor is in office 0.78 s after the stop.

| Round trip in ms | 100 | 150 | 200 | 250 | 280 | 400 |
|---|---|---|---|---|---|---|
| The slowest create in ms, with no handover | 335 | 547 | 835 | 1,079 | | |
| With one | 767 | 1,119 | 1,511 | 1,903 | The deadline | The deadline |
| Calls that failed | 0 | 0 | 0 | 0 | 11 | 223 |

On 40 sites in eight regions, with the two nearest regions away, the slowest create took 1.1 s, and none failed.

We guessed that the calls which had gathered then queued behind the feed's 16 messages in flight, or a shard's 8. With 64 of each, the slowest create at 250 ms took 1,863 ms against 1,903,
and at other distances the sign changed. So both limits stay. The last two columns and the 40 sites were measured with the wider ones.
