# The customer's run

## The questions, written before any machine was borrowed

One machine of 32 cores holds 40 sites only under a light load (`FortySitesIT`), and three hosts at the customer's rate (`bin/load`). Neither can answer these:

1. Do 40 sites on 200 cores carry 250,000 queries and 3,000 lifecycles a second over 6 million databases? One ranking sends 14,000 queries a second
   of the hottest database to one site, and every routing replica applies every change, so three sites' share does not show it.
2. Do the four faults need no operator at that load, and how soon are 99% answered after every node restarts?
3. What fails first when the load rises?

The smallest fleet that answers them is the customer's own: a machine for each site, and one for the centre. A rehearsal on three sites for each layout comes first.
It proves the scripts, and asks whether a site's five cores are best used by four hosts, two or one.

The first full run left a further question, again for three sites a layout: the hottest database overloads its leader's loop, while half of its site's cores idle.
Do more hosts on the same cores help, or longer turns of the loop? Loopback cannot say, since a packet or a wake-up costs several times less there.
