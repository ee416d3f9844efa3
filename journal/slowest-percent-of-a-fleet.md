# The slowest 1% of a fleet

**Problem.** The [customer's second run](customers-run.md) used half of its cores, yet its p99s were 99, 96 and 362 ms, where 10, 20 and 100 are wanted.

## The questions, written before any machine was borrowed

That run's records show a read's median at 5.8 ms and its p99 at 71 even at sites with no hot database, whose hosts had 2,100 queries a second. One machine's loopback does not show such waits at that rate.

1. What does a quiet site's read wait for on separate machines: the network, a sleeping core, a core that another thread has, or a pause?
2. Which layout of hosts and client loops suits a site's five cores, with and without the fleet's hottest database?
3. Why does a distant routing replica lag for 4 s when changes begin at once? That needs real TCP over a long round trip, which our imitation of distance does not have.

One region of five sites and a distant centre is the smallest fleet with the customer's pattern of messages. Layouts take turns on the same machines, since machines differ twofold.

Those five sites showed a gain from a new layout, which leaves two questions for the customer's 40:

4. What are the waits of this release's code at the full load, and does it get through the four faults in time? Five sites have neither the regions nor the feed's tree.
5. How does the load that a fleet carries grow with its sites? The same machines can run fleets of 3, 5, 10 and 20 sites side by side afterwards.
