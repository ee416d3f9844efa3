# What makes the slowest 1% on forty sites

## The questions, written before any machine was borrowed

On [forty sites](where-the-time-goes.md#the-second-table), the hottest database's writes waited for a second and got 429, at sites whose reads took 12 to 20 ms and that lost no cores to other guests.
There the protocol loop ran for 60% of the time, and waited for its core for another 35%. On one machine it waits for 9%, so one machine does not show this.

1. Does the loop get its core if the host's other threads keep off it, or if it has a higher priority? What does that cost the reads?
2. Why does the generator fall a second behind at such a site, while its threads are a third idle?

Three sites and a centre are the smallest fleet that answers them. The variants take turns in one running fleet.

3. What are the final code's waits on forty sites, at the brief's load and the target's, and does it get through the four faults? Does the real sequencer take 12,000 lifecycles a second?
