# Where the time goes on forty sites

## The questions, written before any machine was borrowed

No fleet has carried the target, and the [last run of forty sites](thousand-nodes.md#the-last-run-of-forty-sites) was before client loops forwarded queries and ran writes.
One machine holds [one region](busiest-region.md) at this load, with loopback for its network and a thirteenth of the catalog's changes. So it cannot answer these:

1. With one host a site, where does the time of a start, a fill, a query and a recovery go at 250,000 queries and 3,000 lifecycles a second, and how far is each from the hardware's limit?
2. Each client loop now has [its own links](query-links.md), to as many as 39 sites. What do their connections and packets cost?
3. What breaks first on the way to 500,000 and 6,000, and beyond?
4. After this release's changes, what are the waits for ten minutes, beside those of 9219f978 on the same machines? Does the fleet get through the four faults?

The smallest fleet that answers them has a machine for each site and one for the centre. Three sites rehearse the scripts first.
