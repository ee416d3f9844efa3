# A thousand nodes, and the last run of forty sites

## The questions, written before any machine was borrowed

The [first try](many-machines.md#a-thousand-machines) of 1,000 nodes with a core each never became ready. Its causes have been mended, but only the simulator has run that many nodes since, and
[its tasks take no time](slowest-percent-of-a-fleet.md#a-thousand-nodes-counted). One machine of 32 cores holds about 300 real nodes, with no load. So neither can answer these:

1. Are 1,000 nodes of one core ready within 3 minutes, when all start at once with TLS and the regions' delays?
2. Do they answer 250,000 queries and 3,000 lifecycles a second rightly, through a central outage and a site's loss?
3. Does any control, routing or ledger node then use over 70% of its core?

The smallest cluster that gives each node a core has four machines of eight cores for each site. A rehearsal with three such sites comes first. It proves the scripts,
and asks what a node of one core does with the fleet's hottest database.
Eight of its machines then play the eight regions, to show why distant edges answer 503 after the centre's return. That needs real TCP over long round trips, since our imitation does not show it.

The first run answered the first and third with yes. But it refused 1.5% of the queries, and its generator spoiled the site's loss. The suspected causes need some 900 edges to show, so a second run asks:

4. Are those refusals and the slowest waits gone once edges connect in advance, and does the fleet then get through a site's loss?

One question remains for the customer's 40 sites, which [last ran](slowest-percent-of-a-fleet.md#the-third-full-run) before this release's last changes:

5. What are the released code's waits at the full load, does it recover from the four faults in time, and what limits it at twice the load?

Five sites come first. Queries and hot reads have become cheaper since three hosts a site were chosen, so one or two larger hosts may now be quicker.
